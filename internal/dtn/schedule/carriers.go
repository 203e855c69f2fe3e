package schedule

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// A carrier's links lie in many regions, and no booking has them all. So each keeps its own
// windows, and a job may take them only once the carrier has sent what Input.Crowd has ahead of it.

// awaitCarriers sets the turn of each edge that leads to a job's cluster over a carrier.
func (b *Booking) awaitCarriers(j *ranked) {
	if b.in.Crowd == nil || b.yields {
		return
	}
	for _, l := range b.vertices[j.Cluster].fromSenders {
		l.turn = -never
		if l.carrier == 0 || l.to.Role != message.Cluster {
			continue
		}
		ahead := b.in.Crowd.Ahead(contact.Link{From: l.from.Node, To: l.to.Node}, fleet.DueOf(b.fleet, j.Job))
		if ahead > 0 {
			l.turn = l.after(float64(ahead) / (usualGoodput * float64(l.carrier)))
		}
	}
}

// awaitsTurn reports whether an open contact should queue work that is booked for a later one. Equal
// jobs are each booked behind all the others, so otherwise none of them would go.
func (l *edge) awaitsTurn() bool { return l.open != nil && l.turn > -never }

// after is when an edge will have been open for so many more seconds.
func (l *edge) after(seconds float64) float64 {
	at := 0.0
	for k := 0; k < windowsPerEdge && l.window(k, 0) != nil; k++ {
		s := l.windows[k]
		opens := max(s.opens, 0)
		at = opens + seconds
		if at <= s.ends {
			break
		}
		seconds -= max(s.ends-opens, 0)
	}
	return at
}

// within is a contact at no more than its carrier's rate.
func (l *edge) within(c contact.Contact) contact.Contact {
	if l.carrier > 0 {
		c.Rate = min(c.Rate, l.carrier)
	}
	return c
}
