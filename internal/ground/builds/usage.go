package builds

import (
	"math"
	"time"

	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// usageSpan is the wall time over which the use of the computers is averaged.
	usageSpan = 20 * time.Minute
	// mostUse stands for any greater, at which a queue would have no end.
	mostUse = 0.9
)

// usage sums over the builds that have begun lately. Each fades over usageSpan.
type usage struct {
	builds, processor, waiters, pressed float64
	at                                  time.Duration
}

func (q *Queue[W]) fade() *usage {
	u, now := q.usage, q.Loop.Elapsed()
	kept := math.Exp(-float64(now-u.at) / float64(loop.Wall(q.Loop, usageSpan)))
	q.usage = usage{u.builds * kept, u.processor * kept, u.waiters * kept, u.pressed * kept, now}
	return &q.usage
}

func (q *Queue[W]) use(processor time.Duration, waiters int, pressed float64) {
	u := q.fade()
	u.builds, u.processor, u.waiters, u.pressed = u.builds+1, u.processor+float64(processor), u.waiters+float64(waiters), u.pressed+pressed
}

// crowd is how many releases run a second later for each second of all the cores that a build takes, with so many
// waiters behind it. On busy computers the delay is passed on to those that come later, until the queue empties.
func (q *Queue[W]) crowd(behind int, pressed float64, class message.Priority) float64 {
	u := q.fade()
	pressed = min(max(pressed, u.pressed/max(u.builds, 1)), 1)
	if class == message.Urgent {
		return pressed * float64(behind)
	}
	busy := min(u.processor/float64(loop.Wall(q.Loop, usageSpan))/float64(q.cores()), mostUse)
	usual := busy * busy / (1 - busy) * u.waiters / max(u.builds, 1)
	return pressed * (float64(behind) + usual) / (1 - busy)
}
