package planner

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/message"
)

// maxOthers bounds the other apps' releases that a first install may draw on.
const maxOthers = 16

// planning is the work of planning one pair.
type planning struct {
	*Planner
	cluster *cluster
	pair    *pair
	// have holds the releases that a patch may start from: those that the
	// cluster will not delete, and those that the path so far leads to.
	have map[digest.Short]bool
	// held holds every release that the cluster has, of any app.
	held map[digest.Short]bool
	// bases are the reported releases in have, and damaged ones that can be mended.
	bases      []digest.Sum
	repairs    map[digest.Short]*edge
	path       []*edge
	progressOf map[*edge]custody.Progress
	bornAt     map[digest.Sum]int64
}

// plan works out a pair's jobs, and orders the patches that are missing.
func (p *Planner) plan(c *cluster, one *pair) {
	w := &planning{Planner: p, cluster: c, pair: one, have: map[digest.Short]bool{}, held: map[digest.Short]bool{}, repairs: map[digest.Short]*edge{}, progressOf: map[*edge]custody.Progress{}}
	one.building, one.weighed, w.bornAt = false, nil, map[digest.Sum]int64{}
	w.findBases()
	from := 0
	for k, intent := range one.Intents {
		if !intent.Needed {
			continue
		}
		// Until its patch is built, go on shipping what it supersedes.
		goal := k
		for goal >= from && !w.prepare(goal) {
			if goal--; goal >= from && !one.Intents[goal].Open {
				goal = -1
			}
		}
		for ; from <= goal; from++ {
			if from == goal || w.worthADetour(from, goal) {
				w.reach(from)
			}
		}
		if goal != k {
			break
		}
	}
	for _, damage := range one.Damaged {
		if short := damage.Release.Short(); w.repairs[short] != nil && !w.have[short] && slices.Contains(one.Keep, short) {
			w.extend([]*edge{w.repairs[short]})
		}
	}
	if jobs := w.jobs(); !reflect.DeepEqual(jobs, one.jobs) {
		one.jobs = jobs
		p.loop.Log().Debug("shipping", "node", one.Cluster, "app", one.App, "jobs", jobs)
	}
	one.path, one.passing = w.path, w.passingSteps()
}

// findBases applies the cluster's rule for deleting releases, so that a base
// is known to be there without asking.
func (w *planning) findBases() {
	one := w.pair
	for _, other := range w.cluster.pairs {
		for _, release := range other.Held {
			w.held[release.Short()] = true
		}
	}
	newest := w.newest(one.Held)
	kept := func(release digest.Sum) bool {
		return release == newest || slices.Contains(one.Keep, release.Short()) ||
			slices.ContainsFunc(one.Intents, func(i Intent) bool { return i.Release == release }) ||
			slices.ContainsFunc(one.path, func(e *edge) bool { return e.From == release.Short() || e.Patch.Target == release.Short() })
	}
	for _, release := range one.Held {
		if kept(release) {
			w.have[release.Short()], w.bases = true, append(w.bases, release)
		}
	}
	for _, damage := range one.Damaged {
		if len(damage.Chunks) == 0 || !kept(damage.Release) {
			continue
		}
		order := depot.Order{Target: damage.Release, Repair: damage.Chunks, Priority: message.Urgent}
		if e := w.byKey[keyOf(order)]; e != nil && !w.cluster.rejected[e.Patch.ID.Short()] {
			w.repairs[damage.Release.Short()], w.bases = e, append(w.bases, damage.Release)
		} else if e == nil && !w.hopeless(keyOf(order)) {
			w.order(order, time.Time{})
			w.bases = append(w.bases, damage.Release)
		}
	}
}

// born is when a release was first asked for. It is zero for one that came by
// other means, or so long ago that its patches are forgotten.
func (w *planning) born(release digest.Sum) int64 {
	first, known := w.bornAt[release]
	if known {
		return first
	}
	for _, e := range w.byTarget[release.Short()] {
		if !e.Repair && (first == 0 || e.Born < first) {
			first = e.Born
		}
	}
	if k := slices.IndexFunc(w.pair.Intents, func(i Intent) bool { return i.Release == release }); first == 0 && k >= 0 && !w.held[release.Short()] {
		first = w.pair.Intents[k].Saved.UnixMilli()
	}
	w.bornAt[release] = first
	return first
}

// newest picks the latest born of some releases, or of equals the last.
func (w *planning) newest(releases []digest.Sum) (best digest.Sum) {
	bestBorn := int64(-1 << 63)
	for _, release := range releases {
		if born := w.born(release); born >= bestBorn {
			best, bestBorn = release, born
		}
	}
	return best
}

// reach extends the path to one intent's release.
func (w *planning) reach(k int) {
	steps := w.cheapest(w.pair.Intents[k].Release.Short())
	if intent := w.pair.Intents[k]; len(steps) == 0 && !w.have[intent.Release.Short()] {
		w.prepareInstall(depot.Order{Target: intent.Release, Priority: w.priorityFrom(k), Plain: w.plain(intent.Release)}, intent.Saved)
	}
	w.merge(k, steps)
	w.extend(steps)
}

func (w *planning) extend(steps []*edge) {
	for _, e := range steps {
		w.have[e.Patch.Target], w.path = true, append(w.path, e)
	}
}

// prepare sees to it that there is a patch to an intent's release from the one
// before it. Such patches are the same for most clusters, so they share them.
func (w *planning) prepare(k int) (ready bool) {
	intents := w.pair.Intents
	target := intents[k].Release
	if w.have[target.Short()] || slices.Contains(w.bases, target) {
		return w.have[target.Short()] || w.repairs[target.Short()] != nil
	}
	candidates := append(make([]digest.Sum, 0, len(w.bases)+k), w.bases...)
	for first, earlier := range intents[:k] {
		if earlier.Release == target {
			return w.prepare(first)
		}
		if earlier.Open || w.have[earlier.Release.Short()] {
			candidates = append(candidates, earlier.Release)
		}
	}
	order := depot.Order{Target: target, Base: w.newest(candidates), Priority: w.priorityFrom(k), Plain: w.plain(target)}
	key := keyOf(order)
	e := w.byKey[key]
	if order.Base.IsZero() || w.hopeless(key) || e != nil && !w.usable(e) {
		return w.prepareInstall(order, intents[k].Saved)
	}
	if e == nil {
		w.order(order, intents[k].Saved)
	} else if e.From == 0 {
		return true
	}
	if from := slices.IndexFunc(intents[:k], func(i Intent) bool { return i.Release == order.Base }); from >= 0 {
		return w.prepare(from) && e != nil
	}
	return e != nil && (w.have[e.From] || w.repairs[e.From] != nil)
}

// prepareInstall is for a cluster that has nothing of the app to start from.
func (w *planning) prepareInstall(order depot.Order, saved time.Time) (ready bool) {
	for _, e := range w.byTarget[order.Target.Short()] {
		if e.From == 0 && !e.Repair && w.usable(e) {
			return true
		}
	}
	order.Base = digest.Sum{}
	for _, app := range slices.Sorted(maps.Keys(w.cluster.pairs)) {
		// Only an app at rest is sure to keep its release.
		if other := w.cluster.pairs[app]; other != w.pair && len(other.Intents) > 0 && len(order.Others) < maxOthers {
			if release := other.Intents[len(other.Intents)-1].Release; w.held[release.Short()] {
				order.Others = append(order.Others, release)
			}
		}
	}
	if w.hopeless(keyOf(order)) || w.byKey[keyOf(order)] != nil {
		order.Others = nil
	}
	if w.pair.building = true; !w.installing(order.Target) && w.byKey[keyOf(order)] == nil {
		w.order(order, saved)
	}
	return false
}

func (w *planning) order(order depot.Order, born time.Time) {
	w.pair.building = true
	w.start(w.pair, order, born, false)
}

// priorityFrom is the best priority that may come to wait for an intent's release.
func (w *planning) priorityFrom(k int) message.Priority {
	best := w.pair.Intents[k].Priority
	for _, intent := range w.pair.Intents {
		if intent.Open {
			best = min(best, intent.Priority)
		}
	}
	return best
}

// usable reports whether a patch can apply on the cluster, given its From.
func (w *planning) usable(e *edge) bool {
	return !w.cluster.rejected[e.Patch.ID.Short()] && (e.Repair && w.repairs[e.Patch.Target] == e || !e.Repair && (e.Plain || !w.pair.Plain)) &&
		!slices.ContainsFunc(e.Patch.Bases, func(base digest.Short) bool { return base != e.From && !w.held[base] })
}

// plain reports whether a release must go to the cluster as whole chunks.
func (w *planning) plain(target digest.Sum) bool {
	return w.pair.Plain || slices.ContainsFunc(w.byTarget[target.Short()], func(e *edge) bool { return w.cluster.rejected[e.Patch.ID.Short()] })
}
