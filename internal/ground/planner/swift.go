package planner

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

// Earlier versions were patched for the fewest bytes, and an urgent release may wait far longer for their decoding than for their
// bytes. Where the links have room, a swift patch over the same steps then goes ahead of them. They are shipped all the same, so
// it costs no window if it does not get there. The cluster builds by whichever it can. See journal/decoding-before-urgent-work.md.

const (
	// swiftSuffix ends the key of such a patch.
	swiftSuffix = "~"
	// It must save leastSwiftGain, and bring the wait down to swiftShare.
	leastSwiftGain, swiftShare = time.Minute, 0.75
	// swiftReview is how soon one is recalled that a new plan leaves no room for.
	swiftReview = time.Minute
)

// isSwift keeps an edge off every path. It is several times as large as need be, and was weighed only for the links of those that ordered it.
func (e *edge) isSwift() bool { return strings.HasSuffix(e.Key, swiftSuffix) }

// swiftPatches has each by the step of the path that it goes before.
func swiftPatches(w *planning) map[int]*edge {
	ends, last := legEnds(w)
	if last < 0 || len(w.ventures) > 0 || w.pair.Batched || message.Public(w.pair.App) {
		return nil
	}
	swift := map[int]*edge{}
	for from, to := 0, 0; to <= last; to++ {
		if to > 0 && w.path[to].From != w.path[to-1].Patch.Target {
			from = to
		}
		if !ends[to] {
			continue
		}
		if at, e := swiftOver(w, w.path[from:to+1]); e != nil {
			swift[from+at], w.pair.weighed = e, append(w.pair.weighed, e)
			w.reviewIn(swiftReview)
		}
		from = to + 1
	}
	return swift
}

// legEnds marks the steps that no patch may pass over. last is the latest that an urgent intent waits for, or -1.
func legEnds(w *planning) (ends map[int]bool, last int) {
	if w.pair.rank() != int(message.Urgent) || len(w.path) == 0 {
		return nil, -1
	}
	ends, last = map[int]bool{}, -1
	reached := false // until an intent's patch is made, it is not known where its leg will end
	for k, step := range slices.Backward(w.servedAt()) {
		intent := w.pair.Intents[k]
		own := w.have[intent.Release.Short()]
		reached = reached || own
		urgent := intent.Open && intent.Priority == message.Urgent && (own || reached && !intent.Hotfix)
		ends[step] = ends[step] || urgent || intent.Needed
		if urgent {
			last = max(last, step)
		}
	}
	return ends, last
}

// swiftOver is the patch to ship before one of some steps, and so far as their end. It orders one that is worth making.
func swiftOver(w *planning, steps []*edge) (at int, _ *edge) {
	target := steps[len(steps)-1].Patch.Target
	for _, e := range w.byTarget[target] {
		at := slices.IndexFunc(steps, func(step *edge) bool { return step.From == e.From })
		if e.isSwift() && at >= 0 && w.usable(e) && w.pair.shipsAsUrgent(e) && stillFits(w, e, steps[at:]) {
			return at, e
		}
	}
	at = slices.IndexFunc(steps, func(e *edge) bool { return e.From != 0 && w.progress(e).Lacking > 0 })
	k, intended := w.first[target]
	if at < 0 || !intended || w.gone[target] || w.gone[steps[at].From] || w.release(steps[at].From).IsZero() {
		return 0, nil
	}
	steps = steps[at:]
	t := w.taskFor(k, w.release(steps[0].From))
	t.merged, t.swift, t.order.Effort, t.born = true, true, depot.Rough, time.UnixMilli(w.born(t.order.Target))
	t.work.Guess = min(max(t.work.Guess, sizeOf(steps)), w.pair.Intents[k].Size)
	t.work.Changed = max(t.work.Changed, t.work.Guess)
	e := w.byKey[t.key()]
	switch {
	case e == nil && (!w.leading || w.hopeless(t.key())), t.order.Plain:
	case e != nil && (e.From != steps[0].From || !w.usable(e) || e.Patch.ID == steps[0].Patch.ID):
	case !runsSooner(w, t, e, steps):
	case e == nil:
		w.want(w.pair, t, message.Urgent)
	default:
		return at, e
	}
	return 0, nil
}

// stillFits reports whether each window on the way to the cluster is long enough for what it lacks of a swift patch, and of the steps behind that.
func stillFits(w *planning, swift *edge, steps []*edge) bool {
	route := w.node.Route(w.pair.Cluster, w.node.Now())
	bytes := w.progress(swift).Lacking
	for _, e := range steps {
		bytes += w.progress(e).Lacking
	}
	for _, hop := range route {
		if window, _ := w.node.Plan().Next(hop.From, hop.To, hop.Leaves); bytes > window.Volume(window.Start) {
			return false
		}
	}
	return len(route) > 0
}

// runsSooner reports whether a swift patch is worth its bytes. It is nil until it is built.
func runsSooner(w *planning, t task, built *edge, steps []*edge) bool {
	var decoding time.Duration
	var passed []message.Patch
	for _, e := range steps {
		decoding, passed = decoding+decodingOf(w, e, t.work), append(passed, e.Patch.Carried()...)
	}
	swift := w.depot.Estimate(t.order, t.work)
	if built != nil {
		swift.Bytes = built.Patch.Size
	}
	if decoding < swift.Apply+leastSwiftGain {
		return false
	}
	if !w.pair.shipsAsUrgent(steps[len(steps)-1]) {
		w.reviewIn(time.Second) // A quote knows only what has been shipped.
		return false
	}
	way, ok := custody.Overtake(w.node, custody.Guess{Cluster: w.pair.Cluster, Bytes: swift.Bytes}, passed)
	if !ok {
		return false
	}
	// Most of a patch's time on the link is spent on decoding it too.
	wait := func(bytes int64, decoding time.Duration) time.Duration {
		crossing := time.Duration(float64(bytes) / float64(way.Rate) * float64(time.Second))
		return max(crossing, decoding) + min(crossing, decoding)/4
	}
	slow, quick := wait(sizeOf(steps), decoding), wait(swift.Bytes, swift.Apply)
	return way.After < slow && quick < min(slow-leastSwiftGain, time.Duration(swiftShare*float64(slow)))
}

// decodingOf is about how long the cluster takes over a step, or zero if that was made in a hurry. whole stands in for an unknown change.
func decodingOf(w *planning, e *edge, whole depot.Work) time.Duration {
	if e.Hurried || e.Plain {
		return 0
	}
	order, work := depot.Order{Target: w.release(e.Patch.Target), Base: w.release(e.From), Format: w.pair.Format}, whole
	if k, intended := w.first[e.Patch.Target]; intended && !order.Base.IsZero() {
		work = w.taskFor(k, order.Base).work
	} else {
		// An estimate asks only what kind of release it is, and whether there is a base.
		order.Target = w.pair.Intents[len(w.pair.Intents)-1].Release
		order.Base = order.Target
	}
	work.Guess, work.Changed = e.Patch.Size, max(work.Changed, e.Patch.Size)
	estimate := w.depot.Estimate(order, work)
	// A changed program is one unit, however large, so no other machine can help with it.
	if len(e.Largest) > 0 && e.Largest[0].Bytes > e.Patch.Size/2 {
		return estimate.Apply
	}
	// A site that has yet to say may have all the cores that the patch can use.
	return estimate.ApplyOn(cmp.Or(w.builds.DecodeCores(w.pair.Cluster), int(estimate.Width)))
}

// shipsAsUrgent goes by the pair's last plan.
func (one *pair) shipsAsUrgent(e *edge) bool {
	return slices.ContainsFunc(one.jobs, func(job message.Job) bool {
		return job.Priority == message.Urgent && slices.ContainsFunc(job.Patches, func(part message.Patch) bool { return part.ID == e.Patch.ID })
	})
}
