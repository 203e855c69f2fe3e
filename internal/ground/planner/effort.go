package planner

import (
	"math"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// betterSuffix ends the key of a patch that replaces a hurried one.
	betterSuffix = "+"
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
func (p *Planner) backlog() int {
	var builds int
	var takes time.Duration
	for _, set := range []map[*build]bool{p.queued, p.running} {
		for b := range set {
			if !b.better {
				builds, takes = builds+1, takes+b.takes
			}
		}
	}
	remembered := p.deepest.builds >> ((p.loop.Elapsed() - p.deepest.at) / loop.Wall(p.loop, rushHalfLife))
	if builds == 0 || builds >= remembered && takes/time.Duration(p.depot.Builders()) >= loop.Wall(p.loop, longQueue) {
		p.deepest, remembered = depth{builds, p.loop.Elapsed()}, builds
	}
	return remembered
}

// effort is the one that has a patch running on a cluster soonest, counting the
// time for which it keeps each build of a backlog waiting.
func (p *Planner) effort(cluster contact.Node, t task, priority message.Priority, backlog int) depot.Effort {
	best, soonest, last := depot.Best, time.Time{}, depot.Fast
	if backlog > overrun*p.depot.Builders() {
		last = depot.Raw
	} else if backlog > 0 {
		last = depot.Rough
	}
	for t.order.Effort = depot.Best; t.order.Effort <= last; t.order.Effort++ {
		estimate := p.depot.Estimate(t.order, t.work)
		applied, ok := p.applied(cluster, estimate, priority)
		if applied = applied.Add(estimate.Make / time.Duration(p.depot.Builders()) * time.Duration(backlog)); ok && (soonest.IsZero() || applied.Before(soonest)) {
			best, soonest = t.order.Effort, applied
		}
	}
	return best
}

// applied is about when a patch that is begun now would have been applied.
func (p *Planner) applied(cluster contact.Node, patch depot.Estimate, priority message.Priority) (time.Time, bool) {
	route, slowest := p.node.Route(cluster, p.node.Now().Add(patch.Make)), math.Inf(1)
	if len(route) == 0 {
		return time.Time{}, false
	}
	for _, hop := range route {
		if window, ok := p.node.Plan().Next(hop.From, hop.To, hop.Leaves); ok {
			slowest = min(slowest, max(float64(window.Rate), 1))
		}
	}
	seconds := float64(patch.Bytes) / slowest
	if priority != message.Urgent {
		seconds *= sharing
	}
	return route[len(route)-1].Arrives.Add(time.Duration(min(seconds, 1e9)*float64(time.Second)) + patch.Apply), true
}

// improve orders a hurried patch again at the best effort, once it is clear that
// it has missed its window or must wait for another. The path takes the new one
// if that is smaller than what is left of the old.
func (w *planning) improve(e *edge) {
	k, known := w.first[e.Patch.Target]
	if !e.Hurried || !known || w.gone[e.Patch.Target] || w.gone[e.From] || w.byKey[e.Key+betterSuffix] != nil || w.hopeless(e.Key+betterSuffix) {
		return
	}
	t := w.taskFor(k, w.release(e.From))
	if t.merged, t.better, t.born = e.Merged, true, time.UnixMilli(e.Born); t.order.Base.IsZero() && keyOf(t.order) != e.Key {
		t.order.Others = w.others()
	}
	if keyOf(t.order) != e.Key || w.progress(e).Unsent < max(minMergeSaving, e.Patch.Size*3/4) {
		return
	}
	at := func(effort depot.Effort) depot.Estimate {
		order := t.order
		order.Effort = effort
		return w.depot.Estimate(order, t.work)
	}
	// A size far from both estimates says more about the guess than about the effort.
	best := at(depot.Best)
	if min(max(e.Patch.Size, at(depot.Fast).Bytes), at(depot.Raw).Bytes)-best.Bytes < minMergeSaving {
		return
	}
	if left := e.added + best.Make - w.loop.Elapsed(); left > 0 && w.effort(w.pair.Cluster, t, w.priority(k), 0) != depot.Best {
		w.reviewIn(left)
		return
	}
	w.want(w.pair, t, message.Bulk)
}

func (w *planning) reviewIn(d time.Duration) {
	w.pair.review = true
	w.reviewer.Within(d)
}
