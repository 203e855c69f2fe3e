package wanted

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Request asks for one window to end later.
type Request struct {
	Need
	// Priority is the best among For, and Saves the sum of theirs. Most of those need other requests too.
	Priority message.Priority
	Saves    time.Duration
	// For has those who gain most first.
	For []*Gain
}

// Rank gathers the needs of some gains by window. Urgent work comes first, and then what saves most.
func Rank(gains []Gain) (requests []Request) {
	places := map[contact.Contact]int{}
	for i := range gains {
		g := &gains[i]
		for _, need := range g.Needs {
			if _, listed := places[need.Contact]; !listed {
				places[need.Contact], requests = len(requests), append(requests, Request{Need: need, Priority: g.Priority})
			}
			r := &requests[places[need.Contact]]
			r.Extra, r.Priority, r.Saves, r.For = max(r.Extra, need.Extra), min(r.Priority, g.Priority), r.Saves+min(g.Saves, mostSaved-r.Saves), append(r.For, g)
		}
	}
	for _, r := range requests {
		slices.SortStableFunc(r.For, func(a, b *Gain) int { return byWorth(a.Priority, b.Priority, a.Saves, b.Saves) })
	}
	slices.SortFunc(requests, func(a, b Request) int {
		return cmp.Or(byWorth(a.Priority, b.Priority, a.Saves, b.Saves), a.Contact.End.Compare(b.Contact.End), a.Contact.Link().Compare(b.Contact.Link()))
	})
	return requests
}

// mostSaved keeps the sum for a wide fleet's trunk within a Duration.
const mostSaved = 200 * 365 * 24 * time.Hour

func byWorth(a, b message.Priority, aSaves, bSaves time.Duration) int {
	return cmp.Or(cmp.Compare(min(a, message.Routine), min(b, message.Routine)), cmp.Compare(bSaves, aSaves))
}

// Contacts are the request's window as it would be, and then the way back if that is open until its planned end.
// Without its acknowledgements a sender slows down, or stops.
func (n Need) Contacts(plan *contact.Plan) []contact.Contact {
	longer := n.Contact
	longer.End = longer.End.Add(n.Extra)
	last := n.Contact.End.Add(-time.Millisecond)
	back, planned := plan.Next(longer.To, longer.From, last)
	if !planned || !back.Open(last) {
		return []contact.Contact{longer}
	}
	extra := room(plan, back, longer.End.Sub(back.End))
	if extra == 0 {
		return []contact.Contact{longer}
	}
	back.End = back.End.Add(extra)
	return []contact.Contact{longer, back}
}
