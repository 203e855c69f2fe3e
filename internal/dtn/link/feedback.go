package link

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
)

const (
	// answerSlack is added to the time that an acknowledgement should take.
	answerSlack = 10 * time.Second
	// A tail is repeated mostTails times, over half a minute, for more than worthAsking bytes.
	mostTails, worthAsking = 8, 128 << 10
)

// ignoredAfter is how many answers in a row a peer that is heard must fail to give.
const ignoredAfter = 3

// Watcher is a User that is also told when a peer is heard but does not hear, and when
// it hears again. The way there may be down, or only this computer's part of it.
type Watcher interface {
	Ignored(peer contact.Node, ignored bool)
}

// Callee is a User that is also told of each call on a bearer of which it is the hub. A site sends nothing else
// until it is answered, and may know the addresses only of replicas that do not lead.
type Callee interface {
	Called(peer contact.Node)
}

// Borrower is a User that is also told when contacts begin to follow another node's clock.
type Borrower interface {
	Borrowed()
}

// feedback is a sender's wait for acknowledgements in one window.
type feedback struct {
	probing  *loop.Alarm
	statuses []*status
	greeting bool
	toldTime bool

	awaited  mark
	due      time.Duration // of the answer to awaited; 0 if none is expected
	overdue  bool
	progress uint64        // the most that an answer has heard
	patience time.Duration // doubles with each unanswered probe
	bareSent bool          // since the last tail
	// tailAt is when a status shows the receiver where the bare blocks ended.
	tailAt time.Duration
	// tails counts those statuses, since the last bare block.
	tails   int
	hurried bool // an urgent block has gone bare since the last poll
}

// report queues acknowledgements, in place of older ones that have not left.
func (s *sender) report(acks []*ack) {
	poll := len(s.statuses) > 0 && s.statuses[0].poll
	s.statuses = s.statuses[:0]
	for _, a := range acks {
		s.statuses = append(s.statuses, &status{ack: a})
	}
	s.statuses[0].poll = poll
	if acks[len(acks)-1].tally == nil {
		s.tellTime()
	} else {
		s.pumping.Within(0)
	}
	s.pumpSoon()
}

// tellTime queues a status that can carry hearsay, if there is any.
func (s *sender) tellTime() {
	if s.clock.tell(s.node, s.free) != nil {
		s.statuses, s.toldTime = append(s.statuses, &status{}), true
		s.pumpSoon()
	}
}

func (s *sender) probe(poll bool) {
	if len(s.statuses) == 0 {
		s.statuses = append(s.statuses, &status{})
	}
	s.statuses[0].poll = s.statuses[0].poll || poll
	s.pumpSoon()
}

func (s *sender) nextStatus() *status {
	if s.greeting {
		s.greeting = false
		if len(s.blocks) > 0 {
			s.probe(true)
			s.expectAck(mark{s.sequence, s.free})
		}
	}
	if len(s.statuses) == 0 {
		return nil
	}
	next := s.statuses[0]
	s.statuses = s.statuses[1:]
	return next
}

func (s *sender) statusRun(st *status) *Run {
	run := s.newRun()
	st.top = s.top()
	if st.ack == nil {
		st.hearsay, st.resting = s.clock.tell(s.node, s.free), s.standsBy && s.isSite()
	} else if t := st.ack.tally; t != nil {
		t.Held = max(s.wallNow()-t.Arrived, 0)
	}
	run.status, run.idle = st, s.idle()
	if st.poll && s.flow != nil {
		s.ask(run)
	}
	s.sequence++
	return run
}

// expectAck starts waiting for the answer to a datagram, unless an earlier
// one's is awaited or the plan has no way back.
func (s *sender) expectAck(m mark) {
	if s.due != 0 {
		return
	}
	sent := s.timeAt(m.left)
	answered := sent.Add(s.window.Delay + lazyAck(s.window.Delay))
	back, ok := s.wayBack(answered)
	if !ok {
		return
	}
	wait := max(answered.Sub(sent), back.Start.Sub(sent)) + back.Delay + answerSlack + s.timing.Jitter
	s.awaited, s.due = m, m.left+wait+s.patience
	s.probing.Within(s.due - s.loop.Elapsed())
}

func (s *sender) wentIdle() {
	if s.bareSent {
		s.bareSent, s.tailAt = false, s.free+s.lead()+2*quickAck(s.window.Delay)
		s.tails = 0
		s.probing.Within(s.tailAt - s.loop.Elapsed())
	}
}

// sendTail is repeated, and then asks for an answer, while much is unacknowledged on a link with next to no
// delay. If the first or its answer is lost, the last pieces would otherwise wait a minute for a lazyAck.
func sendTail(s *sender, now time.Duration) {
	s.tailAt = 0
	if !s.idle() {
		return
	}
	s.probe(s.tails > 0)
	if s.flow == nil && s.window.Delay < promptDelay && s.inFlight > worthAsking && s.tails < mostTails {
		s.tailAt = now + time.Second<<(s.tails/2) + s.timing.Jitter
		s.tails++
	}
}

func (s *sender) probeIfDue() {
	now := s.loop.Elapsed()
	if len(s.blocks) == 0 || !s.sending() {
		s.due, s.tailAt = 0, 0
		return
	}
	if s.tailAt != 0 && now >= s.tailAt {
		sendTail(s, now)
	}
	if s.due != 0 && now >= s.due {
		s.due, s.overdue = 0, true
		if s.receiver.current != nil && s.receiver.heard > s.awaited.left {
			s.setIgnored(s.ignored + 1)
		}
		s.failsByRadio()
		s.protect()
		s.reviewSoon()
		s.probe(true)
		s.expectAck(mark{s.sequence, now})
		s.patience = min(2*s.patience+time.Minute, time.Hour)
	}
	for _, at := range []time.Duration{s.tailAt, s.due} {
		if at != 0 {
			s.probing.Within(at - now)
		}
	}
}

func (s *sender) setIgnored(count int) {
	was := s.ignored >= ignoredAfter
	s.ignored = count
	if watcher, ok := s.user.(Watcher); ok && (was || count >= ignoredAfter) {
		s.loop.Post(func() { watcher.Ignored(s.node, count > 0) })
	}
}

// evidence says which datagrams an acknowledgement speaks for: those before the
// last that was heard and, if the receiver has fallen silent, those that were due
// before it was written. While anything is arriving, the rest may just be late.
type evidence struct {
	heard   uint64
	horizon time.Duration
}

func (e evidence) covers(m mark) bool { return m.sequence < e.heard || m.left < e.horizon }

func (s *sender) acknowledged(a *ack, arrived time.Duration) {
	defer s.notify()
	if a.incarnation != s.incarnation {
		a = &ack{final: a.final, silent: a.silent} // the peer has heard nothing of this stream
	}
	s.everAcknowledged = s.everAcknowledged || a.heard > 0
	if a.heard > s.mostHeard {
		s.mostHeard = a.heard
		s.setIgnored(0)
	}
	if a.tally != nil {
		s.tallied(a.tally, arrived)
	}
	if a.reading != nil && s.sending() && s.flow == nil {
		s.pacer.read(a.reading)
	}
	e := evidence{heard: a.heard}
	if a.silent {
		e.horizon = arrived - s.roundTrip(arrived) - answerSlack - s.timing.Jitter
	}
	var whole []*block
	callbacks := len(s.callbacks)
	holes, end := a.holes, min(a.top, s.top())
	if a.final {
		end = s.top()
	}
	for number := max(a.base, s.oldest); number < end; number++ {
		for len(holes) > 0 && holes[0].block+max(holes[0].absent, 1) <= number {
			holes = holes[1:]
		}
		switch b := s.block(number); {
		case b == nil:
		case number >= a.top:
			s.lacks(b, hole{absent: 1}, e)
		case len(holes) > 0 && holes[0].block <= number:
			s.lacks(b, holes[0], e)
		default:
			s.arrived(b)
			if b.shape.sources > spacedSources {
				s.misses = 0
			}
			whole = append(whole, b)
		}
	}
	s.backOff(len(s.callbacks) > callbacks)
	// A receiver that restarts forgets the parts that it had, so they are settled together.
	for _, b := range whole {
		if parts := b.items[0].blocks; s.block(b.number) == b && !slices.ContainsFunc(parts, func(part *block) bool { return !part.arrived }) {
			for _, part := range parts {
				s.settle(part)
			}
		}
	}

	s.overdue, s.patience = s.overdue && a.heard == 0, 0
	if s.sending() {
		if e.covers(s.awaited) || a.heard > s.progress {
			s.due, s.progress = 0, a.heard
		}
		if len(s.blocks) > 0 {
			s.expectAck(mark{s.sequence - 1, max(s.free, arrived)})
		}
		s.pumpSoon()
	}
}

// heardAll reports whether a run acknowledges the last datagram that was sent.
func (s *sender) heardAll(run *Run) bool {
	return s != nil && run.status != nil && run.status.ack != nil && run.status.ack.incarnation == s.incarnation && run.status.ack.heard == s.sequence
}

// roundTrip is the delay there and back, for an answer that has just come.
func (s *sender) roundTrip(arrived time.Duration) time.Duration {
	t := s.timeAt(arrived)
	back, _ := nearest(s.plan, s.node, s.self, t.Add(-s.window.Delay))
	there, _ := nearest(s.plan, s.self, s.node, t.Add(-back.Delay-s.window.Delay))
	return max(there.Delay, s.window.Delay) + back.Delay
}

func (s *sender) lacks(b *block, h hole, e evidence) {
	needs := b.shape.sources
	b.arrived, b.begun = false, h.absent == 0
	if h.absent == 0 {
		needs = h.missing.count()
	}
	switch {
	case b.queue != nil && b.pass != idlePass, !e.covers(b.last), needs <= b.idleSent && !e.covers(b.lastExtra):
		// Enough may be on the way.
	case h.absent > 0 && (s.choppy() && b.items[0].begun() || s.justLeft(b)):
		s.requeue(b, symbolRange(0, b.shape.sources))
	case h.absent > 0:
		s.abandon(b)
	default:
		s.requeue(b, h.missing)
	}
}
