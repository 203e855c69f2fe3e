package schedule

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

// failureToll is what a route is charged, in seconds, for a link that seems to be dead.
func (in *Input) failureToll(from, to *fleet.Site) float64 {
	toll := in.Fleet.FailingFor(from, to, in.Now)
	if _, unanswered := fleet.Unanswered(from.Ways[to.Node]); unanswered {
		toll += silencePenalty
	}
	return toll.Seconds()
}

// applyTerms closes the edges that a job may not take.
func (b *Booking) applyTerms(j *ranked) {
	for _, l := range b.withTerms {
		if l.to.Role == message.Cluster && l.to.Site != j.Cluster {
			continue // it leads only to another cluster
		}
		if l.rivals == nil {
			l.rivals = b.fleet.Begun(l.to.Site, func() []fleet.Run { return b.runsOn(l) }, b.Made)
		}
		w := b.fleet.WorkOf(j.Job, j.Priority, l.to.Site, b.Made).Less(j.Job, l.to.Site, b.runsOn(l))
		w.Rivals = l.rivals
		l.refuses = !b.fleet.Takes(l.from.Site, l.to.Site, w, b.Made)
	}
}

// runsOn lists the pieces that are under way on an edge, if it is this node's own.
func (b *Booking) runsOn(l *edge) []fleet.Run {
	if l.from.Site != b.fleet.Self {
		return nil
	}
	return b.in.Links.Runs(l.to.Node)
}

// expect is a planned contact at the rate that its link, or its best bearer, has shown.
func expect(from *fleet.Site, survey contact.Survey, c contact.Contact) contact.Contact {
	for _, way := range from.Ways[c.To] {
		if way.Bearer != "" && way.State == link.Up && way.Rate > 0 {
			c.Rate = min(way.Rate, contact.MaxRate)
			return c
		}
	}
	return survey.Expect(c)
}
