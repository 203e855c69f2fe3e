package planner

import (
	"slices"

	"lodestar/internal/content/digest"
)

// A cluster builds every release on its path, so the path may only pass through those that were
// deployed there. Any other, such as a canary's, may be too large for the cluster's quota or disk,
// and may have files that the cluster must not be able to read.

// history is the releases of a pair's generations up to through, as far as they have been asked for.
type history struct {
	releases map[digest.Short]bool
	through  uint64
}

// mayPass reports whether a path may start from a release, or lead through it.
func (w *planning) mayPass(release digest.Short) bool {
	if _, intended := w.first[release]; intended || release == 0 || w.have[release] || w.gone[release] {
		return true
	}
	if slices.ContainsFunc(w.bases, func(base digest.Sum) bool { return base.Short() == release }) {
		return true
	}
	// Demand leaves out superseded intents, whose patches may be on their way already.
	past := &w.pair.history
	if !w.historyRead {
		w.historyRead = true
		if past.releases == nil {
			past.releases = map[digest.Short]bool{}
		}
		for generation, deployed := range w.deployed(w.pair.Cluster, w.pair.App, past.through) {
			past.releases[deployed.Short()], past.through = true, max(past.through, generation)
		}
	}
	return past.releases[release]
}
