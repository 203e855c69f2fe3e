package congestion

import "time"

// A router whose whole buffer is under emptyQueue shows no queue, and its drops pass for
// weather. But weather falls at any delay, and drops only while the buffer is full.
const (
	// slightQueue is the least that tells a full buffer from an empty one.
	slightQueue = 3 * time.Millisecond
	// shallowLife is how long a shallow buffer is believed in with no new drop.
	shallowLife = time.Minute
)

// shallow compares the loss with no queue and with a slight one.
type shallow struct {
	bare, slight stretch
	// depth is the queue at which the buffer last overflowed, at a time. It is 0 if none is known to.
	depth, at time.Duration
}

func (s *shallow) sample(step stretch, queue, now time.Duration) {
	switch {
	case queue < slightQueue:
		s.bare = s.bare.faded(1).plus(step)
	case queue < 2*emptyQueue:
		s.slight = s.slight.faded(1).plus(step)
		if step.lost > 0 && s.slight.exceeds(s.bare.plus(unknownWeather)) {
			s.depth, s.at = max(queue, s.depth*7/8), now
		}
	default:
		s.depth, s.slight = 0, stretch{}
	}
	if now-s.at > shallowLife {
		s.depth = 0
	}
}

// empty is the queue that counts as none. Only yielding work looks closer, since a mistake would slow it.
func (w *Window) empty() time.Duration {
	if w.yields && w.shallow.depth > 0 {
		return min(max(w.shallow.depth/4, slightQueue), emptyQueue)
	}
	return emptyQueue
}
