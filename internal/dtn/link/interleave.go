package link

import (
	"cmp"
	"slices"
	"time"
)

// trickleBy slows all but urgent work on a planned link whose calls go unanswered. It is
// probably dead, but the work must still arrive if only the way back has failed.
const trickleBy = 8

// nextRun chooses the next symbols, to last until horizon at most. With none
// ready, it returns when one will be, or 0.
func (s *sender) nextRun(horizon time.Duration) (run *Run, wake time.Duration) {
	var blocks []*block
	for run == nil {
		s.fill()
		if s.sender != s {
			return nil, 0
		}
		blocks, wake = s.choose()
		if len(blocks) == 0 {
			return nil, wake
		}
		if !s.seat.admits(lineFor(s, blocks[0])) {
			return nil, wake
		}
		if wake > 0 {
			horizon = min(horizon, wake)
		}
		if s.loadAll(blocks) {
			run = s.interleave(blocks, horizon)
		}
	}
	s.fill()
	charged := run.Bytes(run.Count)
	run.idle = s.idle()
	if run.idle {
		s.wentIdle()
	}
	// The peer must not take the wait for the next turn for a transfer that has broken off.
	run.idle = s.seat.took(run) || run.idle
	if s.flow != nil {
		s.charge(run, blocks[0])
	}
	s.stats.Acks += run.Bytes(run.Count) - charged // saying either takes a full header
	if s.hurried && s.queues[Control].empty() && s.queues[Urgent].empty() && s.cover.empty() {
		// Behind a backlog, the receiver would take its time over what these lack.
		s.hurried = false
		if !run.idle && s.backlog(Spare) > gaugeTrain {
			s.probe(true)
		}
	}
	return run, 0
}

func (s *sender) ranked() [7]*queue {
	return [...]*queue{&s.queues[Control], &s.queues[Urgent], &s.cover, &s.queues[Routine], &s.queues[Bulk], &s.extra, &s.queues[Spare]}
}

func (s *sender) idle() bool {
	for _, q := range s.ranked() {
		if !q.empty() {
			return false
		}
	}
	return true
}

// choose returns the blocks to send from, in turn, and when a spaced block of
// the same rank or better will be ready.
func (s *sender) choose() (blocks []*block, wake time.Duration) {
	for _, q := range s.ranked() {
		if q == &s.queues[Routine] && s.failed && s.free < s.trickle {
			return nil, cmp.Or(min(wake, s.trickle), s.trickle)
		}
		for _, b := range q.spaced {
			if b.ready <= s.free {
				return []*block{b}, wake
			}
			if wake == 0 || b.ready < wake {
				wake = b.ready
			}
		}
		if len(q.lanes) == 0 || q == &s.extra && s.stalled() {
			continue
		}
		// Near the window's end, interleave only as many as can all finish.
		lanes := q.lanes[:min(len(q.lanes), s.depth(q))]
		if left := s.slotsLeft(); left < float64(len(lanes)*codeLength) {
			for len(lanes) > 1 && float64(s.slotsFor(lanes)) > left {
				lanes = lanes[:len(lanes)-1]
			}
		}
		q.turn %= len(lanes)
		return slices.Concat(lanes[q.turn:], lanes[:q.turn]), wake
	}
	return nil, wake
}

// loadAll reports whether the blocks are all loaded, and still to be sent.
func (s *sender) loadAll(blocks []*block) bool {
	for _, b := range blocks {
		switch {
		case b.queue == nil:
			return false
		case s.load(b):
			continue
		case b.pass == idlePass || b.pass == sizedPass:
			b.dequeue() // it has probably arrived
		default:
			s.abandon(b)
		}
		return false
	}
	return !slices.ContainsFunc(blocks, func(b *block) bool { return b.queue == nil })
}

// interleave takes a symbol from each block in turn.
func (s *sender) interleave(blocks []*block, horizon time.Duration) *Run {
	run := s.newRun()
	run.lanes = make([]lane, len(blocks))
	rounds := codeLength
	for i, b := range blocks {
		first, count := b.next()
		run.lanes[i] = lane{block: b.number, shape: b.shape, first: first, whole: b.whole}
		rounds = min(rounds, count)
	}
	if blocks[0].gap > 0 {
		rounds = 1
	}
	slot := s.slot()
	run.Count = int(min(time.Duration(rounds*len(blocks)), (horizon-s.free)/slot+1, (s.closes-s.free)/slot))
	if s.flow != nil {
		run.Count = min(run.Count, max(s.flow.Room(), 1))
	}
	run.Count = min(run.Count, max(s.account.room(), 1), s.seat.room())
	if s.failed && s.roams() && blocks[0].class >= Routine {
		s.trickle = s.free + trickleBy*time.Duration(run.Count)*slot
	}
	if blocks[0].gap == 0 {
		blocks[0].queue.turn += run.Count
	}
	s.sequence += uint64(run.Count)

	*s.column(blocks[0]) += int64(run.fullCount(run.Count) * run.fullExtra())
	last := mark{s.sequence - 1, s.free + s.timeFor(run.Bytes(run.Count))}
	for i, b := range blocks[:min(len(blocks), run.Count)] {
		n := run.share(i, run.Count)
		*s.column(b) += int64(n * (run.briefOverhead() + run.laneSize(i)))
		b.pending = b.pending.without(symbolRange(run.lanes[i].first, n))
		s.advance(b, n, len(blocks), last)
	}
	s.expectAck(last)
	return run
}

func (s *sender) newRun() *Run {
	return &Run{
		From: s.self, To: s.node, Bearer: s.id, Count: 1,
		incarnation: s.incarnation, sequence: s.sequence, stamp: s.clock.stamp(s.free), oldest: s.oldest, train: s.train, gauging: true, echoes: s.ip,
		fast: s.fast(),
	}
}

func (s *sender) column(b *block) *int64 {
	if b.class == Spare {
		return &s.stats.Spare
	}
	return [...]*int64{&s.stats.Payload, &s.stats.SizedRepair, &s.stats.Repeats, &s.stats.IdleRepair}[b.pass]
}

// advance records that n of a block's symbols have left, and starts its next pass.
func (s *sender) advance(b *block, n, lanes int, last mark) {
	if b.pass == idlePass {
		b.lastExtra, b.idleSent = last, b.idleSent+n
	} else {
		b.last = last
	}
	if b.gap > 0 {
		b.ready = last.left + s.pause(b)
	} else if b.pass == firstPass {
		b.rounds += float64(n) / float64(lanes)
	}
	if b.pending == (symbolSet{}) && b.copies > 0 {
		b.pending, b.copies, b.start = b.missing, b.copies-1, s.loop.Rand().IntN(codeLength)
	}
	if b.pending != (symbolSet{}) {
		return
	}
	if b.pass == firstPass {
		s.firstPassLeft(b)
		switch b.pass = sizedPass; {
		case s.repeatsAtOnce():
			b.bare = true
		case s.alive(b.shape.sources) < 1:
			s.outlast(b, symbolRange(0, b.shape.sources))
		case !b.bare:
			b.addParity(s.need(s.channel, b.shape.sources, b.spacing()))
		}
		if b.pending != (symbolSet{}) {
			return
		}
	}
	b.dequeue()
	if s.repeatsAtOnce() {
		s.coverTail(b)
		return // it keeps its bytes for the repeats
	}
	s.bareSent, s.hurried = s.bareSent || b.bare, s.hurried || b.bare && b.class <= Urgent
	if b.pass == sizedPass {
		s.queueIdleRepair(b)
	}
	if b.queue == nil || len(b.queue.lanes) > maxDepth {
		b.unload()
	}
}

// backlog is how many datagrams the blocks of a class, and of better ones, still need.
func (s *sender) backlog(worst Class) (slots int) {
	for _, q := range s.queues[:worst+1] {
		slots += s.slotsFor(q.lanes) + s.slotsFor(q.spaced)
	}
	return slots + s.batch.size/maxSymbol
}

func (s *sender) slotsFor(blocks []*block) (slots int) {
	for _, b := range blocks {
		slots += b.pending.count()
		if b.pass == firstPass && !b.bare {
			need := s.need(s.channel, b.shape.sources, max(b.gap, min(len(blocks), maxDepth)))
			slots += min(need, codeLength-b.shape.sources)
		}
	}
	return slots
}
