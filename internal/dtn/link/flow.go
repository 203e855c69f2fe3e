package link

import (
	"math"
	"time"

	"lodestar/internal/dtn/congestion"
	"lodestar/internal/platform/loop"
)

// An IP link with a quick round trip may be shared, and may be any speed. While its
// address is confirmed, a congestion.Window sets its pace in place of the pacer's gauges.
const (
	// QuickRoundTrip is the bound on that, by the plan.
	QuickRoundTrip = 3 * time.Second
	// quickLead, a wall time, bounds a burst into a router's queue.
	quickLead = 4 * time.Millisecond
	// fastRate, in bytes a second, is where system calls and copies begin to count.
	// Beyond fastRoundTrip, bareInFlight is the limit before they are.
	fastRate, fastRoundTrip = 20_000_000, 300 * time.Millisecond
	// cleanLoss is as much as the parity of a block with a whole piece covers with ease.
	cleanLoss = 0.02
	// worthTelling is the change of rate for which the user plans again.
	worthTelling = 1.25
)

// quick reports whether the plan has the open contact on such a link.
func (p *peer) quick() bool { return p.ip && p.window.Delay+p.receiver.delay < QuickRoundTrip }

func (p *peer) fast() bool {
	return p.flow != nil && p.window.Rate > fastRate && p.flow.RoundTrip() < fastRoundTrip
}

// Queues are not sped up with the fleet's clock, so a Window works in wall time.
func (l *Layer) wallTime(d time.Duration) time.Duration {
	return time.Duration(float64(d) / l.loop.Speed())
}

func (l *Layer) fleetTime(d time.Duration) time.Duration { return loop.Wall(l.loop, d) }

func (l *Layer) wallNow() time.Duration { return l.wallTime(l.loop.Elapsed()) }

// startFlow begins afresh, since a new address may be another bearer.
func (p *peer) startFlow(roundTrip time.Duration) {
	if p.quick() {
		p.flow = congestion.New(p.firstGuess(roundTrip)*p.loop.Speed(), p.wallTime(roundTrip), p.wallNow())
		p.free = min(p.free, p.loop.Elapsed())
		p.followFlow()
	}
}

// firstGuess is the rate that a new flow tries. A bearer is the same service at any address. What too
// high a guess loses is billed, so one that is counted starts as TCP does.
func (p *peer) firstGuess(roundTrip time.Duration) float64 {
	const firstWindow = 10 * fullSize
	switch {
	case p.id != 0 && p.pacer.measured:
		return p.pacer.rate
	case p.id != 0 && p.thrifty():
		return min(p.pacer.planned, firstWindow/roundTrip.Seconds())
	}
	return p.pacer.planned
}

func (p *peer) endFlow() {
	if p.flow == nil {
		return
	}
	p.flow = nil
	if p.sending() {
		if p.id == 0 {
			p.pacer.setRate(min(p.pacer.rate, p.pacer.planned))
		}
		p.pumpSoon()
	}
}

// followFlow takes up the Window's pace, and tells the user of a new rate.
func (p *peer) followFlow() {
	most := p.mostRate()
	p.flow.Bound(p.mostAstray())
	inFleetTime := func(rate float64) float64 { return math.Ceil(min(rate/p.loop.Speed(), most)) }
	p.window.Rate = int64(inFleetTime(p.flow.Pace()))
	if rate, measured := p.flow.Rate(); measured {
		rate = inFleetTime(rate)
		if max(rate/p.pacer.rate, p.pacer.rate/rate) > worthTelling || p.id != 0 && !p.pacer.measured {
			p.pacer.rate, p.pacer.measured = rate, true
			p.strayed()
			p.reviewSoon()
		}
	}
	p.pumpSoon()
}

func (p *peer) awaitsTally() bool {
	if p.flow == nil {
		return false
	}
	_, waiting := p.flow.Overdue()
	return waiting
}

// charge counts a run of symbols against the Window, and has it ask for a tally if one is due.
func (s *sender) charge(run *Run, first *block) {
	// A notice among bulk must not make the bulk compete.
	if first.class != Control || first.shape.sources > spacedSources {
		s.flow.Yield(first.class >= Bulk)
	}
	if s.flow.Sent(run.Bytes(run.Count), s.wallNow()) || run.idle {
		s.ask(run)
	}
}

func (s *sender) ask(run *Run) {
	run.asks = true
	s.flow.Mark(run.sequence+uint64(run.Count)-1, run.idle || run.status != nil, s.wallNow())
}

// justLeft reports whether a lost block is best sent again at once, since the user would choose no differently.
func (s *sender) justLeft(b *block) bool {
	return s.flow != nil && s.loop.Elapsed()-b.last.left < answerSlack
}

// coverTail offers a block parity for the loss that the path is known to have. That
// leaves only if nothing else waits, and saves the last blocks their repeats. It
// leaves at once if so many blocks await repeats that the receiver could hold no more.
func (s *sender) coverTail(b *block) {
	exposed := b.shape.sources
	if b.pass == repeatPass {
		exposed = b.needed
	}
	const worthCovering = 0.05
	expected := float64(exposed) * s.flow.Loss() / max(1-s.flow.Loss(), 0.5)
	crowded := s.inFlight > bareInFlight/2
	thrifty := b.class >= Bulk || s.thrifty()
	if b.pass == idlePass || expected < worthCovering || thrifty && !crowded {
		return
	}
	b.addParity(int(math.Ceil(expected + 2*math.Sqrt(expected))))
	if b.pending == (symbolSet{}) {
		return
	}
	b.pass = idlePass
	if crowded {
		s.queues[b.class].addRepair(b)
	} else {
		s.extra.add(b)
	}
}

func (s *sender) tallied(t *congestion.Tally, arrived time.Duration) {
	if s.flow != nil {
		s.flow.Answered(*t, s.wallTime(arrived))
		s.path.unanswered, s.path.proven = 0, arrived
		s.answers()
		s.followFlow()
	}
}
