package schedule

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

func (in *Input) endOf(c contact.Contact) time.Time {
	if in.Stretch == nil {
		return c.End
	}
	return c.End.Add(in.Stretch(c))
}

// stretchOpen gives the window of an open link what is added to its planned contact.
func (b *Booking) stretchOpen(s *window) {
	if b.in.Stretch == nil {
		return
	}
	if planned, ok := b.fleet.Plan.Next(s.contact.From, s.contact.To, b.Made); ok && planned.Start.Before(s.contact.End) {
		s.ends += b.in.Stretch(planned).Seconds()
		s.free[0].to = s.ends
	}
}

// Delivery is when a job should be of use: its own bytes, and those of its app's earlier jobs, are on its cluster.
type Delivery struct {
	Job *fleet.Job
	// Priority is the best among the job and those that wait for it.
	Priority message.Priority
	// At is contact.Forever if no planned contact can carry it.
	At time.Time
	// Route is the way that the last piece takes.
	Route []Hop
}

// Deliveries has each app's jobs in the order in which they apply.
func (b *Booking) Deliveries() []Delivery {
	deliveries, last := make([]Delivery, len(b.jobs)), make(map[*ranked]*outcome, len(b.jobs))
	for i, j := range b.jobs {
		result := b.outcomes[j.Job]
		if earlier := last[j.before]; earlier != nil && earlier.arrives > result.arrives {
			result = earlier
		}
		last[j] = result
		deliveries[i] = Delivery{Job: j.Job, Priority: j.Priority, At: contact.Forever, Route: result.route}
		if result.arrives < never {
			deliveries[i].At = b.time(max(0, result.arrives))
		}
	}
	return deliveries
}
