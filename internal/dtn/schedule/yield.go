package schedule

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/span"
)

// A job is of no use until its last piece is there, and the next window is
// hours away. So a job that will end in a later window anyway should
// leave a full contact to the jobs that can end sooner, whatever their rank.

const (
	// fullShare of an open contact's room, once booked, makes it full.
	fullShare = 0.9
	// yieldingShare of an open contact is the least that a job yields.
	yieldingShare = 0.01
	// slackShare is how much of the rest of its last window a job gives up. What
	// is left is a margin for work that has not been asked for yet.
	slackShare = 0.8
)

// isFull reports whether some parcels leave an open contact no room to spare.
func (in *Input) isFull(peer *fleet.Site, parcels []Parcel) bool {
	return float64(sizeOf(parcels)) > fullShare*float64(in.Links.Room(peer.Node))
}

// bookYielding books ranked jobs so that the open contacts have only what
// cannot wait. If soonest is not nil, its limits on storage hold here too.
func (in *Input) bookYielding(jobs []*ranked, soonest *Booking) *Booking {
	b := in.newBooking(len(jobs), false)
	b.yields = true
	if soonest != nil && soonest.limited {
		b.limitStorage(soonest.held)
	}
	b.bookAll(jobs)
	return b
}

// worthYielding is false for a small job, unless one that it builds on has yielded.
func (b *Booking) worthYielding(j *ranked) bool {
	if j.before != nil && b.outcomes[j.before.Job] != nil && b.outcomes[j.before.Job].yielded {
		return true
	}
	return slices.ContainsFunc(b.open, func(l *edge) bool { return l.open.share(j.bytes) >= yieldingShare })
}

// lastWindow is the one whose end a route must not miss. By that of a LAN after it, every job could wait and none would go first.
func lastWindow(route []leg) *window {
	return contact.LastWindow(route, func(hop leg) contact.Contact { return hop.window.contact }).window
}

// slackEnd is when a job may end and still be in the same window, with a margin.
func (b *Booking) slackEnd(end *outcome) float64 {
	if end.window == nil {
		return end.arrives
	}
	closes := b.at(end.window.contact.End) + end.window.delay
	return end.arrives + slackShare*max(0, closes-end.arrives)
}

// bookAround books all of a job that can keep off the open contacts and still
// arrive in the window in which the job would end. It returns the rest.
func (b *Booking) bookAround(j *ranked, result *outcome) []span.Set {
	soonest := outcome{arrives: -never}
	b.rehearsing(func() { b.bookJob(j, j.lacking, &soonest) })
	if soonest.window == nil {
		return j.lacking
	}
	deadline := b.slackEnd(&soonest)
	for earlier := j.before; earlier != nil; earlier = earlier.before {
		// It is of no use before they are there, so it may follow them into their window.
		if needed := b.outcomes[earlier.Job]; needed != nil && needed.arrives < never {
			deadline = max(deadline, b.slackEnd(needed))
		}
	}
	b.confine(true, deadline)
	defer b.confine(false, never)
	return b.bookJob(j, j.lacking, result)
}

func (b *Booking) confine(avoidOpen bool, deadline float64) {
	b.deadline = deadline
	for _, l := range b.open {
		l.avoid = avoidOpen
	}
}

// rehearsal remembers each window as it was before each use.
type rehearsal []struct {
	window *window
	free   []gap
}

// rehearsing books only to see when jobs would end, and leaves the booking as it was.
func (b *Booking) rehearsing(book func()) {
	b.rehearsal = new(rehearsal)
	book()
	for _, was := range slices.Backward(*b.rehearsal) {
		was.window.free = was.free
	}
	b.rehearsal = nil
}

func (r *rehearsal) take(route []leg, bytes float64, result *outcome) {
	arrives := -never
	for _, hop := range route {
		*r = append(*r, rehearsal{{hop.window, slices.Clone(hop.window.free)}}...)
		for _, s := range hop.spans {
			*r = append(*r, rehearsal{{s, slices.Clone(s.free)}}...)
		}
		arrives = max(hop.take(bytes), arrives) + hop.window.delay
	}
	if arrives > result.arrives {
		*result = outcome{arrives: arrives, window: lastWindow(route)}
	}
}

// yielded marks parcels that go only in time that others leave. Like hedges, they
// matter only if something fails.
func yielded(parcels []Parcel) []Parcel {
	for k := range parcels {
		parcels[k].Precedence = link.Bulk
		parcels[k].worth *= mostRescue
	}
	return parcels
}
