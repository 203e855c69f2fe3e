package planner

import (
	"slices"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
)

const (
	// mergeGain is what a merged patch must save. It is shared by fewer
	// clusters, and leaves none of the skipped releases there to roll back to.
	mergeGain = 0.05
	// minMergeSaving is the least that is worth a build.
	minMergeSaving = 64 << 10
	// detourShare is how near a superseded release must be, against its goal.
	detourShare = 0.5
)

// merge orders one patch in place of the steps that have not all left the
// ground. The path takes it later if it proves enough smaller.
func (w *planning) merge(k int, steps []*edge) {
	for len(steps) > 0 && w.sent(steps[0]) {
		steps = steps[1:]
	}
	if len(steps) < 2 || steps[0].Repair {
		return
	}
	var total, largest int64
	for _, e := range steps {
		total, largest = total+e.Patch.Size, max(largest, e.Patch.Size)
	}
	// A merged patch is hardly ever smaller than the largest that it stands for.
	if saving := total - largest; saving < minMergeSaving || float64(saving) < mergeGain*float64(total) {
		return
	}
	intent := w.pair.Intents[k]
	order := depot.Order{Target: intent.Release, Base: w.release(steps[0].From), Priority: w.priorityFrom(k), Plain: w.plain(intent.Release)}
	if key := keyOf(order); w.byKey[key] != nil {
		w.pair.weighed = append(w.pair.weighed, w.byKey[key])
	} else if order.Base.Short() == steps[0].From && !w.hopeless(key) {
		w.start(w.pair, order, time.UnixMilli(w.born(intent.Release)), true)
	}
}

// sent reports whether all of a shipped patch has left the ground.
func (w *planning) sent(e *edge) bool {
	return slices.Contains(w.pair.path, e) && w.progress(e).Unsent == 0
}

// baseStays is false for a patch from a passing step of the shipped path, which
// the cluster may already have built, gone on from and deleted. A report may
// have caught it in between.
func (w *planning) baseStays(e *edge) bool {
	if e.From == 0 || w.held[e.From] && !w.pair.passing[e.From] || slices.Contains(w.pair.path, e) {
		return true
	}
	return !slices.ContainsFunc(w.pair.path, func(next *edge) bool { return next.From == e.From && w.sent(next) })
}

func (w *planning) passingSteps() (passing map[digest.Short]bool) {
	for k, e := range w.path {
		if w.pair.passing[e.From] || k > 0 && w.path[k-1].Patch.Target == e.From {
			if passing == nil {
				passing = map[digest.Short]bool{}
			}
			passing[e.From] = true
		}
	}
	return passing
}

// worthADetour reports whether a superseded intent's own release should go
// first, although a merged patch to the goal would save bytes. It should if it
// is much nearer, and would otherwise lend the goal its priority.
func (w *planning) worthADetour(k, goal int) bool {
	intent := w.pair.Intents[k]
	if !intent.Open || slices.ContainsFunc(w.pair.Intents[k+1:goal+1], func(next Intent) bool {
		return next.Priority <= intent.Priority || w.have[next.Release.Short()]
	}) {
		return false
	}
	distance := func(k int) (total float64) {
		for _, e := range w.cheapest(w.pair.Intents[k].Release.Short()) {
			total += w.cost(e)
		}
		return total
	}
	return distance(k) <= detourShare*distance(goal)
}

// release finds the full id of one of the pair's releases, or else zero.
func (w *planning) release(short digest.Short) digest.Sum {
	for _, release := range w.bases {
		if release.Short() == short {
			return release
		}
	}
	for _, intent := range w.pair.Intents {
		if intent.Release.Short() == short {
			return intent.Release
		}
	}
	return digest.Sum{}
}
