package link

import (
	"time"

	"lodestar/internal/dtn/contact"
)

// This file decides when a link is open. The plan is a forecast: a link opens
// when the plan says so or the peer is heard, and outside the plan it stays open
// for as long as the peer answers.
const (
	// A closed link is probed every minProbe around its planned windows, and at
	// least every maxProbe, which is half of the shortest usual window.
	minProbe, maxProbe = 20 * time.Second, 5 * time.Minute
	// strayProbe replaces maxProbe for strayMemory after a link has left its plan.
	strayProbe, strayMemory = 90 * time.Second, 72 * time.Hour

	// After so many unanswered polls, a peer has fallen silent.
	shortPolls, longPolls = 4, 2
	// foundAhead is how much longer a contact outside the plan is expected to last.
	foundAhead = 6 * time.Minute
)

// reach is what is known of whether the peer can be reached now.
type reach struct {
	planned contact.Contact // the one that the present lies in, if any
	found   bool            // the peer was heard outside the plan, and still answers

	began, ended time.Duration // of the open contact, and of the last
	answered     bool          // the peer has been heard in the open contact
	polls        int           // since it was last heard
	probed       time.Duration // when the last poll or probe left
	nextPoll     time.Duration
	// A long link has been heard outside its plan between these times.
	outsideFrom, outsideUntil time.Duration
	straysUntil               time.Duration
}

func (p *peer) reviewSoon() { p.reviewing.Within(0) }

// review opens and closes contacts, and sleeps until the next change. It also
// wakes hourly, in case the clock has stepped.
func (p *peer) review() {
	if wait := p.followPlan(); p.active || p.open {
		p.reviewing.Within(min(wait, time.Hour))
	}
}

// followPlan returns how long the link will stay as it now is.
func (p *peer) followPlan() time.Duration {
	now := p.Now()
	next, ahead := p.plan.Next(p.self, p.node, now)
	change := time.Hour
	var planned contact.Contact
	if ahead && next.Open(now) {
		planned, change = next, next.End.Sub(now)
	} else if ahead {
		change = next.Start.Sub(now)
	}
	if planned != p.planned {
		if p.inPlan() {
			p.surveyor.windowEnded(p.planned, now)
			p.found, p.stale = false, p.open
			if !planned.Open(time.Unix(p.inherited.since, 0)) {
				p.inherited = outage{}
			}
		}
		p.planned = planned
	}

	open := p.active && (p.found || p.inPlan())
	switch {
	case p.open && (p.stale || !open):
		p.close()
		return 0 // the user may have changed anything
	case open && !p.open:
		p.begin(p.expected(now))
		return 0
	case open:
		p.revise(now)
		if !p.inPlan() {
			change = min(change, foundAhead/3)
		}
		return min(change, p.watch())
	case p.active:
		return min(change, p.search(now, change))
	}
	return change
}

func (p *peer) inPlan() bool { return p.planned != contact.Contact{} }

func (p *peer) strays() bool { return p.loop.Elapsed() < p.straysUntil }

func (p *peer) strayed() { p.straysUntil = p.loop.Elapsed() + strayMemory }

// expected is the contact that is opening or open, with its planned rate.
func (p *peer) expected(now time.Time) contact.Contact {
	c := p.planned
	if !p.inPlan() {
		c, _ = nearest(p.plan, p.self, p.node, now)
		if end := now.Add(foundAhead); c.Start.Before(now) || c.Start.After(end.Add(foundAhead)) {
			c.End = end
		}
	}
	switch {
	case p.open:
		c.Start = p.window.Start
	case p.justHeard():
		c.Start = now.Add(-c.Delay) // when the peer found it open
	}
	return c
}

func (p *peer) justHeard() bool {
	return p.receiver.current != nil && p.loop.Elapsed()-p.receiver.heard <= time.Second+p.timing.Jitter
}

// revise tells the user when the open contact's end or rate has changed.
func (p *peer) revise(now time.Time) {
	c := p.expected(now)
	if !p.inPlan() && c.End.Sub(p.window.End) < foundAhead/4 && c.End.After(p.window.End) {
		c.End = p.window.End
	}
	c.Rate = p.window.Rate
	p.window, p.closes = c, p.loop.Elapsed()+c.End.Sub(now)-p.timing.Guard
	c.Rate = int64(p.pacer.rate)
	if c != p.told {
		p.told = c
		p.pumpSoon()
		p.trunk.tell()
	}
}

// wayBack is the peer's contact that is open at t, or else its next one.
func (p *peer) wayBack(t time.Time) (contact.Contact, bool) {
	back, ok := p.plan.Next(p.node, p.self, t)
	if p.found && p.open && (!ok || !back.Open(t)) {
		back, ok = nearest(p.plan, p.node, p.self, t)
		back.Start, back.End = p.window.Start, p.window.End
	}
	return back, ok
}

// converses reports whether the open contact is short, and open both ways at t.
func (p *peer) converses(t time.Time) bool {
	back, ok := p.wayBack(t)
	return ok && back.Open(t) && max(p.window.Delay, back.Delay) <= shortDelay
}

// answerTime is how long the answer to a poll may take.
func (p *peer) answerTime() time.Duration {
	return p.window.Delay + max(p.window.Delay, p.receiver.delay) + answerSlack + p.timing.Jitter
}

// leads reports whether this end is the one that probes. That is the end with
// the faster way, since the other's is the scarcer.
func (p *peer) leads() bool {
	if p.id != 0 {
		return !p.isSite()
	}
	there, _ := p.plan.Next(p.self, p.node, contact.Dawn)
	back, _ := p.plan.Next(p.node, p.self, contact.Dawn)
	return there.Rate > back.Rate || there.Rate == back.Rate && p.node != p.ground && (p.self == p.ground || p.self < p.node)
}

// mayStray reports whether the link may be used outside its plan at will.
func (p *peer) mayStray() bool {
	_, there := p.plan.Next(p.self, p.node, contact.Dawn)
	_, back := p.plan.Next(p.node, p.self, contact.Dawn)
	return p.id == 0 && there && back && !p.plan.Metered(p.self, p.node) && !p.plan.Metered(p.node, p.self) && !p.receiver.hearsFirstRelease()
}

// stranded reports whether the plan is no help in finding the peer.
func (p *peer) stranded(now time.Time) bool {
	_, ahead := p.plan.Next(p.self, p.node, now)
	_, ever := p.plan.Next(p.self, p.node, contact.Dawn)
	return ever && (!ahead || now.Before(earliest))
}

func (p *peer) planRanOut(now time.Time) bool {
	for _, node := range p.plan.Neighbours(p.self) {
		if !p.Layer.trunk(node).planned.stranded(now) {
			return false
		}
	}
	return true
}

// watch polls a peer that has gone quiet in the open contact, and gives up on
// it if it stays so. It returns when to look again.
func (p *peer) watch() time.Duration {
	elapsed := p.loop.Elapsed()
	quiet, gap, most := lazyAck(p.window.Delay)+p.answerTime(), p.answerTime(), shortPolls
	switch {
	case p.found && p.window.Delay > shortDelay:
		quiet, gap, most = maxProbe, maxProbe, longPolls
	case p.found:
	case !p.converses(p.Now()) || !p.mayStray():
		return time.Hour
	case !p.answered && p.leads():
		// It may yet open.
		quiet, gap, p.polls = gap, max(gap, minProbe), 0
	case !p.answered || !p.sender.overdue && (!p.strays() || !p.leads()):
		return time.Hour
	}
	if !p.leads() {
		quiet += gap // the other end's poll comes first
	}
	due := max(p.began, p.receiver.heard) + quiet
	if p.probed > max(p.began, p.receiver.heard) {
		due = p.nextPoll
	}
	switch {
	case elapsed < due:
		return due - elapsed
	case p.polls >= most:
		p.fellSilent()
		return 0
	}
	p.polls, p.probed, p.nextPoll = p.polls+1, elapsed, elapsed+gap/4+p.vary(gap)
	p.sender.probe(true)
	return 0
}

// fellSilent ends a contact outside the plan. A planned one stays open, since it
// may be only the way back that has failed.
func (p *peer) fellSilent() {
	p.surveyor.ended(p.Heard(p.node))
	p.found, p.answered, p.polls = false, false, 0
	p.strayed()
	if !p.inPlan() {
		p.sender.giveBack()
	}
}

// vary changes a wait at random, so that it keeps step with no dead stretch that repeats.
func (p *peer) vary(d time.Duration) time.Duration {
	return time.Duration(float64(d) * (0.75 + p.loop.Rand().Float64()/2))
}

// search probes a closed link, and returns when to do so again.
func (p *peer) search(now time.Time, untilPlanned time.Duration) time.Duration {
	near, _ := nearest(p.plan, p.self, p.node, now)
	elapsed, gap := p.loop.Elapsed(), maxProbe
	switch {
	case p.mayStray() && p.leads() && near.Delay <= shortDelay:
		gap = min(gap, untilPlanned/4, 2*(p.probed-p.ended))
		if p.strays() {
			gap = min(gap, untilPlanned/16, strayProbe)
		}
	case p.mayStray() && p.leads(), p.stranded(now) && p.planRanOut(now):
	default:
		return time.Hour
	}
	due := p.probed + max(gap, minProbe, p.timing.Jitter)
	if p.probed <= p.ended {
		due = p.ended + p.clock.tolerance + time.Second // no sooner, or the peer would take it for planned
	}
	if elapsed < due {
		return due - elapsed
	}
	if p.seat.crowded() {
		return p.vary(time.Second)
	}
	p.window, p.free, p.probed = near, elapsed, elapsed
	p.ensureSender()
	p.transmit(p.sender.statusRun(&status{poll: true}), &p.stats.Probes)
	return 0
}

// noticed acts on having heard the peer just now.
func (p *peer) noticed(run *Run) {
	now, elapsed := p.Now(), p.loop.Elapsed()
	p.polls = 0
	switch {
	case p.open && p.answered:
		return
	case p.open:
		// If it has only now come up, the contact begins again.
		p.answered = elapsed-p.began <= p.answerTime() || !p.converses(p.planned.Start) || p.receiver.hearsFirstRelease()
		if !p.answered {
			p.stale = true
			p.strayed()
		}
	case p.invited(run, now):
		p.found = true
		p.strayed()
	default:
		return
	}
	p.reviewSoon()
}

// invited reports whether hearing a peer shows that the way to it is open too.
func (p *peer) invited(run *Run, now time.Time) bool {
	elapsed := p.loop.Elapsed()
	window, off := heardIn(p.plan, p.node, p.self, now)
	if off <= p.clock.tolerance {
		// The plan explains it, so only an answer to a probe says anything of the way there.
		return p.mayStray() && window.Delay <= shortDelay && p.probed > p.ended && elapsed-p.probed < p.answerTime() && p.sender.heardAll(run)
	}
	if elapsed-p.outsideUntil > longPolls*maxProbe+time.Minute || p.outsideUntil == 0 {
		p.outsideFrom = elapsed
	}
	p.outsideUntil = elapsed
	// What a long link brings is old news, unless it goes on for longer than the delay.
	return p.stranded(now) || p.mayStray() && (window.Delay <= shortDelay || elapsed-p.outsideFrom >= window.Delay)
}
