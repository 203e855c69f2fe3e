// Package congestion finds how fast to send over a path that others share.
//
// A sender marks some datagrams, and the receiver answers each with a Tally. From
// those a Window learns the path's queue, loss and rate. It grows quickly while the
// queue is empty, whatever is lost, since radios lose datagrams at any rate. Once a
// queue stands, competing work behaves as one TCP flow, and yielding work gives way.
//
// It reads no clock. Its times are on any steady wall clock, and its sizes are bytes on the wire.
package congestion

import (
	"slices"
	"time"
)

const (
	// Datagram is the size of a full one.
	Datagram = 1260

	// leastFlight may always be in flight, so that a tally need not follow each
	// datagram. The pace alone enforces a smaller window.
	leastFlight = 4 * Datagram
	// trialWindow is the most that is sent on a guess, before the path has borne it out.
	trialWindow = 64 * Datagram
	mostWindow  = 128 << 20
	// staleAfter is the silence after which the last rate is only a guess again.
	staleAfter = 10 * time.Second
	// marksInWindow is how many tallies a round trip brings, if they are cheap.
	marksInWindow = 8
	// cheapMarks is the spacing at which tallies cost about 1% of the bytes.
	cheapMarks = 8 * Datagram
	mostMarks  = 1024
)

// Tally is a receiver's answer to a marked datagram.
type Tally struct {
	// Sequence is that datagram's number, and Received counts all that had come by then.
	Sequence, Received uint64
	// Arrived is by the receiver's steady clock, and Held is how long the answer then waited there.
	Arrived, Held time.Duration
}

// mark is a datagram that asked for a tally.
type mark struct {
	sequence uint64
	left     time.Duration
	// These are the Window's, as it left.
	sent, flight, size float64
	// dry is set if the sender had nothing to follow it.
	dry bool
}

// Window bounds the bytes in flight on one path, and paces them.
type Window struct {
	size, bound float64
	// guess is a rate that is on trial, or 0.
	guess  float64
	yields bool

	sent, marked float64
	lastSent     time.Duration
	marks        []mark
	// answered is the latest mark that was, and tally its answer.
	answered mark
	tally    Tally

	delay    delay
	rate     rate
	unqueued stretch
	shallow  shallow
	law
}

// New starts from a guess at a path's rate, and one measurement of its round trip.
func New(guess float64, roundTrip, now time.Duration) *Window {
	w := &Window{bound: mostWindow, delay: newDelay(roundTrip, now), rate: rate{latest: guess, planned: guess, peak: guess, peakAt: now}, lastSent: now}
	w.weather, w.drained = unknownWeather, now
	w.restart()
	return w
}

// restart puts the last known rate on trial.
func (w *Window) restart() {
	w.guess = w.rate.latest
	w.size = min(max(w.guess*w.delay.roundTrip.Seconds(), leastFlight), trialWindow, w.bound)
	w.sprint()
	w.nextRound(true)
}

// Flight is the bytes that no tally has answered for.
func (w *Window) Flight() float64 { return w.sent - w.answered.sent }

// Bound keeps Flight under some bytes, slack included, until the next tally.
func (w *Window) Bound(bytes float64) { w.bound, w.size = bytes*2/3, min(w.size, bytes*2/3) }

// Room is how many datagrams may leave before the next mark. It is 0 while the window is full.
func (w *Window) Room() int {
	// The slack rides out late and lost tallies. Pace keeps it from being used otherwise.
	slack := max(w.size/3, min(30*w.Loss(), 3)*w.markEvery())
	room, unmarked := max(w.size, leastFlight)+slack-w.Flight(), w.sent-w.marked
	// Stopping only at a mark leaves nothing in flight that no tally would answer for.
	if unmarked == 0 && room < w.markEvery()/2 {
		return 0
	}
	return max(int((w.markEvery()-unmarked)/Datagram+0.5), 1)
}

func (w *Window) markEvery() float64 {
	return max(w.size/marksInWindow, min(w.size/3, cheapMarks), leastFlight/2)
}

// Pace is the rate to send at, in bytes a second.
func (w *Window) Pace() float64 {
	// Above 1, so that the window and not the pace sets the rate.
	headroom := 1.25
	if w.Flight() > max(w.size, leastFlight) {
		headroom = 0.9
	} else if w.queueEmpty() {
		headroom = max(headroom, 1+w.gain)
	}
	return max(headroom*w.size/w.delay.roundTrip.Seconds(), w.guess)
}

// Yield says whether what is now being sent gives way to other flows.
func (w *Window) Yield(yields bool) {
	was := w.yields
	w.yields = yields
	if was && !yields {
		w.sprint() // as a new TCP flow would
	}
}

// Resume is called before sending. A path may have changed while it was not used.
func (w *Window) Resume(now time.Duration) {
	if now-w.lastSent > staleAfter+w.delay.roundTrip && w.Flight() == 0 {
		w.lastSent = now
		w.restart()
	}
}

// Sent counts bytes that are leaving, and reports whether their last datagram is due a mark.
func (w *Window) Sent(bytes int64, now time.Duration) bool {
	w.sent, w.lastSent = w.sent+float64(bytes), now
	return w.sent-w.marked > w.markEvery()-Datagram/2
}

// Mark notes a datagram that asks for a tally. dry says that nothing waits behind it.
func (w *Window) Mark(sequence uint64, dry bool, now time.Duration) {
	w.marked = w.sent
	w.marks = append(w.marks[max(len(w.marks)+1-mostMarks, 0):], mark{sequence, now, w.sent, w.Flight(), w.size, dry})
}

// Overdue is when the last mark should have been answered. It is false if it has been.
func (w *Window) Overdue() (time.Duration, bool) {
	if len(w.marks) == 0 {
		return 0, false
	}
	crossing := seconds(min(w.Flight(), leastFlight) / w.rate.latest)
	return max(w.marks[len(w.marks)-1].left, w.delay.sampled) + w.delay.patience() + crossing, true
}

// RoundTrip is the path's, with its queues.
func (w *Window) RoundTrip() time.Duration { return w.delay.roundTrip }

// Rate is what the path has been carrying for a busy sender. It is false until that is measured.
func (w *Window) Rate() (float64, bool) { return w.rate.usual, w.rate.usual > 0 }

// Loss is the share of datagrams that the path loses while its queue is empty.
func (w *Window) Loss() float64 { return w.unqueued.loss() }

// Answered takes a tally that arrived at now.
func (w *Window) Answered(t Tally, now time.Duration) {
	i := slices.IndexFunc(w.marks, func(m mark) bool { return m.sequence == t.Sequence })
	if i < 0 {
		return
	}
	m := w.marks[i]
	step := stretch{bytes: m.sent - w.answered.sent, dry: true}
	if w.tally != (Tally{}) {
		step.datagrams = float64(t.Sequence - w.tally.Sequence)
		step.lost = min(step.datagrams-(float64(t.Received)-float64(w.tally.Received)), step.datagrams)
		step.took, step.dry = t.Arrived-w.tally.Arrived, w.answered.dry
	}
	w.marks, w.answered, w.tally = w.marks[i+1:], m, t
	w.delay.fine = w.empty() < emptyQueue
	w.delay.sample(m, t, w.crossing(), w.size <= w.least(), now)
	if w.delay.lastQueue < emptyQueue {
		w.unqueued = w.unqueued.faded(1).plus(step)
	}
	w.shallow.sample(step, w.delay.queue, now)
	w.adjust(step, now)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
