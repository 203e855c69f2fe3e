package link

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// This file decides how much repair a block gets, and how it is spread out.
const (
	// Interleaving saves parity, but holds back every block in it.
	minDepth, maxDepth = 4, 32
	interleaveTime     = 2 * time.Minute

	// Where a repeat can follow within soonRepeat, less interleaving and parity pay.
	soonRepeat = 5 * time.Minute

	// spacedSources is the largest block whose symbols leave one at a time, with
	// other traffic or silence between them. One fade could take all of it.
	spacedSources = 12
	// bareSources is the largest block that goes without parity.
	bareSources = 190
	// copyPause is the least time between the copies of a one-datagram block.
	copyPause = time.Second / 2

	// Parity is left out only if the delay is this short, and bareInFlight covers
	// two round trips.
	shortDelay = 30 * time.Second
	// bareInFlight is the most left unacknowledged on such a link. The receiver
	// can hold all of it, so a link that is slower than planned does not collapse.
	bareInFlight = bufferLimit * 3 / 4
)

// answersInTime reports whether selective repeat alone would do, for what
// leaves at t in a contact. The windows must have room to notice that no answer
// has come or, if the peer is being heard, just for an answer and a repeat.
func (p *peer) answersInTime(c contact.Contact, t time.Time, hearing bool) bool {
	if p.repair != Adaptive {
		return p.repair == RepeatOnly
	}
	back, ok := p.wayBack(t.Add(c.Delay))
	if !ok || !back.Open(t.Add(c.Delay)) || max(c.Delay, back.Delay) > shortDelay {
		return false
	}
	roundTrip := c.Delay + back.Delay
	needs := roundTrip + 3*min(closingAck, promptAck(c.Delay)) + p.timing.Lead + c.TimeFor(codeLength*fullSize)
	if !hearing {
		needs += 2 * (lazyAck(c.Delay) + p.timing.Jitter)
	}
	return c.Open(t.Add(needs)) && back.Open(t.Add(needs)) && c.TimeFor(bareInFlight-ackBytes) > 2*roundTrip
}

// repeatsSoon reports whether a block that is lost at a contact's end costs only minutes.
func (p *peer) repeatsSoon(c contact.Contact) bool {
	back, answers := p.plan.Next(p.node, p.self, c.End.Add(c.Delay))
	again, repeats := p.plan.Next(p.self, p.node, later(back.Start, c.End.Add(c.Delay)).Add(back.Delay))
	return answers && repeats && later(again.Start, back.Start).Sub(c.End)+c.Delay+back.Delay < soonRepeat
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// need is the parity for a block whose symbols leave spacing datagrams apart.
func (p *peer) need(c channel, sources, spacing int) int {
	return parities.need(c, sources, spacing, p.soon, p.back)
}

// repeatsAtOnce reports whether tallies show each loss in time for several repeats.
func (s *sender) repeatsAtOnce() bool {
	return s.flow != nil && s.repair == Adaptive && s.closes-s.free > 8*s.fleetTime(s.flow.RoundTrip())
}

// goesBare decides whether the next block is sent without parity.
func (s *sender) goesBare() bool {
	if s.repeatsAtOnce() {
		return true
	}
	if s.repair == Adaptive && s.overdue || s.alive(1) < 1 {
		return false
	}
	hearing := s.receiver.current != nil && s.free-s.receiver.heard < lazyAck(s.window.Delay)+answerSlack
	return s.answersInTime(s.window, s.timeAt(s.free), hearing)
}

// stalled reports whether new blocks, other than urgent ones, must wait for an answer.
func (s *sender) stalled() bool {
	return s.inFlight > bareInFlight && s.repair == Adaptive && s.goesBare()
}

// depth is how many of a queue's lanes to interleave.
func (s *sender) depth(q *queue) int {
	if q.lanes[0].bare && q != &s.extra && q != &s.cover {
		return 1
	}
	return s.codedDepth(s.window)
}

func (p *peer) codedDepth(c contact.Contact) int {
	if p.choppy() {
		return maxDepth
	}
	span := max(interleaveTime, c.Delay/4)
	if p.soon {
		span = min(span, c.End.Sub(c.Start)/4)
	}
	inTime := int(min(span/max(c.TimeFor(maxSources*fullSize), 1), maxDepth))
	return max(min(4*int(p.channel.burst), inTime), minDepth)
}

// gapFor is the spacing of a coded pass of so many symbols, or 0 to interleave it.
func (s *sender) gapFor(symbols int) int {
	switch {
	case symbols > spacedSources:
		return 0
	case symbols == 1:
		return 8 * int(s.channel.burst)
	}
	return 3 * int(s.channel.burst)
}

// pause is the wait before a spaced block's next symbol. It shrinks to let the
// rest leave before the window closes.
func (s *sender) pause(b *block) time.Duration {
	pause := time.Duration(b.gap) * s.slot()
	if b.shape.sources == 1 {
		pause = max(pause, copyPause)
	}
	if b.vain > 0 || s.alive(b.shape.sources) < 1 {
		pause = s.vary(pause)
	}
	return min(pause, (s.closes-s.free)/time.Duration(s.slotsFor([]*block{b})+2))
}

// partsFor says how many blocks a bundle is cut into: enough for the code to hold
// each one's parity. In foul weather, or with no other block to interleave with,
// that is more than its size alone needs.
func (s *sender) partsFor(class Class, size int) int {
	parts := max((size+partSize-1)/partSize, 1)
	switch {
	case size < packSize:
		return parts
	case s.choppy():
		return min(parts*maxCuts, maxParts)
	case s.fast() && s.repeatsAtOnce() && s.flow.Loss() < cleanLoss:
		return parts // joining parts would cost the receiver a copy
	case s.goesBare():
		// It will need room for parity after all, should no answer come.
		return (size + bareSources*maxSymbol - 1) / (bareSources * maxSymbol)
	}
	for most := min(parts*maxCuts, maxParts); 2*parts <= most; parts *= 2 {
		spacing, weather := s.codedDepth(s.window), s.channel
		if beside := len(s.queues[class].lanes); beside < spacing/2 {
			// The link may well fall idle, and then wants room for more parity.
			spacing, weather = min(spacing, beside+parts), weather.worse()
		}
		if sources := shapeFor(size / parts).sources; sources+s.need(weather, sources, spacing) <= codeLength {
			break
		}
	}
	return parts
}

// queueIdleRepair offers a block parity for worse weather, should the link have
// nothing better to do.
func (s *sender) queueIdleRepair(b *block) {
	if s.repair >= SizedOnly || b.class == Spare || s.sparing() {
		return
	}
	// These are mostly status and signals, which have a budget and are repeated.
	if b.shape.sources <= spacedSources && (b.bare || b.class == Control) {
		return
	}
	need := s.need(s.channel.worse(), b.shape.sources, b.spacing())
	if b.bare {
		// It only saves a round trip, so it need not outlast the longest fade.
		need = min(s.need(s.channel, b.shape.sources, b.spacing()), max(b.shape.sources*3/8, 2*spacedSources))
	}
	b.addParity(need - b.parity)
	if b.pending == (symbolSet{}) {
		return
	}
	b.pass = idlePass
	// On a carrier, it would pass other sites' work.
	if b.bare && b.class == Urgent && !s.seat.paced() {
		s.cover.add(b)
	} else {
		s.extra.add(b)
	}
}

// requeue sends a block's missing symbols again, with parity of their own if
// there will be no time to ask once more. If too little is left, it sends copies.
func (s *sender) requeue(b *block, missing symbolSet) {
	b.dequeue()
	b.pass, b.pending, b.gap, b.idleSent, b.copies = repeatPass, missing, 0, 0, 0
	b.vain++
	if missing.count() != b.needed || s.repair != Adaptive || s.repeatsAtOnce() {
		b.needed, b.vain, b.neededSince = missing.count(), 0, s.loop.Elapsed()
	}
	if mayBeBusy(s, b.neededSince) {
		b.vain = 0
	}
	stuck := b.vain > 2 || b.vain > 0 && !s.converses(s.Now())
	b.bare = s.repair == RepeatOnly || !stuck && s.sending() && s.goesBare()
	if !b.bare {
		b.gap = s.gapFor(missing.count())
		need := s.need(s.channel, min(missing.count(), maxSources), b.gap)
		switch {
		case stuck || s.alive(missing.count()) < 1:
			s.outlast(b, missing)
		case b.shape.sources+b.parity+need <= codeLength:
			b.addParity(need)
		default:
			b.missing, b.copies = missing, s.need(s.channel, 1, max(b.gap, missing.count()))
		}
	}
	b.start = s.loop.Rand().IntN(codeLength)
	// A few symbols that complete a bundle must not starve until the window closes.
	class := b.class
	if class < Spare && b.pending.count() <= maxSources/4 {
		class = min(class, Urgent)
	}
	s.queues[class].addRepair(b)
}

// protect gives sized parity to the blocks that went bare, once the answers
// that they relied on have failed to come.
func (s *sender) protect() {
	if s.repair != Adaptive {
		return
	}
	for _, b := range s.blocks {
		if b == nil || !b.bare {
			continue
		}
		b.bare = false
		if b.queue != nil && b.pass != idlePass {
			continue
		}
		b.parity -= b.pending.count()
		b.dequeue()
		b.gap = s.gapFor(b.shape.sources)
		b.addParity(s.need(s.channel, b.shape.sources, b.spacing()) - b.parity)
		if b.pending != (symbolSet{}) {
			b.pass = sizedPass
			s.queues[b.class].add(b)
		}
	}
}

func (p *peer) goodput(c contact.Contact) float64 {
	const framing = 0.961 // a full datagram's share of symbol
	if p.choppy() {
		return framing * p.alive(maxSources) / 2
	}
	if p.flow != nil {
		return framing // its rate is of what arrives
	}
	if p.answersInTime(c, c.Start, true) {
		return framing * (1 - p.channel.loss())
	}
	parity := min(p.need(p.channel, maxSources, p.codedDepth(c)), codeLength-maxSources)
	return framing * maxSources / float64(maxSources+parity)
}
