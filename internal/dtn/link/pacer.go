package link

import (
	"math"
	"slices"
	"time"
)

// A short link finds its real rate. The sender puts gauges among its symbols, and
// the receiver says how many datagrams came between two, and over what time. A
// shortfall slows the link down, unless slowing does not cure it. Now and then a
// trial of a few seconds looks for more.
const (
	// Gauges are this far apart at least, in busy time and in datagrams.
	gaugeTime, gaugeSlots = 3 * time.Second, 64
	// relaxedGauge replaces gaugeTime once the rate has been confirmed.
	relaxedGauge = 15 * time.Second
	// gaugeTrain keeps gauges off a link that carries only status.
	gaugeTrain = 16
	maxGauges  = 32

	// fairYield is the share of datagrams that arrive, until it has been measured.
	fairYield = 0.98
	// margin is the least change of rate that is worth making.
	margin = 0.04

	firstGain, strayGain, maxGain = 1.25, 1.5, 2.0
	// The wait after a failed trial doubles from the one to the other.
	minRest, maxRest = time.Minute, 16 * time.Minute
	// maxSpeed bounds how far the rate moves from the plan's, either way.
	maxSpeed = 32
)

// gauge is a status that bounds a measurement.
type gauge struct {
	// disowned is how many datagrams before it were sent too fast, so that their
	// loss says nothing of the weather.
	disowned uint64
}

// reading is what a receiver saw between two gauges.
type reading struct {
	from, until uint64 // their sequence numbers
	lost        uint64
	took        time.Duration
}

// load is some of what has been sent.
type load struct {
	datagrams, lost, bytes float64
	busy                   time.Duration // at the pace that they had
	lag                    time.Duration // how much longer they took to arrive than to leave
}

func (l load) plus(m load) load {
	return load{l.datagrams + m.datagrams, l.lost + m.lost, l.bytes + m.bytes, l.busy + m.busy, l.lag + m.lag}
}

func (l load) pace() float64 { return l.bytes / l.busy.Seconds() }

// yield is the share of the pace that got through.
func (l load) yield() float64 {
	return (1 - l.lost/l.datagrams) * l.busy.Seconds() / (l.busy + max(l.lag, 0)).Seconds()
}

// gauged is where a gauge stands in what has been sent.
type gauged struct {
	mark
	bytes int64
	busy  time.Duration
}

// pacer is the rate of the open contact.
type pacer struct {
	*peer
	rate, planned float64 // bytes a second
	measured      bool
	yield         float64 // when the pace is not too high

	bytes  int64 // with their copies, as rate is
	busy   time.Duration
	gauges []gauged
	since  uint64 // the first datagram at this rate
	disown uint64 // the first of those that the next gauge disowns, or 0

	tally     load // since the rate last changed
	confirmed bool
	suspect   float64 // the rate that one shortfall has pointed to
	// slowedFrom is the rate before the last slowing, until that has proved a cure.
	slowedFrom float64
	rechecking bool // the weather
	queued     time.Duration

	trying    bool
	tried     uint64 // the gauge that ended the last trial, until its reading comes
	gain      float64
	nextTrial time.Duration
	rest      time.Duration
}

// opened chooses the first rate of a contact.
func (c *pacer) opened(planned, expected int64) {
	rate := float64(expected)
	goesOn := c.measured && c.loop.Elapsed()-c.ended < sameContact && c.planned == float64(planned)
	if goesOn {
		rate = c.rate
	}
	*c = pacer{peer: c.peer, planned: float64(planned), measured: goesOn, yield: fairYield, since: c.sender.sequence, gain: firstGain, rest: maxRest / 2}
	if c.strays() {
		c.gain, c.rest = strayGain, minRest
	}
	c.rate = c.bounded(rate)
}

func (c *pacer) bounded(rate float64) float64 {
	most := min(c.planned*maxSpeed, c.mostRate())
	return math.Round(min(max(rate, c.planned/maxSpeed, 1), most))
}

func (c *pacer) setRate(rate float64) {
	c.rate, c.since, c.tally, c.suspect, c.confirmed = c.bounded(rate), c.sender.sequence, load{}, 0, false
	c.window.Rate, c.trying, c.measured = int64(c.rate), false, true
	c.strayed()
	c.reviewSoon()
}

// nextGauge returns one if it is due, and starts and ends trials.
func (c *pacer) nextGauge() *status {
	if c.train < gaugeTrain && !c.trying || !c.receiver.hearsGauges() || !c.answered || !c.converses(c.timeAt(c.free)) {
		return nil
	}
	span := max(gaugeTime, gaugeSlots*c.slot(), c.timing.Jitter/4)
	doubtful := c.suspect > 0 || !c.confirmed && c.strays()
	tries := !c.trying && c.confirmed && c.suspect == 0 && c.free >= c.nextTrial && c.bounded(2*c.rate) > c.rate
	if c.confirmed && !doubtful && !c.trying && !tries || c.tried != 0 {
		span = max(span, relaxedGauge)
	}
	var last gauged
	if len(c.gauges) > 0 {
		last = c.gauges[len(c.gauges)-1]
		if c.busy-last.busy < span {
			return nil
		}
	}
	sequence := c.sender.sequence
	st := &status{gauge: new(gauge), poll: c.trying || doubtful && len(c.gauges) > 0}
	switch {
	case c.trying:
		c.disown, c.tried = last.sequence, sequence
		c.trying, c.window.Rate, c.nextTrial = false, int64(c.rate), c.free+max(c.rest, 2*c.answerTime())
	case tries:
		c.trying, c.window.Rate = true, int64(c.bounded(c.rate*c.gain))
	}
	if c.disown != 0 {
		st.gauge.disowned, c.disown = sequence-c.disown, 0
	}
	c.gauges = append(c.gauges[max(len(c.gauges)+1-maxGauges, 0):], gauged{mark{sequence, c.free}, c.bytes, c.busy})
	return st
}

// read takes the receiver's word on the datagrams between two gauges.
func (c *pacer) read(r *reading) {
	i := slices.IndexFunc(c.gauges, func(g gauged) bool { return g.sequence == r.from })
	j := slices.IndexFunc(c.gauges, func(g gauged) bool { return g.sequence == r.until })
	if i < 0 || j <= i {
		return
	}
	from, until := c.gauges[i], c.gauges[j]
	c.gauges = c.gauges[j:]
	l := load{
		datagrams: float64(r.until - r.from), lost: float64(r.lost), bytes: float64(until.bytes - from.bytes),
		busy: until.busy - from.busy, lag: r.took - (until.left - from.left),
	}
	// What has piled up in the radio delays urgent bundles, so it is let drain.
	c.queued = max(c.queued+l.lag, 0)
	if c.queued > c.noise() {
		c.free, c.queued = max(c.free, c.loop.Elapsed())+min(c.queued, lazyAck(0)), 0
	}
	switch {
	case c.tried != 0 && r.until >= c.tried:
		c.tried = 0
		if l.pace() > c.rate*(1+margin) {
			c.judgeTrial(l, until.left-from.left)
		}
	case r.from >= c.since && l.pace() < c.rate*(1+margin):
		c.judge(l)
	}
}

// noise is how far a reading's time may be out.
func (c *pacer) noise() time.Duration { return c.slot() + c.timing.Jitter/16 }

func (c *pacer) judgeTrial(l load, took time.Duration) {
	// A sender that could not keep the pace up has not shown that the link can.
	carried := l.pace() * min(l.yield()/c.yield, 1) * min((l.busy+c.noise()).Seconds()/took.Seconds(), 1)
	c.measured = true
	if carried < c.rate*(1+margin+c.noise().Seconds()/l.busy.Seconds()/2) {
		c.gain, c.rest = firstGain, min(2*c.rest, maxRest)
		// Were the weather in truth a full radio, nothing else would show it.
		c.rechecking = c.yield < fairYield*(1-2*margin)
		if c.rechecking {
			c.yield, c.slowedFrom, c.tally = fairYield, 0, load{}
		}
		return
	}
	all := carried > l.pace()*(1-2*margin)
	c.setRate(carried)
	c.slowedFrom, c.confirmed, c.rest = 0, true, minRest
	if all {
		c.gain, c.nextTrial = min(c.gain*firstGain, maxGain), 0
	} else {
		c.gain, c.nextTrial = firstGain, c.free+c.rest
	}
}

// falls reports whether a load's yield is further below the usual than chance explains.
func (c *pacer) falls(l load) bool {
	chance := 2 * math.Sqrt(2*max(1-c.yield, 0.01)*float64(c.channel.burst)/l.datagrams)
	return l.yield() < c.yield*(1-margin)-chance-c.noise().Seconds()/l.busy.Seconds()
}

func (c *pacer) judge(l load) {
	c.tally = c.tally.plus(l)
	if !c.falls(l) {
		l = c.tally
	}
	if !c.falls(l) {
		if l.yield() > c.yield && l.datagrams > 4*gaugeSlots {
			c.yield = min(l.yield(), fairYield)
		}
		// A suspicion stands until the yield is clearly better than it foretold.
		if c.suspect == 0 || l.pace()*l.yield()/c.yield > (c.suspect+c.rate)/2 {
			c.confirmed, c.suspect = true, 0
		}
		if c.tally.datagrams > 32*gaugeSlots && c.suspect == 0 {
			c.slowedFrom = 0
		}
		return
	}
	carried := l.pace() * l.yield() / c.yield
	switch {
	case c.suspect == 0:
		// One fade or dropout looks the same, so it takes two.
		c.suspect, c.tally = carried, load{}
	case c.slowedFrom == 0 || l.lag > c.noise()+l.busy/10:
		c.slowedFrom, c.disown = c.rate, max(c.since, 1)
		c.setRate(max(carried, c.suspect))
		c.gain, c.nextTrial = firstGain, c.free+c.rest
		if !c.rechecking {
			c.rest, c.nextTrial = minRest, c.free+minRest/2
		}
	case l.datagrams >= 2*gaugeSlots:
		// Slowing down has not cured it, so this much of it is the weather.
		delivered := c.rate * c.yield
		c.yield *= max(carried, c.suspect) / c.rate
		c.setRate(min(c.slowedFrom, delivered/c.yield))
		c.slowedFrom = 0
	}
}

// gaugeLog is a receiver's side of the measurements.
type gaugeLog struct {
	seen    []gaugeSeen
	reading *reading // not yet reported
}

type gaugeSeen struct {
	incarnation, sequence, received uint64
	arrived                         time.Duration
	meter                           meter
}

func (g *gaugeLog) add(s *stream, sequence uint64, heard *gauge, arrived time.Duration, m *meter) {
	if len(g.seen) > 0 && g.seen[0].incarnation != s.incarnation {
		g.seen = nil
	}
	if len(g.seen) > 0 {
		last := g.seen[len(g.seen)-1]
		sent := sequence - last.sequence
		g.reading = &reading{from: last.sequence, until: sequence, lost: sent - min(s.received-last.received, sent), took: max(arrived-last.arrived, 0)}
	}
	if i := slices.IndexFunc(g.seen, func(old gaugeSeen) bool { return old.sequence+heard.disowned >= sequence }); i >= 0 {
		*m = g.seen[i].meter
	}
	g.seen = append(g.seen[max(len(g.seen)+1-maxGauges, 0):], gaugeSeen{s.incarnation, sequence, s.received, arrived, *m})
}
