package planner

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Most releases build on the one before, and are patched from it. A fix to the running release
// does not, nor does the upgrade that follows such a fix. See journal/soonest-base.md.

const (
	// mostForkSteps is how many intents back a release's base is looked for, besides the held releases.
	mostForkSteps = 16
	// forkShare is how small a patch must be, against the largest that it passes over, to show a fork.
	// Where each release builds on the last it is hardly ever smaller, and merge decides.
	forkShare = 0.9
)

// fork is a better base for a release than the one before it. Its zero value says that there is none.
type fork struct {
	base digest.Sum
	work depot.Work
	// share is what the way by it cost, against the usual one.
	share float64
}

// forks are by the release that they lead to. Most have none, and are nil, since every pair of a site that is away has some.
type forks map[digest.Sum]*fork

func (f forks) of(release digest.Sum) (chosen fork, known bool) {
	found, known := f[release]
	if found != nil {
		chosen = *found
	}
	return chosen, known
}

// forkOf chooses once for each release, and again only if the base is lost.
// known is false while the releases are being compared.
func (w *planning) forkOf(k int) (chosen fork, known bool) {
	one, target := w.pair, w.pair.Intents[k].Release
	chosen, known = one.forks.of(target)
	if known && (chosen.base.IsZero() || w.precedes(chosen.base, k)) {
		return chosen, true
	}
	chosen, known = w.chooseFork(k)
	if !known {
		one.building = true
		return fork{}, false
	}
	if one.forks == nil {
		one.forks = forks{}
	}
	one.forks[target] = nil
	if !chosen.base.IsZero() {
		one.forks[target] = new(chosen)
	}
	return chosen, true
}

// forgetForks drops the choices for releases that no longer travel.
func (w *planning) forgetForks() {
	maps.DeleteFunc(w.pair.forks, func(target digest.Sum, _ *fork) bool { return !w.intended(target) || slices.Contains(w.bases, target) })
	if len(w.pair.forks) == 0 {
		w.pair.forks = nil
	}
}

// precedes reports whether the cluster has a release, or can be sent it for an intent before k.
func (w *planning) precedes(release digest.Sum, k int) bool {
	first, intended := w.first[release.Short()]
	coming := intended && first < k && (w.pair.Intents[first].Open || release == w.pair.tip.Release)
	return (w.have[release.Short()] || coming) && !w.gone[release.Short()]
}

// chooseFork takes the base from which the fewest bytes have yet to travel, those that lead to it included.
func (w *planning) chooseFork(k int) (best fork, known bool) {
	intent, usual := w.pair.Intents[k], w.nearestTo(k)
	// Comparing releases takes time, which only an urgent deploy spends on a cluster that waits for nothing else.
	if usual.IsZero() || slices.Contains(w.bases, usual) && len(w.pair.path) == 0 && intent.Priority != message.Urgent {
		return fork{}, true
	}
	candidates := w.candidates(k)
	if len(candidates) == 0 || !w.gaps.compare(intent.Release, append(candidates, usual)) {
		return fork{}, len(candidates) == 0
	}
	gapFrom := func(base digest.Sum) depot.Work { return w.gaps.between(base, intent.Release) }
	// The intent's own Work may have been measured against any base. A small change to a program
	// renews most of its chunks, so if another base looks as near as the usual one, both get a closer look.
	usualBytes := min(intent.Work.Guess, gapFrom(usual).Guess)
	nearest := slices.MinFunc(candidates, func(a, b digest.Sum) int { return cmp.Compare(gapFrom(a).Changed, gapFrom(b).Changed) })
	if gapFrom(nearest).Changed <= gapFrom(usual).Changed {
		if one, other := w.gaps.guess(nearest, intent.Release), w.gaps.guess(usual, intent.Release); !one || !other {
			return fork{}, false
		}
		usualBytes = gapFrom(usual).Guess
	}
	way := w.wayTo(usual)
	usualCost := way.cost + unsentCost(usualBytes)
	least := usualCost
	shows := func(work depot.Work, passed int64) bool {
		passed = max(passed, usualBytes)
		return passed >= minMergeSaving && float64(work.Guess) < forkShare*float64(passed)
	}
	for _, base := range candidates {
		if work := gapFrom(base); shows(work, way.largestAfter(base)) {
			if cost := w.wayTo(base).cost + unsentCost(work.Guess); cost < least {
				best, least = fork{base, work, cost / usualCost}, cost
			}
		}
	}
	return best, true
}

// candidates lists the bases besides the usual one: the held releases, and then those on their way, newest first.
func (w *planning) candidates(k int) (candidates []digest.Sum) {
	add := func(base digest.Sum) {
		if base != w.nearestTo(k) && w.precedes(base, k) && !slices.Contains(candidates, base) {
			candidates = append(candidates, base)
		}
	}
	for _, base := range slices.Backward(w.bases) {
		add(base)
	}
	for _, earlier := range slices.Backward(w.pair.Intents[max(0, k-mostForkSteps):k]) {
		add(earlier.Release)
	}
	return slices.Clip(candidates)
}

// way is the patches that lead to a release: their cost, and each one's target and size.
type way struct {
	cost  float64
	steps []message.Patch
}

// wayTo lets the intents' guesses stand in for patches that are not built yet.
func (w *planning) wayTo(base digest.Sum) (found way) {
	if steps := w.cheapest(base.Short()); len(steps) > 0 || w.have[base.Short()] {
		for _, e := range steps {
			found.cost, found.steps = found.cost+w.cost(e), append(found.steps, e.Patch)
		}
		return found
	}
	for _, intent := range w.pair.Intents[:w.first[base.Short()]+1] {
		if !w.have[intent.Release.Short()] {
			found.cost, found.steps = found.cost+unsentCost(intent.Work.Guess), append(found.steps, message.Patch{Target: intent.Release.Short(), Size: intent.Work.Guess})
		}
	}
	return found
}

// largestAfter is the size of the largest step that a patch from a base would pass over.
func (w way) largestAfter(base digest.Sum) (largest int64) {
	for _, step := range slices.Backward(w.steps) {
		if step.Target == base.Short() {
			break
		}
		largest = max(largest, step.Size)
	}
	return largest
}

// forkTask is the patch from a fork to an intent's release. It is false if there is no fork, or its patch cannot serve.
func (w *planning) forkTask(k int, from fork) (task, bool) {
	if from.base.IsZero() {
		return task{}, false
	}
	t := w.taskFor(k, from.base)
	t.work = from.work
	e := w.answer(t.key())
	return t, !w.hopeless(t.key()) && (e == nil || w.usable(e))
}

// sure reports whether the cluster will have a task's base when its patch arrives,
// however far it has followed the shipped path unheard.
func (w *planning) sure(t task) bool {
	one, base := w.pair, t.order.Base
	switch {
	case one.shipped[w.answer(t.key())]:
		return true
	case !slices.Contains(w.bases, base):
		return w.stays(base.Short())
	case one.keeps(base) && !slices.Contains(one.Recalled, base):
		return true
	}
	onPath := slices.ContainsFunc(one.path, func(e *edge) bool { return e.From == base.Short() || e.Patch.Target == base.Short() })
	return (onPath || len(one.path) == 0) && w.stays(base.Short())
}

// venture ships an intent's patch from a fork that the cluster may have deleted, ahead of the sure way
// and as well as it. The cluster builds the release by whichever it can, and then asks for neither.
func (w *planning) venture(k int) {
	target := w.pair.Intents[k].Release.Short()
	if w.have[target] || w.gone[target] {
		return
	}
	from, _ := w.forkOf(w.first[target])
	t, ok := w.forkTask(w.first[target], from)
	if !ok || w.sure(t) || from.share > detourShare {
		return
	}
	e := w.answer(t.key())
	w.ventured[k] = true
	if e == nil {
		w.order(t, w.priority(k))
	} else if steps := w.cheapest(e.From); len(steps) > 0 || w.have[e.From] {
		w.extend(steps)
		w.ventures[len(w.path)], w.path = k, append(w.path, e)
	}
}

// keepTip goes on shipping an upgrade while the patch that may lead on from it is made. Without it, a fix that
// branches off earlier would be the whole path for that time, and the cluster would drop the upgrade's pieces.
// goal is the intent that the path has reached, or -1.
func (w *planning) keepTip(goal int) {
	one := w.pair
	if goal >= 0 {
		if release := one.Intents[goal].Release; one.forks[release] == nil && !slices.Contains(w.bases, release) {
			return // The path leads to a release that builds on the tip.
		}
	}
	if steps := w.cheapest(one.tip.Release.Short()); w.intended(one.tip.Release) && !slices.ContainsFunc(steps, func(e *edge) bool { return !one.shipped[e] }) {
		w.extend(steps)
	}
}
