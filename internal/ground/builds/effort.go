package builds

import (
	"math"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// sharing is how many times its own time on the link a patch costs in all, on
	// a link that is 60% full. An urgent one counts only its own.
	sharing = 2.5
	// longQueue is the wall time that the other builds must take, at the best effort, to count as a backlog.
	longQueue = 30 * time.Second
	// overrun is the backlog, for each builder, past which raw patches are considered. They can be a hundred times the bytes.
	overrun = 8
	// rushHalfLife is the wall time in which the memory of a backlog halves.
	rushHalfLife = 10 * time.Minute
)

// depth is how many builds there were at some time.
type depth struct {
	builds int
	at     time.Duration
}

// backlog is about how many builds each moment spent on one will delay. It is zero unless
// they take long. A rush tends to go on, so it then falls only slowly, until they have all ended.
func (q *Queue[W]) backlog() int {
	var builds int
	var takes time.Duration
	for _, set := range []map[*Build[W]]bool{q.queued, q.running} {
		for b := range set {
			if !b.Better {
				builds, takes = builds+1, takes+b.takes
			}
		}
	}
	remembered := q.deepest.builds >> ((q.Loop.Elapsed() - q.deepest.at) / loop.Wall(q.Loop, rushHalfLife))
	if builds == 0 || builds >= remembered && takes/time.Duration(q.Depot.Builders()) >= loop.Wall(q.Loop, longQueue) {
		q.deepest, remembered = depth{builds, q.Loop.Elapsed()}, builds
	}
	return remembered
}

// effort is the one that has a patch running on a cluster soonest, counting the
// time for which it keeps each build of a backlog waiting.
func (q *Queue[W]) effort(cluster contact.Node, t Task, priority message.Priority, backlog int) depot.Effort {
	best, soonest, last := depot.Best, time.Time{}, depot.Fast
	if backlog > overrun*q.Depot.Builders() {
		last = depot.Raw
	} else if backlog > 0 {
		last = depot.Rough
	}
	for t.Order.Effort = depot.Best; t.Order.Effort <= last; t.Order.Effort++ {
		estimate := q.Depot.Estimate(t.Order, t.Work)
		applied, ok := q.applied(cluster, estimate, priority)
		if applied = applied.Add(estimate.Make / time.Duration(q.Depot.Builders()) * time.Duration(backlog)); ok && (soonest.IsZero() || applied.Before(soonest)) {
			best, soonest = t.Order.Effort, applied
		}
	}
	return best
}

// applied is about when a patch that is begun now would have been applied.
func (q *Queue[W]) applied(cluster contact.Node, patch depot.Estimate, priority message.Priority) (time.Time, bool) {
	route, slowest := q.Links.Route(cluster, q.Links.Now().Add(patch.Make)), math.Inf(1)
	if len(route) == 0 {
		return time.Time{}, false
	}
	for _, hop := range route {
		if window, ok := q.Links.Plan().Next(hop.From, hop.To, hop.Leaves); ok {
			slowest = min(slowest, max(float64(window.Rate), 1))
		}
	}
	seconds := float64(patch.Bytes) / slowest
	if priority != message.Urgent {
		seconds *= sharing
	}
	return route[len(route)-1].Arrives.Add(time.Duration(min(seconds, 1e9)*float64(time.Second)) + patch.Apply), true
}

// Hurries reports whether a task would be given less than the best effort, were it the only one.
func (q *Queue[W]) Hurries(cluster contact.Node, t Task, priority message.Priority) bool {
	return q.effort(cluster, t, priority, 0) != depot.Best
}
