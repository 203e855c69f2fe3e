package custody

import (
	"time"

	"lodestar/internal/dtn/contact"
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
	// A region that has nothing to send, and has been asked for nothing more, is booked again for every inventory and
	// report that comes. That seldom finds anything, so such bookings rest for this long, in wall time, for each of their jobs.
	restAJob = 100 * time.Microsecond
	// Work on no more than fewSites takes too little time for its order to matter.
	fewSites = 256
)

// RegionNumber is the same for the clusters that are booked together. Work for very many is best done in its
// order. Each region is then booked once for all of them, and each relay is sent their notices together.
func RegionNumber(n *Node, cluster contact.Node) uint64 {
	site := n.fleet.Sites[cluster]
	if len(n.fleet.Clusters) <= fewSites || site == nil || site.Region == nil || len(site.Region.Clusters) == 0 {
		return 0
	}
	return uint64(site.Region.Clusters[0].Node)
}

// need is how soon a region should be booked.
type need int

const (
	forUrgentWork need = iota
	forWork
	forNewsAlone
	needs
)

// bookers has workers book regions. A release to all sites wakes thousands of links at once. If each
// copied its region there and then, no other link could send until all had. A region is copied only when
// a worker is free, so a node that is behind books it once for all the news that came meanwhile.
type bookers struct {
	loop    loop.Loop
	waiting map[*regionState]apartBooking
	// lines give their order. Each may name one that has been booked by way of another.
	lines        [needs][]*regionState
	working      int
	next, prompt *loop.Alarm
	// restUntil is when the next may be booked for news alone.
	restUntil time.Duration
}

// apartBooking is one region's. begin gives what to book, or nil, and who takes the result.
type apartBooking struct {
	jobs  int
	begin func() (*schedule.Input, func(schedule.Round))
	need  need
}

func newBookers(l loop.Loop) *bookers {
	b := &bookers{loop: l, waiting: map[*regionState]apartBooking{}}
	b.next, b.prompt = loop.NewAlarm(l, b.dispatch), loop.NewAlarm(l, b.dispatch)
	return b
}

func (b *bookers) add(region *regionState, booking apartBooking) {
	b.waiting[region], b.lines[booking.need] = booking, append(b.lines[booking.need], region)
	if booking.need == forUrgentWork {
		b.prompt.Within(0)
	} else {
		b.next.Spare()
	}
}

// hurry moves a region that waits to the line of a greater need.
func (b *bookers) hurry(region *regionState, need need) {
	if booking, waits := b.waiting[region]; waits && need < booking.need {
		booking.need = need
		b.add(region, booking)
	}
}

// nextLine gives nil if no booking may begin now.
func (b *bookers) nextLine() *[]*regionState {
	rest := b.restUntil - b.loop.Elapsed()
	switch {
	case len(b.lines[forUrgentWork]) > 0 && b.working <= mostBookers:
		return &b.lines[forUrgentWork]
	case b.working >= mostBookers:
	case len(b.lines[forWork]) > 0:
		return &b.lines[forWork]
	case len(b.lines[forNewsAlone]) > 0 && rest <= 0:
		return &b.lines[forNewsAlone]
	case len(b.lines[forNewsAlone]) > 0:
		b.next.Within(rest)
	}
	return nil
}

func (b *bookers) dispatch() {
	line := b.nextLine()
	if line == nil {
		return
	}
	var inputs []*schedule.Input
	var takers []func(schedule.Round)
	jobs := 0
	for ; jobs < bookedTogether && len(*line) > 0; *line = (*line)[1:] {
		booking, waits := b.waiting[(*line)[0]]
		if !waits {
			continue
		}
		delete(b.waiting, (*line)[0])
		if in, take := booking.begin(); in != nil {
			inputs, takers, jobs = append(inputs, in), append(takers, take), jobs+max(booking.jobs, leastJobs)
		}
	}
	if line == &b.lines[forNewsAlone] {
		b.restUntil = b.loop.Elapsed() + loop.Wall(b.loop, time.Duration(jobs)*restAJob)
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
