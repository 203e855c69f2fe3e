package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// rollbackVersion is the one from before the latest deploy. It is an older one only if the ground's
// answer named that, and all that came between waited under the crew's hold and never began.
func (c *checker) rollbackVersion(h *history, op *scenario.Op, generation uint64, events []record.Event) int {
	usual := h.versionBeforeLatest()
	answer := slices.IndexFunc(events, func(e record.Event) bool {
		return e.Kind == record.Returned && e.Line == op.Line && e.Cluster == h.cluster
	})
	if answer >= 0 && events[answer].Generation == 0 {
		return versionThatRan(h, op, generation, events)
	}
	if answer < 0 || !c.known(h, events[answer].Generation) {
		return usual
	}
	named := 0 // the preinstalled version has no intent
	if at := slices.IndexFunc(h.intents, func(in *intent) bool { return in.generation == events[answer].Generation }); at >= 0 {
		named = h.intents[at].version
	}
	for _, in := range slices.Backward(h.beforeLatest()) {
		if in.version == named {
			return named
		} else if !heldThroughout(h, in, op, events) {
			return usual
		}
	}
	if h.preinstalled && named == 0 {
		return named
	}
	return usual
}

// hasNoWayBack reports whether an op is a rollback of the first release that one of its clusters has begun, since
// all before it, back to a removal, waited under the crew's hold. The ground is right to refuse that.
func (c *checker) hasNoWayBack(op *scenario.Op, events []record.Event) bool {
	return op.Kind == scenario.Rollback && slices.ContainsFunc(op.Clusters, func(cluster string) bool {
		h := c.history(placement{cluster, op.App})
		for _, in := range slices.Backward(h.beforeLatest()) {
			if in.version == nothing {
				return true
			} else if !heldThroughout(h, in, op, events) {
				return false
			}
		}
		return !h.preinstalled
	})
}

// heldThroughout reports whether an intent never began, and met a hold that the crew had placed before a rollback.
func heldThroughout(h *history, in *intent, rollback *scenario.Op, events []record.Event) bool {
	held := slices.ContainsFunc(h.site.holds, func(hold stretch) bool { return hold.from <= rollback.At.Seconds() && hold.to >= in.floor })
	return held && !leftTrace(h, in, events)
}

func leftTrace(h *history, in *intent, events []record.Event) bool {
	return slices.ContainsFunc(events, func(e record.Event) bool {
		return (e.Kind == record.Hook || e.Kind == record.Start) && e.Cluster == h.cluster && e.App == h.app && e.Generation == in.generation
	})
}

// versionThatRan is that of a rollback whose release the cluster chose: the newest from before the latest deploy that began, and
// that no skipped rollback undid. A generation can begin and leave no trace, so it also counts if the rollback started it.
func versionThatRan(h *history, op *scenario.Op, rollback uint64, events []record.Event) int {
	undone := false
	wasHeld := slices.ContainsFunc(h.site.holds, func(hold stretch) bool { return hold.from <= op.At.Seconds() })
	mayWait := func(in *intent) bool { return in.op.Staged != 0 || len(in.op.Waves) > 0 }
	if !wasHeld && !slices.ContainsFunc(h.beforeLatest(), mayWait) { // the ground had no reason not to choose
		return h.versionBeforeLatest()
	}
	for _, in := range slices.Backward(h.beforeLatest()) {
		started := slices.ContainsFunc(events, func(e record.Event) bool {
			return e.Kind == record.Start && e.Cluster == h.cluster && e.App == h.app && e.Generation == rollback && e.Version == in.version
		})
		if !undone && (started || leftTrace(h, in, events)) {
			return in.version
		}
		undone = in.op.Kind == scenario.Rollback
	}
	if h.preinstalled {
		return 0
	}
	return h.versionBeforeLatest()
}
