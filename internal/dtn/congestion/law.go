package congestion

import (
	"math"
	"time"
)

const (
	// emptyQueue is as much as a sender's own bursts and a path's jitter explain.
	emptyQueue = 20 * time.Millisecond
	// Yielding work keeps the queue under yieldQueue, and competing work under longestQueue.
	yieldQueue, longestQueue = 50 * time.Millisecond, 3 * time.Second
	// yieldedShare of the path stays with yielding work.
	yieldedShare = 0.1

	// These are CUBIC's, from RFC 9438. renoGain is in datagrams a round trip.
	cubicBeta, cubicC, renoGain = 0.7, 0.4, 0.53

	// heavyLoss is more than a competing flow causes: the path itself has shrunk.
	heavyLoss = 0.3
	// calmRounds follow a cut for loss. They add little, and what they lose is the weather.
	calmRounds = 4
	// crowdedRounds is longer than a download with a small window goes without a loss.
	crowdedRounds = 20
	// smallBuffer datagrams, or an eighth of the round trip, is too little for delay alone to show another flow.
	smallBuffer = 12
	// mostBacklog, in bytes, keeps a receiver busy.
	mostBacklog = 4 << 20
	// On a path under slowPath bytes a second, a window under smallWindow grows more slowly. At TCP's
	// pace it would lose up to one datagram in eight, and those are billed.
	smallWindow, slowPath = 16 * Datagram, 40_000
	// drainEvery is how often yielding work empties its own queue, which would otherwise come to pass for the path's delay.
	drainEvery = baseLife / 3
)

// law is the state of the rules that size a Window.
type law struct {
	// gain is the share by which the window grows in a round trip while the queue is empty.
	gain float64
	// found is the queue that others had made when a sprint began. It is 0 once that is over.
	found time.Duration

	// round is what has been answered since the bytes sent were roundEnd.
	round    stretch
	roundEnd float64
	// excused is set if the round's datagrams left before the last cut, which has dealt with their loss.
	excused bool
	// queued is set if the round has seen a queue.
	queued bool
	calm   int
	// weather is the loss that sending less does not cure.
	weather stretch

	// crest is the size at which the window last met a queue or a loss, and crestAt when CUBIC is back there.
	crest   float64
	crestAt time.Duration
	// deepest is the longest queue since drained, and overflows is set if one has dropped datagrams.
	deepest, drained time.Duration
	overflows        bool
	// crowded is until when another flow is taken to be there, since it overflowed a longer queue than
	// yielding work makes. That flow empties a small buffer as it backs off, which is no room to take.
	crowded time.Duration
}

// sprint doubles the window each round trip, until that lengthens the queue or causes loss.
func (w *Window) sprint() { w.gain, w.found, w.calm, w.crest = 1, longestQueue, 0, 0 }

func (w *Window) queueEmpty() bool {
	if w.yields {
		return w.delay.queue < w.empty()
	}
	return w.delay.queue < w.found+max(emptyQueue, w.found/4)
}

// ease ends quick growth. It begins again with a step that an almost full path can queue.
func (w *Window) ease() {
	w.gain, w.found = min(w.empty().Seconds()/w.delay.roundTrip.Seconds(), 0.25)/2, 0
}

func (w *Window) nextRound(excused bool) {
	w.round, w.roundEnd, w.excused, w.queued = stretch{}, w.sent, excused && w.Flight() > 0, false
}

// adjust sizes the window after a tally.
func (w *Window) adjust(step stretch, now time.Duration) {
	w.round, w.found = w.round.plus(step), min(w.found, w.delay.lastQueue)
	if !w.queueEmpty() {
		w.queued, w.guess = true, 0
		w.ease()
	}
	overflowed := step.lost > 0 && w.delay.queue >= w.empty() && !w.excused
	w.deepest, w.overflows = max(w.deepest, w.delay.queue), w.overflows || overflowed
	switch {
	case w.heavy(step) && step.bytes*step.loss() > w.size/3:
		w.collapse(step)
	case overflowed:
		w.backOff(now)
	case w.yields && now-w.drained > drainEvery:
		w.size *= max(1-2*w.excess(0), 0.25)
		w.drained, w.deepest, w.overflows = now, 0, false
	default:
		w.follow(step.bytes*(1-step.loss()), now)
		if w.answered.sent >= w.roundEnd && w.round.bytes > 0 {
			w.endRound(now)
		}
	}
	w.size = min(max(w.size, w.least()), mostWindow, w.bound)
}

func (w *Window) least() float64 {
	if !w.yields || w.guess > 0 {
		return Datagram
	}
	// Bounded, so that a path which has shrunk below that share is not queued up without end.
	roundTrip := min(w.delay.roundTrip, w.delay.base.both+4*yieldQueue)
	return max(yieldedShare*w.rate.peak*roundTrip.Seconds(), Datagram)
}

// used reports whether the window is what holds the sender back. One that is not has proved nothing.
// If it is the receiver's processor, a larger window would only fill that one's memory.
func (w *Window) used() bool {
	backlog := w.tally.Held.Seconds() * w.rate.latest
	return w.answered.flight >= w.size/3 && backlog < mostBacklog
}

// modestQueue is as long as yielding work lets the queue be.
func (w *Window) modestQueue() time.Duration {
	queue := yieldQueue
	if w.empty() < emptyQueue {
		queue = w.empty()
	} else if w.overflows {
		queue = min(max(w.deepest/2, emptyQueue), queue) // or a short buffer would never be yielded
	}
	return queue + w.crossing()/4 // a slow path's queue moves in large steps
}

// crossing is how long the path takes over a full datagram. Yielding work must not go by
// its own rate: the more it gave way, the more of the queue it would overlook.
func (w *Window) crossing() time.Duration {
	if w.yields {
		return seconds(Datagram / max(w.rate.peak, w.rate.latest))
	}
	return seconds(Datagram / w.rate.latest)
}

// follow moves the window by the queue, for bytes that have arrived.
func (w *Window) follow(bytes float64, now time.Duration) {
	limit := longestQueue
	if w.yields {
		limit = w.modestQueue()
	}
	share := min(bytes/w.size, 1) // of a round trip
	if w.delay.queue > limit {
		// The queue is the work of the window as it was then, which may have shrunk enough since.
		enough := w.answered.size * (1 - min(w.excess(limit), 0.5))
		w.size, w.crest = w.size-min(2*share, 1)*max(w.size-enough, 0), 0
	} else if w.used() {
		w.size += share * w.growth(now)
	}
}

// growth is what the window gains in a round trip.
func (w *Window) growth(now time.Duration) float64 {
	const reno = renoGain * Datagram
	filling := -w.excess(w.modestQueue()) * w.size / 4
	switch {
	case w.yields && now < w.crowded:
		return reno / 4
	case w.calm > 0:
		return reno / 2
	case w.queueEmpty():
		w.crest = 0
		return max(w.size*w.gain, reno)
	case w.yields:
		return max(filling, reno/2)
	}
	if w.overflows && w.size < smallWindow && w.rate.best < slowPath {
		return reno * ((w.size / smallWindow) * (w.size / smallWindow))
	}
	if w.crest == 0 {
		w.crest, w.crestAt = w.size, now
	}
	cubic := w.crest + cubicC*Datagram*math.Pow((now+w.delay.roundTrip-w.crestAt).Seconds(), 3)
	return max(min(cubic-w.size, w.size/8), filling, reno)
}

// excess is the share of what is in flight that must go, for the queue to fall to a limit.
func (w *Window) excess(limit time.Duration) float64 {
	return (w.delay.queue - limit).Seconds() / (w.delay.base.both + w.delay.queue).Seconds()
}

// backOff is for loss while a queue stands. It goes no further than empties the
// queue, so that loss which was only the weather leaves the path full.
func (w *Window) backOff(now time.Duration) {
	cut := min(w.excess(w.empty()/2), 1-cubicBeta)
	if small := w.deepest < max(smallBuffer*w.crossing(), w.delay.base.both/8); small && w.yields && w.delay.queue > w.modestQueue() {
		w.crowded, cut = now+crowdedRounds*w.delay.roundTrip, max(cut, min(leastFlight/2/w.size, 0.5))
	}
	w.crest, w.crestAt = w.size, now+seconds(math.Cbrt(w.size/Datagram*cut/cubicC))
	w.size, w.guess = w.size*(1-cut), 0
	w.rate.sample(w.round, now)
	w.ease()
	w.nextRound(true)
}

func (w *Window) heavy(s stretch) bool {
	return s.lost > leastFlight/Datagram && s.exceeds(w.weather) && s.loss() > w.weather.loss()+heavyLoss
}

// collapse shrinks the window to what has got through.
func (w *Window) collapse(s stretch) {
	through := max(s.rate(), Datagram/w.delay.roundTrip.Seconds())
	if !w.excused {
		w.rate.peak *= 1 - s.loss()
	}
	w.rate.latest, w.guess, w.crest = min(w.rate.latest, through), 0, 0
	w.size = min(w.size, through*w.delay.roundTrip.Seconds())
	if w.size < w.least()/2 && s.bytes > trialWindow {
		w.rate.peak = through
	}
	w.rate.usual = min(w.rate.usual, w.rate.peak)
	w.ease()
	if s.loss() > 1-heavyLoss/2 {
		w.gain = 1 // more likely a break than a rate
	}
	w.nextRound(true)
}

func (w *Window) endRound(now time.Duration) {
	r := w.round
	w.rate.sample(r, now)
	if w.delay.queue > longestQueue {
		w.rate.peak *= cubicBeta
	}
	switch {
	case w.heavy(r):
		w.collapse(r)
		return
	case w.excused:
	case w.calm > 0:
		w.calm, w.weather = w.calm-1, w.weather.faded(0.9).plus(r)
	case r.exceeds(w.weather):
		// A policer or a short buffer drops without queueing. So does a turn in the weather, which the calm rounds will show.
		w.size = 0.9 * min(w.size, r.rate()/(1-w.weather.loss())*w.delay.roundTrip.Seconds())
		w.calm, w.guess, w.crest = calmRounds, 0, 0
		w.ease()
		w.nextRound(true)
		return
	case w.queued || !w.used():
	case w.guess > 0:
		if !w.answered.dry && r.bytes >= w.size/4 {
			w.size, w.guess = max(w.size, w.guess*w.delay.roundTrip.Seconds()), 0
		}
	default:
		w.gain = min(2*w.gain, 1)
	}
	w.nextRound(false)
}
