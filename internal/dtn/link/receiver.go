package link

import (
	"slices"
	"time"

	"lodestar/internal/dtn/congestion"
	"lodestar/internal/platform/loop"
)

const (
	// maxStreams is how many of a peer's incarnations are remembered, so that
	// their replays are recognised.
	maxStreams = 256

	// closingAck is the wait in the last closingTime of a short link's window,
	// which lets the sender do without parity almost to the end.
	closingAck, closingTime = 5 * time.Second, 90 * time.Second
	// repeatAck is the wait before a last word on holes is said again.
	repeatAck = 5 * time.Second
	// silentAfter is how long a peer that should be heard may not be.
	silentAfter = 20 * time.Second
	// ackBytes of a short link are acknowledged at once, to keep its sender going.
	ackBytes = 16 << 20
)

// quickAck is the wait when the sender has asked, or has stopped short. It lets
// reordered datagrams land.
func quickAck(delay time.Duration) time.Duration {
	return min(max(delay/4, time.Second/4), time.Second)
}

// promptAck is the wait after a loss on a short link that is still busy. Over a
// few seconds' delay the way back is scarce, and a repeat slow in any case.
func promptAck(delay time.Duration) time.Duration {
	return min(max(5*delay-4*time.Second, time.Second), silentAfter)
}

// lazyAck is the wait when nothing is amiss, on a link with a delay.
func lazyAck(delay time.Duration) time.Duration {
	return min(max(delay/2, time.Minute), 5*time.Minute)
}

// receiver hears a peer, and decides when to acknowledge.
type receiver struct {
	*peer
	streams  []*stream
	current  *stream // the one heard last
	meter    meter
	gauges   gaugeLog
	heard    time.Duration
	delay    time.Duration // of the peer's contact
	resting  bool          // the peer said that it had no more to send
	stamp    uint32
	dropouts dropoutMeter
	tally    *congestion.Tally // that current has asked for

	// unheeded counts the contacts that have opened on holes since oldest last rose.
	unheeded int
	oldest   uint64

	alarm      *loop.Alarm
	owed       bool
	unreported int           // datagrams since the last acknowledgement
	repeated   bool          // the holes have been reported twice
	silence    time.Duration // until the next report that nothing is heard
}

// hear reports whether the datagrams were new.
func (r *receiver) hear(run *Run, first, end int, arrived time.Duration) bool {
	s := r.stream(run.incarnation)
	late := run.sequence+uint64(first) < s.next
	m := &r.meter
	if arrived-r.heard > lazyAck(0)+r.timing.Jitter && !late {
		m = new(meter) // the gap is probes of a link that was closed
	}
	skipped, ok := s.admit(run.sequence+uint64(first), end-first, run.dense(first), m)
	if !ok {
		return false
	}
	if pause := arrived - r.heard; skipped > 0 && !r.resting && pause > dropout+r.timing.Jitter/4 {
		r.gauges = gaugeLog{} // no rate can be read across it
		r.dropouts.count(end-first, skipped, pause, arrived)
	} else {
		r.dropouts.count(end-first, 0, 0, arrived)
	}
	s.received, s.gauging = s.received+uint64(end-first), s.gauging || run.gauging
	s.echoes = s.echoes || run.echoes
	if !late && run.status != nil && run.status.gauge != nil {
		r.gauges.add(s, run.sequence, run.status.gauge, arrived, &r.meter)
	}
	if !late {
		if run.stamp != r.stamp || s != r.current || run.status != nil {
			r.clock.observe(run, r.plan, run.dense(first), arrived)
			c, _ := heardIn(r.plan, r.node, r.self, r.timeAt(arrived))
			r.stamp, r.delay = run.stamp, c.Delay
			if r.sending() && !r.sender.toldTime {
				r.sender.tellTime()
			}
		}
		if run.asks && end == run.Count {
			r.tally = &congestion.Tally{Sequence: s.next - 1, Received: s.received, Arrived: r.wallTime(max(arrived, 0))}
		} else if s != r.current {
			r.tally = nil
		}
		r.current, r.heard, r.resting, r.silence = s, arrived, run.idle && end == run.Count, 0
	}
	r.unreported += end - first
	s.raise(run.oldest)

	var bundles [][]byte
	for i := range run.lanes {
		l := &run.lanes[i]
		if from, until := run.share(i, first), run.share(i, end); from < until {
			bundles = append(bundles, s.add(l, symbolRange(l.first+from, until-from))...)
		}
	}
	if run.status != nil {
		s.extend(run.status.top)
	}
	r.scheduleAck(run, s, skipped)
	for _, bundle := range bundles {
		r.user.Receive(r.node, bundle)
	}
	if run.status != nil && run.status.ack != nil {
		r.channel, r.aliveThere = run.status.ack.channel, run.status.ack.alive
		if r.sender != nil {
			r.sender.acknowledged(run.status.ack, arrived)
		}
	}
	return true
}

func (r *receiver) hearsGauges() bool { return r.current != nil && r.current.gauging }

func (r *receiver) hearsFirstRelease() bool { return r.current != nil && !r.current.gauging }

func (r *receiver) stream(incarnation uint64) *stream {
	if r.current != nil && r.current.incarnation == incarnation {
		return r.current
	}
	if i := slices.IndexFunc(r.streams, func(s *stream) bool { return s.incarnation == incarnation }); i >= 0 {
		return r.streams[i]
	}
	// The incarnation before may have datagrams on the way, but no earlier one.
	for _, s := range r.streams {
		if s != r.current {
			s.forget()
		}
	}
	s := &stream{buffer: &r.buffer, incarnation: incarnation}
	r.streams = append(r.streams[max(len(r.streams)+1-maxStreams, 0):], s)
	return s
}

func (r *receiver) scheduleAck(run *Run, s *stream, skipped uint64) {
	symbols := run.status == nil
	switch {
	case r.tally != nil, r.unreported > ackBytes/fullSize && r.delay <= shortDelay:
		r.ackWithin(0)
	case !symbols && run.status.poll:
		r.ackWithin(quickAck(r.delay))
	case (r.resting && (symbols || skipped > 0) || skipped > outageGap) && s.hasHoles():
		r.ackWithin(quickAck(r.delay))
	case !symbols && (skipped == 0 || r.resting):
		// An acknowledgement is not acknowledged.
	case r.delay <= shortDelay && r.closes-r.loop.Elapsed() < closingTime:
		r.ackWithin(min(closingAck, promptAck(r.delay)))
	case skipped > 0 && r.delay <= shortDelay:
		r.ackWithin(promptAck(r.delay))
	case !r.owed:
		r.ackWithin(lazyAck(r.delay))
	}
}

// ackWithin brings the acknowledgement forward, if the window would close first.
// Without a window, the next hello carries it.
func (r *receiver) ackWithin(d time.Duration) {
	r.owed, r.repeated = true, false
	if r.sending() {
		last := r.closes - r.loop.Elapsed() - r.lead() - time.Second - r.slot()
		r.alarm.Within(min(d, max(last, quickAck(r.delay))))
	}
}

// opened sends the hello, which is an acknowledgement.
func (r *receiver) opened() {
	r.alarm.Stop()
	if s := r.current; s != nil && s.hasHoles() && s.oldest == r.oldest {
		r.unheeded++
	} else {
		r.unheeded = 0
		if s != nil {
			r.oldest = s.oldest
		}
	}
	r.owed, r.repeated, r.silence = true, false, 0
	r.ackIfDue()
}

func (r *receiver) ackIfDue() {
	if !r.sending() {
		return
	}
	wait, expecting := r.untilSilent()
	if r.owed || expecting && wait <= 0 {
		r.acknowledge()
	}
	if expecting && wait <= 0 {
		r.silence = min(max(2*r.silence, lazyAck(r.delay)), time.Hour)
		wait = r.vary(r.silence)
	}
	if expecting {
		r.alarm.Within(max(wait, lazyAck(r.delay)))
	}
}

func (r *receiver) acknowledge() {
	s := r.current
	if s == nil {
		s = new(stream)
	}
	acks := s.acks(r.meter.estimate())
	for _, a := range acks {
		if s.gauging {
			a.alive = r.dropouts.share(r.loop.Elapsed())
		}
		a.silent = r.loop.Elapsed()-r.heard >= answerSlack+r.timing.Jitter
	}
	if reading := r.gauges.reading; reading != nil && r.gauges.seen[0].incarnation == s.incarnation {
		acks[0].reading, r.gauges.reading = reading, nil
	}
	// It goes last, so that the repeats which the others call for are queued before the window opens.
	acks[len(acks)-1].tally, r.tally = r.tally, nil
	r.sender.report(acks)
	r.owed, r.unreported = false, 0
	// While symbols flow, the next acknowledgement repeats this one.
	flowing := !r.resting && r.loop.Elapsed()-r.heard < repeatAck
	switch {
	case acks[0].alive > 0 && s.top() > s.oldest, r.unheeded > 1 && s.hasHoles():
		// The way back may be dead most of the time too.
		r.ackWithin(r.vary(min(max(r.window.End.Sub(r.window.Start)/100, repeatAck), lazyAck(0))))
	case !flowing && !r.repeated && s.hasHoles():
		r.ackWithin(repeatAck)
		r.repeated = true
	}
}

// untilSilent says when hearing nothing becomes news: when the peer's hello is
// overdue, or it broke off with more to send. Told so, the peer can send by
// another way without waiting for a later window.
func (r *receiver) untilSilent() (wait time.Duration, expecting bool) {
	now := r.Now()
	near, _ := nearest(r.plan, r.node, r.self, now)
	c, ok := r.plan.Next(r.node, r.self, now.Add(-near.Delay))
	if !ok {
		return 0, false
	}
	patience := silentAfter + r.timing.Jitter
	first := c.Start.Add(c.Delay)
	if r.current == nil || r.timeAt(r.heard).Before(first.Add(-r.clock.tolerance)) {
		return first.Add(patience).Sub(now), true
	}
	return r.heard + patience - r.loop.Elapsed(), !r.resting
}
