package custody

import (
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/platform/loop"
)

const (
	// mostBookers leaves the loop a core, and bounds the copies of regions that are in memory. Urgent work has one more.
	mostBookers = 4
	// A worker is given regions until they have bookedTogether jobs, so that small ones share the wait for the loop.
	// Each counts for leastJobs or more.
	bookedTogether, leastJobs = 4096, 32
)

// bookers has workers book regions. A release to all sites wakes thousands of links at once. If each
// copied its region there and then, no other link could send until all had. A region is copied only when
// a worker is free, so a node that is behind books it once for all the news that came meanwhile.
type bookers struct {
	loop    loop.Loop
	waiting map[*regionState]apartBooking
	// line and pressing give their order. Either may name one that has been booked by the other.
	line, pressing []*regionState
	working        int
	next, prompt   *loop.Alarm
}

// apartBooking is one region's. begin gives what to book, or nil, and who takes the result.
type apartBooking struct {
	jobs  int
	begin func() (*schedule.Input, func(schedule.Round))
}

func newBookers(l loop.Loop) *bookers {
	b := &bookers{loop: l, waiting: map[*regionState]apartBooking{}}
	b.next, b.prompt = loop.NewAlarm(l, b.dispatch), loop.NewAlarm(l, b.dispatch)
	return b
}

func (b *bookers) add(region *regionState, booking apartBooking) {
	b.waiting[region], b.line = booking, append(b.line, region)
	b.next.Spare()
}

// hurry puts a region that waits before those that have no urgent work.
func (b *bookers) hurry(region *regionState) {
	if _, waits := b.waiting[region]; waits {
		b.pressing = append(b.pressing, region)
		b.prompt.Within(0)
	}
}

func (b *bookers) dispatch() {
	line, most := &b.line, mostBookers
	if len(b.pressing) > 0 {
		line, most = &b.pressing, mostBookers+1
	}
	if b.working >= most || len(*line) == 0 {
		return
	}
	var inputs []*schedule.Input
	var takers []func(schedule.Round)
	for jobs := 0; jobs < bookedTogether && len(*line) > 0; *line = (*line)[1:] {
		booking, waits := b.waiting[(*line)[0]]
		if !waits {
			continue
		}
		delete(b.waiting, (*line)[0])
		if in, take := booking.begin(); in != nil {
			inputs, takers, jobs = append(inputs, in), append(takers, take), jobs+max(booking.jobs, leastJobs)
		}
	}
	b.book(inputs, takers)
	b.next.Spare()
}

func (b *bookers) book(inputs []*schedule.Input, takers []func(schedule.Round)) {
	copies, books, made := make([]*fleet.Detached, len(inputs)), make([]func() schedule.Round, len(inputs)), make([]schedule.Round, len(inputs))
	b.loop.Each(len(inputs), func(i int) { copies[i] = inputs[i].Fleet.Detach(inputs[i].Region) })
	for i, in := range inputs {
		books[i] = schedule.DetachWith(in, copies[i])
	}
	b.working++
	b.loop.Go(func() {
		for i, book := range books {
			made[i] = book()
		}
	}, func() {
		b.working--
		for i, take := range takers {
			take(made[i])
		}
		b.next.Spare()
	})
}
