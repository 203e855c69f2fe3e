package fleet

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// NextContact is a link's contact that is open at a time, or else its next one.
func (f *Fleet) NextContact(from, to *Site, at time.Time) (contact.Contact, bool) {
	return f.Plan.Next(from.Node, to.Node, at)
}

// Arrival is the earliest that a notice leaving one site at a given time can
// reach another, by the plan.
func (f *Fleet) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) {
	return f.Routes(from, to, leaving).Arrival(to)
}

type search struct {
	from, to contact.Node
	at       int64
}

// The ground remembers searches for every open pair's forecast, in 150 MB at most, and other nodes
// only those of their latest bookings.
const groundSearchesPerSite, mostSearches, otherSearches = 64, 1 << 18, 256

// Routes is exact to the second, for to and for the relays on a way there.
func (f *Fleet) Routes(from, to contact.Node, leaving time.Time) contact.Routes {
	key := search{from, to, leaving.Unix()}
	routes, known := f.searches[key]
	if known {
		return routes
	}
	limit := otherSearches
	if f.Self == f.Ground {
		limit = min(groundSearchesPerSite*len(f.Sites), mostSearches)
	}
	if len(f.searches) >= limit {
		clear(f.searches)
	}
	routes = f.Router.Routes(from, to, leaving)
	f.searches[key] = routes
	return routes
}

// Everywhere searches from this node to all sites at once.
func (f *Fleet) Everywhere(leaving time.Time) contact.Routes {
	return f.Plan.Earliest(contact.Query{From: f.node, At: leaving, Forwards: func(node contact.Node) bool {
		s := f.Sites[node]
		return s != nil && s.Role == message.Relay
	}})
}

// AnswerDue is when word of a piece that reaches a site at some time should be
// back here, to the minute. It is contact.Forever if the plan has no way back.
func (f *Fleet) AnswerDue(from *Site, arrives time.Time) time.Time {
	const slack = SignalDelay + LandingTime
	back, ok := f.Arrival(from.Node, f.Self.Node, arrives.Truncate(time.Minute).Add(time.Minute+slack))
	if !ok {
		return contact.Forever
	}
	return back.Add(slack)
}
