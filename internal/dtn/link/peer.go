package link

import (
	"net/netip"
	"time"

	"lodestar/internal/dtn/congestion"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
)

// burstBytes bounds what one turn of the loop sends to one peer.
const burstBytes = 4 << 20

// peer is both directions of one way to a node. Its durations are times on the loop's
// steady clock.
type peer struct {
	*Layer
	trunk *trunk
	node  contact.Node
	// id and terms are zero for the planned link.
	id    contact.BearerID
	terms contact.Bearer
	// These are the way's own, and hide the Layer's.
	plan       *contact.Plan
	ip, active bool

	receiver   receiver
	sender     *sender // nil until this spell of activity has used the link
	channel    channel // what the peer last said of the way there
	aliveThere uint8   // and of its dropouts
	foul       Weather // what it has said by another way
	stats      Stats
	// everAcknowledged is set once the peer has heard something of this process.
	everAcknowledged bool

	// inherited is an outage that the last leader knew of. It lasts until the way answers or its contact ends.
	inherited outage

	reach
	health
	account  account
	seat     *seat // nil unless this node is the hub of a carrier that it takes
	pacer    pacer
	surveyor surveyor
	path     path
	flow     *congestion.Window // nil unless it sets the pace

	soon  bool // a repeat could soon follow the open contact
	back  bool // it is the slower way of a short link
	open  bool // the user was told so
	stale bool // and the contact must close, if only to open again
	// window is the open contact at its present pace, and told what the user knows of it.
	window, told       contact.Contact
	closes             time.Duration
	free               time.Duration // when the radio will have sent all that it was given
	train              int
	pumping, reviewing *loop.Alarm
}

func newPeer(t *trunk, id contact.BearerID) *peer {
	l := t.Layer
	p := &peer{Layer: l, trunk: t, node: t.node, id: id, ip: l.ip || id != 0, channel: new(meter).estimate()}
	l.ordered, p.account.peer = append(l.ordered, p), p
	p.account.load()
	p.pumping, p.reviewing = loop.NewAlarm(l.loop, p.pump), loop.NewAlarm(l.loop, p.review)
	p.receiver, p.pacer, p.surveyor = receiver{peer: p}, pacer{peer: p}, surveyor{peer: p}
	p.receiver.alarm = loop.NewAlarm(l.loop, p.receiver.ackIfDue)
	p.path = path{peer: p, calling: loop.NewAlarm(l.loop, p.path.callIfDue)}
	return p
}

func (p *peer) sending() bool { return p.open && !p.stale }

func (p *peer) setActive(active bool) {
	if active == p.active {
		return
	}
	p.inherited = outage{}
	// While the layer stays active, the user must be told what the way had under way.
	p.active = active
	if !p.Layer.active || p.sender == nil {
		p.forget()
		p.account.restart()
	}
	p.reviewSoon()
	p.trunk.reviewSoon()
}

func (p *peer) wake() {
	if p.sending() {
		p.sender.dry = 0
		p.seat.woken()
		p.pumpSoon()
	}
}

func (p *peer) cancel(tag uint64) {
	if p.sender != nil {
		p.sender.cancel(tag)
	}
}

func (p *peer) forget() {
	if p.sender != nil {
		p.sender.probing.Stop()
	}
	p.sender, p.stale, p.found = nil, p.open, false
	p.path.lapse()
}

func (p *peer) ensureSender() {
	if p.sender == nil {
		p.sender = newSender(p)
	}
}

func (p *peer) begin(c contact.Contact) {
	p.ensureSender()
	p.pacer.opened(c.Rate, p.surveyor.survey().Expect(c).Rate)
	c.Rate = int64(p.pacer.rate)
	p.open, p.window, p.told, p.soon = true, c, c, p.repeatsSoon(c)
	p.back = c.Delay <= shortDelay && !p.leads()
	p.began, p.answered, p.polls = p.loop.Elapsed(), p.justHeard(), 0
	p.closes = p.began + c.End.Sub(p.Now()) - p.timing.Guard
	p.heed()
	p.path.restart()
	p.sender.opened()
	p.receiver.opened()
	p.pumpSoon()
	p.trunk.tell()
}

func (p *peer) close() {
	p.surveyor.ended(p.Now())
	p.open, p.stale, p.ended = false, false, p.loop.Elapsed()
	p.path.lapse()
	if p.sender != nil {
		p.sender.closed()
	}
	p.health = health{}
	p.trunk.tell()
	p.trunk.reviewSoon()
}

// timeFor is how long the link takes over bytes, with their copies.
func (p *peer) timeFor(bytes int64) time.Duration { return p.window.TimeFor(bytes * p.path.copies()) }

// slot is how long the radio takes over a full datagram.
func (p *peer) slot() time.Duration { return max(p.timeFor(fullSize), 1) }

func (p *peer) slotsLeft() float64 {
	return float64(p.closes-max(p.free, p.loop.Elapsed())) / float64(p.slot())
}

func (p *peer) lead() time.Duration {
	lead := min(p.timing.Lead, p.window.TimeFor(burstBytes))
	if p.quick() {
		return min(lead, p.fleetTime(quickLead))
	}
	return lead
}

func (p *peer) pumpSoon() { p.pumping.Within(max(p.free-p.lead()/2-p.loop.Elapsed(), 0)) }

// pump gives the radio enough to stay busy until the next pump.
func (p *peer) pump() {
	if !p.sending() {
		return
	}
	s, now := p.sender, p.loop.Elapsed()
	// A nonce that is used twice breaks the cipher. It is the incarnation and the sequence
	// number, so a new incarnation is drawn long before the numbers run out.
	if s.sequence > maxSequence/2 {
		p.forget()
		p.reviewSoon()
		return
	}
	defer s.notify()
	if p.free < now {
		// A wait for a tally is no pause in the work, and must not cost full headers.
		p.free = now
		if !p.awaitsTally() {
			p.train = 0
		}
	}
	defer p.path.watch()
	if !p.seat.admitsStatus() {
		return
	}
	if now < p.closes {
		p.path.runErrands()
	}
	if p.id != 0 && !p.path.confirmed {
		s.statuses = nil
		return
	}
	if p.flow != nil {
		p.flow.Resume(p.wallNow())
		// The peer's window waits for these, so they do not wait for this one's.
		for status := s.nextStatus(); status != nil; status = s.nextStatus() {
			run := s.statusRun(status)
			p.stats.Acks += run.Bytes(1)
			p.emit(run, p.path.destinations())
		}
	} else if p.free < now+p.lead() && p.free+p.slot() <= p.closes {
		// It goes first, when a radio that is being overrun has the most room.
		if gauge := p.pacer.nextGauge(); gauge != nil {
			p.transmit(s.statusRun(gauge), &p.stats.Acks)
		}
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
		if p.flow != nil && p.flow.Room() == 0 || p.account.room() == 0 {
			return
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
	takes := p.timeFor(bytes) + 1
	p.free, p.pacer.busy, p.pacer.bytes = p.free+takes, p.pacer.busy+takes, p.pacer.bytes+bytes*p.path.copies()
	p.emit(run, p.path.destinations())
}

func (p *peer) emit(run *Run, to []netip.AddrPort) {
	if len(to) > 1 {
		p.stats.Copies += int64(len(to)-1) * run.Bytes(run.Count)
	}
	p.path.spoke = p.loop.Elapsed()
	if run.status == nil {
		p.path.worked = p.path.spoke
	}
	if p.account.charge(run, to) {
		p.seat.occupy(run, to)
		p.radio.Transmit(run, to)
	}
}

func (p *peer) hear(run *Run, first, end int, from netip.AddrPort, arrived time.Duration) bool {
	before, lastHeard := p.receiver.current, p.receiver.heard
	fresh := p.receiver.hear(run, first, end, arrived)
	if fresh && p.id == 0 && len(p.trunk.bearers) > 0 {
		p.trunk.heardPlanned(run.Bytes(end)-run.Bytes(first), from)
	}
	if fresh && run.status != nil && len(p.trunk.bearers) > 0 {
		p.trunk.activate()
		if run.status.credit != nil && p.id != 0 {
			p.account.heard(run.status.credit, p.sending())
		}
		p.trunk.summon(run.status.summons)
		if run.status.ack == nil {
			standby{p}.heardResting(run.status.resting)
		}
	}
	if !p.active || p.loop.Elapsed()-arrived >= answerSlack+p.timing.Jitter {
		return fresh
	}
	if fresh {
		p.noticed(run)
		if p.failed || p.inherited.state.Failed() && p.sending() {
			p.heardWhileFailed(lastHeard)
		}
	}
	if p.ip {
		if before != nil && before != p.receiver.current {
			p.path.newLeader()
		}
		p.path.heard(run, end, from, fresh, arrived)
	}
	return fresh
}
