package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// A hotfix op has two intents on a cluster, and one pair, which is urgent and ends once either has settled. The cluster
// chooses what the first runs, so its version is taken from the record, and checkHotfixes judges the choice.
// The first never ends an earlier deploy's pair, since it does not bring that deploy's code.

// A version's settings on the files of another count as a version of their own, numbered by onFiles.
// unchosen is that of a hotfix which has left no trace.
const (
	filesStep = 1_000_000
	unchosen  = -2
)

func onFiles(e record.Event) int {
	if e.On == nil {
		return e.Version
	}
	return e.Version + (*e.On+1)*filesStep
}

// addHotfix puts a hotfix's first intent before its second, where the ground has saved one.
func (h *history) addHotfix(second *intent, events []record.Event) {
	urgent := *second.op
	urgent.Priority, urgent.Required = message.Urgent, false
	second.counted = &urgent
	saved := slices.IndexFunc(events, func(e record.Event) bool {
		return e.Kind == record.Hotfix && e.Line == urgent.Line && e.Cluster == h.cluster
	})
	if saved < 0 {
		return
	}
	first := *second
	first.op, first.generation, first.version, first.second, second.counted = &urgent, events[saved].Generation, unchosen, second, nil
	if first.generation+1 != second.generation {
		h.broke(Saved, events[saved].T, "op %d got generations %d and %d", urgent.Line, first.generation, second.generation)
	}
	for _, e := range events {
		ours := e.Cluster == h.cluster && e.App == h.app && e.Generation == first.generation
		if ours && (urgent.Kind == scenario.Rollback || e.Version%filesStep == urgent.Version) {
			first.version = e.Version
			if e.Kind == record.Chosen {
				break
			}
		}
	}
	h.intents = append(h.intents, &first)
}

// hotfixEvents numbers each version by onFiles, and returns the events that addHotfix reads.
func hotfixEvents(events []record.Event) (some []record.Event) {
	firsts := map[uint64]bool{}
	for _, e := range events {
		firsts[e.Generation] = firsts[e.Generation] || e.Kind == record.Hotfix
	}
	for i, e := range events {
		events[i].Version = onFiles(e)
		if firsts[e.Generation] && (e.Kind == record.Hotfix || e.Kind == record.Chosen || e.Kind == record.Start) {
			some = append(some, events[i])
		}
	}
	return some
}

// checkHotfixes checks that a deploy's hotfix never brought older code than what had settled before it,
// and that a rollback's never took the version that was being undone. deploys are the app's.
func (h *history) checkHotfixes(deploys []*scenario.Op) {
	code := func(version int) int {
		if version >= filesStep {
			return version/filesStep - 1
		}
		for version > 0 && deploys[version-1].Change*float64(h.spec.Size) < 0.5 {
			version = deploys[version-1].Parent()
		}
		return version
	}
	for i, in := range h.intents {
		if in.second == nil || in.version == unchosen || i == 0 {
			continue
		}
		if in.op.Kind == scenario.Rollback {
			if undone := h.intents[i-1]; undone.op.Kind == scenario.Deploy && !undone.op.Abandon && in.version%filesStep == undone.version {
				h.broke(Whole, in.began, "the hotfix of generation %d returned to version %d, which it was to undo", in.generation, undone.version)
			}
			continue
		}
		// Any since the last that had surely settled may have been running.
		oldest, prior, since := 0, 0, 0.0
		for at, earlier := range h.intents[:i] {
			sure := earlier.outcome == record.Running && earlier.full < in.began && !earlier.droppedBy(h.intents[at+1:i])
			if earlier.version >= 0 && (sure || at > 0 && code(earlier.version) < oldest) {
				if sure {
					prior, since = oldest, earlier.op.At.Seconds()
				}
				oldest = code(earlier.version)
			} else if earlier.op.Kind == scenario.Rollback && earlier.version == unchosen { // it may have given way before it started anything
				oldest = min(oldest, prior)
			}
		}
		if code(in.version) < oldest && !h.site.mayHaveReformed(since, in.began) {
			h.broke(Ordered, in.began, "the hotfix of generation %d took the app back from the code of version %d to that of %d", in.generation, oldest, code(in.version))
		}
	}
}

// soonestProof is less than the seconds that any instance must run before its release is the last good one.
const soonestProof = 1

// droppedBy reports whether a broken deploy among the later intents displaced the intent before it could be proven.
// That one's revert goes to the release before both.
func (in *intent) droppedBy(later []*intent) bool {
	return slices.ContainsFunc(later, func(next *intent) bool { return next.op.Broken && next.began < in.full+soonestProof })
}
