package link

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
)

// The ways that share a carrier send in turns, better classes first, so that together they keep to its rate.
// Within a class they go in the order in which their jobs would end if all were served at once, and each
// keeps its place until its job is done. So none ends later than by equal shares, and most far sooner.
const (
	// leastTurn is the bytes of a turn for which the user names no job.
	leastTurn = 256 << 10
	// carrierLead, a wall time, is the most that the carrier is given ahead. It is topped up at half.
	carrierLead = 20 * time.Millisecond
	// carrierFill leaves the carrier's queue a way to drain.
	carrierFill = 0.99
	// Routine and bulk work get one byte in passedShare while better work waits, so that no site starves.
	passedShare = 32
)

// Sizer is a User that says how many bytes its next job for a peer has yet to get there.
type Sizer interface {
	Due(peer contact.Node) int64
}

// carrier is a hub's side of one.
type carrier struct {
	loop loop.Loop
	contact.Carrier
	pool pool

	// free is when it will have sent all that it was given.
	free time.Duration
	// lines are by class, and in order of ticket.
	lines   [Spare + 1][]*seat
	tickets uint64
	// shared is the bytes that a way would have sent by now, had all that waited been served at once.
	shared float64
	// sharers is the most ways that have waited at once, since none did. Under equal shares, those that have had their turn
	// would still be sending. Were only the rest counted, shared would pass their tickets, and a new small job wait for them all.
	sharers int
	// called is the seat that may send now, whoever else waits.
	called *seat
	// passed is the bytes that have gone ahead of waiting routine or bulk work, less what that has had in return.
	passed  int64
	calling *loop.Alarm
}

// seat is one way's place on a carrier. A nil one lets everything pass.
type seat struct {
	*carrier
	way *peer
	// ticket is its place in line, until it has sent what is left of its turn or has nothing to send. It is zero for none.
	ticket ticket
	left   int64
	// class is the line that it is in, if waiting.
	class   Class
	waiting bool
}

// ticket is the carrier's shared at which a turn would end, and a number that tells equal ones apart.
type ticket struct {
	ends   float64
	number uint64
}

func (t ticket) compare(u ticket) int {
	return cmp.Or(cmp.Compare(t.ends, u.ends), cmp.Compare(t.number, u.number))
}

// reseat follows the plan's word on a way's carrier. Only the hub has seats.
func reseat(p *peer) {
	terms := p.terms.Carrier
	if p.id == 0 {
		terms = p.Layer.plan.Carriers()[contact.Link{From: p.self, To: p.node}]
	}
	if p.seat != nil && (terms.Hub != p.self || terms.Name != p.seat.Name) {
		p.seat.leaveLine()
		p.seat.pool.remove(&p.account)
		p.seat = nil
		p.wake()
	}
	if terms.Hub != p.self {
		return
	}
	c := p.carriers[terms.Name]
	if c == nil {
		c = &carrier{loop: p.loop}
		c.calling, c.pool = loop.NewAlarm(p.loop, c.call), newPool(p.Layer, c)
		p.carriers[terms.Name] = c
	}
	if terms.Budget.Bytes < c.Budget.Bytes {
		c.pool.reviewing.Within(0)
	}
	c.Carrier = terms
	if p.seat == nil {
		p.seat = &seat{carrier: c, way: p}
		c.pool.add(&p.account)
	}
}

func (c *carrier) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / (carrierFill * float64(c.Rate)) * float64(time.Second))
}

func (c *carrier) lead() time.Duration { return loop.Wall(c.loop, carrierLead) }

// backlog is how long it needs for what it has been given.
func (c *carrier) backlog() time.Duration { return max(c.free-c.loop.Elapsed(), 0) }

// call lets the waiting ways send, in order, until the carrier has enough.
func (c *carrier) call() {
	for s := c.first(); s != nil; s = c.first() {
		if c.backlog() >= c.lead() {
			c.calling.Within(c.backlog() - c.lead()/2)
			return
		}
		s.leaveLine()
		c.called = s
		s.way.pump()
		c.called = nil
	}
}

// first is the seat whose turn it is, if any waits.
func (c *carrier) first() *seat {
	for class, line := range c.lines {
		if len(line) == 0 {
			continue
		}
		if behind := c.behind(Class(class)); behind != nil && Class(class) != Control && c.passed > 0 {
			return behind
		}
		return line[0]
	}
	return nil
}

// behind is the routine or bulk seat that has waited longest in a worse line than some class.
func (c *carrier) behind(class Class) (oldest *seat) {
	for worse := max(class+1, Routine); worse <= Bulk; worse++ {
		if line := c.lines[worse]; len(line) > 0 && (oldest == nil || line[0].ticket.number < oldest.ticket.number) {
			oldest = line[0]
		}
	}
	return oldest
}

func (s *seat) paced() bool { return s != nil && s.Rate > 0 }

// admitsStatus lets statuses pass the lines, since round trips are measured by them. They wait only
// once they have filled the carrier themselves, as when a new leader calls every site.
func (s *seat) admitsStatus() bool {
	if s.crowded() {
		s.join(Control)
	}
	return !s.crowded()
}

func (s *seat) crowded() bool { return s.paced() && s.backlog() >= 4*s.lead()+s.timeFor(4*fullSize) }

// admits reports whether a run of some class may leave now. If not, the way is pumped at its turn.
func (s *seat) admits(class Class) bool {
	if !s.paced() {
		return true
	}
	wasCalled := s.called == s && s.class >= class
	if wasCalled || s.first() == nil && s.backlog() < s.lead() {
		s.leaveLine()
		s.called, s.class = nil, class
		return true
	}
	s.join(class)
	return false
}

// room is the most datagrams in one run.
func (s *seat) room() int {
	if !s.paced() {
		return maxBlocks * codeLength
	}
	return max(int(s.lead().Seconds()*float64(s.Rate)/fullSize), 1)
}

// took is for each run of symbols. It reports whether the way must now let others go first.
func (s *seat) took(run *Run) bool {
	if !s.paced() {
		return false
	}
	bytes := run.Bytes(run.Count)
	switch {
	case slices.ContainsFunc(s.lines[:s.class], func(line []*seat) bool { return len(line) > 0 }):
		s.passed -= (passedShare - 1) * bytes
	case s.behind(s.class) != nil:
		s.passed += bytes
	default:
		s.passed = 0
	}
	waiting := 0
	for _, line := range s.lines[:Spare] {
		waiting += len(line)
	}
	s.sharers = max(s.sharers, waiting+1)
	if waiting == 0 {
		s.sharers = 1
	}
	s.shared, s.left = s.shared+float64(bytes)/float64(s.sharers), s.left-bytes
	if s.left > 0 && !run.idle {
		return false
	}
	s.ticket = ticket{}
	first := s.first()
	return first != nil && first.class <= s.class
}

// occupy is for each run that the hub sends by this way.
func (s *seat) occupy(run *Run, to []netip.AddrPort) {
	switch {
	case !s.paced():
	case s.way.ip:
		s.add(run.over(to))
	default:
		s.add(run.Bytes(run.Count))
	}
}

func (s *seat) add(bytes int64) {
	if s.paced() {
		s.free = max(s.free, s.loop.Elapsed()) + s.timeFor(bytes)
	}
}

func (s *seat) join(class Class) {
	if s.waiting && s.class == class {
		return
	}
	s.leaveLine()
	if s.ticket == (ticket{}) {
		s.queueUp()
	}
	s.class, s.waiting = class, true
	s.lines[class] = slices.Insert(s.lines[class], s.place(), s)
	s.calling.Within(max(s.backlog()-s.lead()/2, 0))
}

// queueUp takes a ticket for the user's next job, unless the one that it has is better.
func (s *seat) queueUp() {
	due := int64(0)
	if sizer, ok := s.way.user.(Sizer); ok {
		due = sizer.Due(s.way.node)
	}
	// Headers and repeats must fit too, or a job's last datagrams would wait for a second turn.
	due = max(due+due/8, leastTurn)
	if ends := s.shared + float64(due); s.ticket == (ticket{}) || ends < s.ticket.ends {
		s.tickets++
		s.ticket, s.left = ticket{ends, s.tickets}, due
	}
}

// woken is for news of work, which may be a smaller job than the one that waits.
func (s *seat) woken() {
	if s != nil && s.waiting {
		s.leaveLine()
		s.queueUp()
		s.join(s.class)
	}
}

func (s *seat) leaveLine() {
	if s.waiting {
		at := s.place()
		s.lines[s.class], s.waiting = slices.Delete(s.lines[s.class], at, at+1), false
	}
}

func (s *seat) place() int {
	at, _ := slices.BinarySearchFunc(s.lines[s.class], s.ticket, func(other *seat, t ticket) int { return other.ticket.compare(t) })
	return at
}

// lineFor is the class in which a block waits for a carrier. Idle repair is as spare as a second copy.
func lineFor(s *sender, b *block) Class {
	if b.queue == &s.extra {
		return Spare
	}
	return b.class
}
