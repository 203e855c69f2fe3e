package custody

import (
	"slices"

	"lodestar/internal/dtn/link"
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
func (n *Node) isFull(peer *site, parcels []parcel) bool {
	var bytes int64
	for _, p := range parcels {
		bytes += bytesOf(p.patch.size, spans{p.span})
	}
	return float64(bytes) > fullShare*float64(n.links.Room(peer.Node))
}

// bookYielding books ranked jobs so that the open contacts have only what
// cannot wait. If soonest is not nil, its limits on storage hold here too.
func (n *Node) bookYielding(r *region, jobs []*job, soonest *booking) *booking {
	b := n.newBooking(r, len(jobs))
	if b.yields = true; soonest != nil && soonest.limited {
		b.limitStorage(soonest.held)
	}
	b.bookAll(jobs)
	return b
}

func (b *booking) worthYielding(j *job) bool {
	var bytes int64
	for i, p := range j.patches {
		bytes += bytesOf(p.size, j.lacking[i])
	}
	return slices.ContainsFunc(b.open, func(l *lane) bool { return l.open.share(bytes) >= yieldingShare })
}

// bookAround books all of a job that can keep off the open contacts and still
// arrive in the window in which the job would end. It returns the rest.
func (b *booking) bookAround(j *job, result *outcome) []spans {
	soonest := b.rehearse(j)
	if soonest.window == nil {
		return j.lacking
	}
	closes := b.at(soonest.window.contact.End) + soonest.window.delay
	b.confine(true, soonest.arrives+slackShare*max(0, closes-soonest.arrives))
	defer b.confine(false, never)
	return b.bookJob(j, j.lacking, result)
}

func (b *booking) confine(avoidOpen bool, deadline float64) {
	b.deadline = deadline
	for _, l := range b.open {
		l.avoid = avoidOpen
	}
}

// rehearsal remembers each slot as it was before each use.
type rehearsal []struct {
	slot *slot
	free []gap
}

// rehearse finds when a job would end, and leaves the booking as it was.
func (b *booking) rehearse(j *job) outcome {
	result := outcome{arrives: -never}
	b.rehearsal = new(rehearsal)
	b.bookJob(j, j.lacking, &result)
	for _, was := range slices.Backward(*b.rehearsal) {
		was.slot.free = was.free
	}
	b.rehearsal = nil
	return result
}

func (r *rehearsal) take(route []leg, bytes float64, result *outcome) {
	arrives := -never
	for _, hop := range route {
		*r = append(*r, rehearsal{{hop.slot, slices.Clone(hop.slot.free)}}...)
		arrives = max(hop.take(bytes), arrives) + hop.slot.delay
	}
	if arrives > result.arrives {
		*result = outcome{arrives: arrives, window: route[len(route)-1].slot}
	}
}

// yielded marks parcels that go only in time that others leave.
func yielded(parcels []parcel) []parcel {
	for k := range parcels {
		parcels[k].yields = true
	}
	return parcels
}

// precedence is a piece's place in line on the link. One that yields must not
// overtake the unfinished blocks that it made way for.
func precedence(class link.Class, yields bool) link.Class {
	if yields {
		return max(class, link.Bulk)
	}
	return class
}
