package link

import (
	"slices"
	"time"

	"lodestar/internal/loop"
)

const (
	// maxStreams is how many of a peer's incarnations are remembered, so that
	// their replays are recognised.
	maxStreams = 256

	// quickAck is the wait when the sender has asked, or has stopped short. It
	// lets reordered datagrams land.
	quickAck = time.Second
	// promptAck is the wait after a loss on a short link that is still busy.
	promptAck = 20 * time.Second
	// closingAck is the wait in the last closingTime of a short link's window,
	// which lets the sender do without parity almost to the end.
	closingAck, closingTime = 5 * time.Second, 90 * time.Second
	// repeatAck is the wait before a last word on holes is said again.
	repeatAck = 5 * time.Second
	// ackBytes of a short link are acknowledged at once, to keep its sender going.
	ackBytes = 16 << 20
)

// lazyAck is the wait when nothing is amiss, on a link with a delay.
func lazyAck(delay time.Duration) time.Duration {
	return min(max(delay/2, time.Minute), 5*time.Minute)
}

// receiver hears a peer, and decides when to acknowledge.
type receiver struct {
	*peer
	streams []*stream
	current *stream // the one heard last
	meter   meter
	heard   time.Duration
	delay   time.Duration // of the peer's contact
	resting bool          // the peer said that it had no more to send
	stamp   uint32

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
	skipped, ok := s.admit(run.sequence+uint64(first), end-first, run.dense(first), &r.meter)
	if !ok {
		return false
	}
	if !late {
		if run.stamp != r.stamp || s != r.current {
			r.clock.observe(r.node, run.stamp, arrived)
			c, _ := r.nearest(r.node, r.self, r.timeAt(arrived-r.delay))
			r.stamp, r.delay = run.stamp, c.Delay
		}
		r.current, r.heard, r.resting, r.silence = s, arrived, run.idle && end == run.Count, 0
	}
	r.unreported += end - first
	s.raise(run.floor)

	var bundles [][]byte
	for i := range run.lanes {
		l := &run.lanes[i]
		if from, until := run.share(i, first), run.share(i, end); from < until {
			bundles = append(bundles, s.add(l, span(l.first+from, until-from))...)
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
		r.channel = run.status.ack.channel
		if r.sender != nil {
			r.sender.acknowledged(run.status.ack, arrived)
		}
	}
	return true
}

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
	s := &stream{hoard: &r.hoard, incarnation: incarnation}
	r.streams = append(r.streams[max(len(r.streams)+1-maxStreams, 0):], s)
	return s
}

func (r *receiver) scheduleAck(run *Run, s *stream, skipped uint64) {
	symbols := run.status == nil
	switch {
	case r.unreported > ackBytes/MTU && r.delay <= shortDelay:
		r.ackWithin(0)
	case !symbols && run.status.poll:
		r.ackWithin(quickAck)
	case (r.resting && (symbols || skipped > 0) || skipped > outageGap) && s.hasHoles():
		r.ackWithin(quickAck)
	case !symbols && (skipped == 0 || r.resting):
		// An acknowledgement is not acknowledged.
	case r.delay <= shortDelay && r.closes-r.loop.Elapsed() < closingTime:
		r.ackWithin(closingAck)
	case skipped > 0 && r.delay <= shortDelay:
		r.ackWithin(promptAck)
	case !r.owed:
		r.ackWithin(lazyAck(r.delay))
	}
}

// ackWithin brings the acknowledgement forward, if the window would close first.
// Without a window, the next hello carries it.
func (r *receiver) ackWithin(d time.Duration) {
	r.owed, r.repeated = true, false
	if r.sending() {
		last := r.closes - r.loop.Elapsed() - r.lead() - quickAck - r.slot()
		r.alarm.Within(min(d, max(last, quickAck)))
	}
}

// opened sends the hello, which is an acknowledgement.
func (r *receiver) opened() {
	r.alarm.Stop()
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
		wait = r.silence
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
		a.silent = r.loop.Elapsed()-r.heard >= answerSlack+r.timing.Jitter
	}
	r.sender.report(acks)
	r.owed, r.unreported = false, 0
	// While symbols flow, the next acknowledgement repeats this one.
	flowing := !r.resting && r.loop.Elapsed()-r.heard < repeatAck
	if !flowing && !r.repeated && s.hasHoles() {
		r.ackWithin(repeatAck)
		r.repeated = true
	}
}

// untilSilent says when hearing nothing becomes news: when the peer's hello is
// overdue, or it broke off with more to send. Told so, the peer can send by
// another way without waiting for a later window.
func (r *receiver) untilSilent() (wait time.Duration, expecting bool) {
	now := r.Now()
	near, _ := r.nearest(r.node, r.self, now)
	c, ok := r.plan.Next(r.node, r.self, now.Add(-near.Delay))
	if !ok {
		return 0, false
	}
	patience := promptAck + r.timing.Jitter
	first := c.Start.Add(c.Delay)
	if r.current == nil || r.timeAt(r.heard).Before(first.Add(-r.clock.tolerance)) {
		return first.Add(patience).Sub(now), true
	}
	return r.heard + patience - r.loop.Elapsed(), !r.resting
}
