package link

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/loop"
)

const (
	// A node whose plan has run out says hello this often, to every neighbour
	// that it ever had. It is half of the shortest usual window.
	beaconEvery = 5 * time.Minute
	// answerFor is how long it transmits to a neighbour that it has just heard.
	answerFor = 10 * time.Minute
	// burstBytes bounds what one turn of the loop sends to one peer.
	burstBytes = 4 << 20
)

// peer is both directions of one link. Its durations are times on the loop's
// steady clock.
type peer struct {
	*Layer
	node     contact.Node
	receiver receiver
	sender   *sender // nil until this spell of activity has used the link
	channel  channel // what the peer last said of the way there
	stats    Stats

	open       bool // the user was told so
	stale      bool // and activity has changed since
	window     contact.Contact
	improvised contact.Contact
	closes     time.Duration
	free       time.Duration // when the radio will have sent all that it was given
	train      int
	nextBeacon time.Duration
	pumping    *loop.Alarm
}

func newPeer(l *Layer, node contact.Node) *peer {
	p := &peer{Layer: l, node: node, channel: new(meter).estimate()}
	p.pumping = loop.NewAlarm(l.loop, p.pump)
	p.receiver = receiver{peer: p}
	p.receiver.alarm = loop.NewAlarm(l.loop, p.receiver.ackIfDue)
	return p
}

func (p *peer) sending() bool { return p.open && !p.stale }

func (p *peer) forget() {
	if p.sender != nil {
		p.sender.probing.Stop()
	}
	p.sender, p.stale = nil, p.open
}

// followPlan returns how long the link will stay as it now is.
func (p *peer) followPlan() time.Duration {
	now := p.Now()
	c, planned := p.plan.Next(p.self, p.node, now)
	if !planned {
		c = p.improvised
	}
	open := p.active && c.Open(now)
	if p.open && (p.stale || !open || c != p.window) {
		p.close()
		return 0 // the user may have changed anything
	}
	switch {
	case open:
		p.closes = p.loop.Elapsed() + c.End.Sub(now) - p.timing.Guard
		if !p.open {
			p.begin(c)
		}
		return min(c.End.Sub(now), time.Hour)
	case planned && c.Start.After(now):
		return min(c.Start.Sub(now), time.Hour)
	case p.active && p.planRanOut(now):
		return p.beacon(now)
	}
	return time.Hour
}

func (p *peer) planRanOut(now time.Time) bool {
	for _, node := range p.plan.Neighbours(p.self) {
		if _, planned := p.plan.Next(p.self, node, now); planned {
			return false
		}
	}
	return true
}

func (p *peer) beacon(now time.Time) time.Duration {
	last, known := p.plan.Previous(p.self, p.node, now)
	if !known {
		return time.Hour
	}
	if elapsed := p.loop.Elapsed(); elapsed >= p.nextBeacon {
		p.window, p.free, p.nextBeacon = last, elapsed, elapsed+beaconEvery
		p.ensureSender()
		p.transmit(p.sender.statusRun(&status{}), &p.stats.Acks)
	}
	return p.nextBeacon - p.loop.Elapsed()
}

// improvise answers a peer that was heard outside the plan, if the plan has no
// more contacts to it. The rate and the delay are the last ones known.
func (p *peer) improvise() {
	now := p.Now()
	if _, planned := p.plan.Next(p.self, p.node, now); planned || p.improvised.Open(now) {
		return
	}
	heard, _ := p.nearest(p.node, p.self, now)
	last, known := p.plan.Previous(p.self, p.node, now)
	if known && !p.clock.fits(heard, now.Add(-heard.Delay)) {
		last.Start, last.End = now, now.Add(answerFor)
		p.improvised = last
		p.replanSoon()
	}
}

func (p *peer) ensureSender() {
	if p.sender == nil {
		p.sender = newSender(p)
	}
}

func (p *peer) begin(c contact.Contact) {
	p.open, p.window = true, c
	if _, answers := p.nearest(p.node, p.self, c.Start); !answers {
		p.channel = new(meter).estimate().worse() // it will never be measured
	}
	p.ensureSender()
	p.sender.opened()
	p.receiver.opened()
	p.pumpSoon()
	p.user.Opened(p.node, c)
}

func (p *peer) close() {
	p.open, p.stale = false, false
	if p.sender != nil {
		p.sender.closed()
	}
	p.user.Closed(p.node)
}

// slot is how long the radio takes over a full datagram.
func (p *peer) slot() time.Duration { return max(p.window.TimeFor(MTU), 1) }

func (p *peer) slotsLeft() float64 {
	return float64(p.closes-max(p.free, p.loop.Elapsed())) / float64(p.slot())
}

func (p *peer) lead() time.Duration { return min(p.timing.Lead, p.window.TimeFor(burstBytes)) }

func (p *peer) pumpSoon() { p.pumping.Within(max(p.free-p.lead()/2-p.loop.Elapsed(), 0)) }

// pump gives the radio enough to stay busy until the next pump.
func (p *peer) pump() {
	if !p.sending() {
		return
	}
	s, now := p.sender, p.loop.Elapsed()
	if s.sequence > maxSequence/2 { // a new incarnation has nonces to spare
		p.forget()
		p.replanSoon()
		return
	}
	defer s.notify()
	if p.free < now {
		p.free, p.train = now, 0
	}
	for horizon := now + p.lead(); p.sender == s && p.free+p.slot() <= p.closes; {
		if p.free >= horizon {
			p.pumpSoon()
			return
		}
		if p.radio.Behind() {
			p.pumping.Within(p.timing.Lead / 8)
			return
		}
		if status := s.nextStatus(); status != nil {
			p.transmit(s.statusRun(status), &p.stats.Acks)
			continue
		}
		run, wake := s.nextRun(horizon)
		if run == nil {
			if wake > 0 {
				p.pumping.Within(wake - now)
			}
			return
		}
		p.transmit(run, nil)
	}
}

// transmit charges a run to the link, and to an account unless that is nil.
func (p *peer) transmit(run *Run, account *int64) {
	bytes := run.Bytes(run.Count)
	if account != nil {
		*account += bytes
	}
	p.train += run.Count
	p.free += p.window.TimeFor(bytes) + 1
	p.radio.Transmit(run)
}

func (p *peer) hear(run *Run, first, end int, arrived time.Duration) bool {
	fresh := p.receiver.hear(run, first, end, arrived)
	if fresh && p.active && !p.open {
		p.improvise()
	}
	return fresh
}
