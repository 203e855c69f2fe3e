package contact

import (
	"slices"
	"time"
)

// A link whose contacts are all over carries nothing by plan. But its ends still know each
// other: one whose plan has run out calls over it, and the other answers.

// WithBygone adds some of old's links, which p lacks, each with one contact that is over.
// They are metered, or their ends would find them open and go on using them.
func (p *Plan) WithBygone(old *Plan, links []Link, now time.Time) (*Plan, error) {
	if len(links) == 0 || p.schedule.Period != 0 {
		return p, nil
	}
	s := Schedule{Contacts: slices.Clone(p.schedule.Contacts), Metered: slices.Clone(p.schedule.Metered)}
	for _, l := range links {
		last := old.byLink[l][len(old.byLink[l])-1]
		if !old.isBygone(l, now) && (last.End.After(now) || !old.Metered(l.From, l.To)) {
			last.Start, last.End = bygoneBefore(now)
			if old.Metered(l.From, l.To) {
				last.Start = last.Start.Add(-time.Minute) // its mark is the operator's, and must outlast a merge
			}
		}
		s.Contacts, s.Metered = append(s.Contacts, last), append(s.Metered, l)
	}
	return planOf(s)
}

// Calls is the plan of a node that has no link, and calls some others in case they have a plan for it.
func Calls(self Node, others []Node, now time.Time) *Plan {
	var s Schedule
	for _, other := range slices.Sorted(slices.Values(others)) {
		c := Contact{From: self, To: other, Rate: guessedRate, Delay: guessedDelay}
		c.Start, c.End = bygoneBefore(now)
		s.Contacts = append(s.Contacts, c.normal())
	}
	return index(s)
}

// bygoneBefore is so long ago that no clock's error can explain a datagram by it.
func bygoneBefore(now time.Time) (start, end time.Time) {
	end = now.Add(-24 * time.Hour).Truncate(time.Second)
	return end.Add(-time.Second), end
}

// isBygone reports whether a link has only the contact of one second that WithBygone gives a free link.
func (p *Plan) isBygone(l Link, now time.Time) bool {
	contacts := p.byLink[l]
	return len(contacts) == 1 && contacts[0].End.Before(now) && contacts[0].End.Sub(contacts[0].Start) == time.Second
}
