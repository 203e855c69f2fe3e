package ground

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// installation is a release that may have objects in Kubernetes.
type installation struct {
	release digest.Sum
	// onlyData is set if a removal or a revert has deleted the rest.
	onlyData bool
	// unsure is set if it may not have been applied whole, or may have been pruned.
	unsure bool
}

// foreseeRemoval adds to a removal's trial what it would do in Kubernetes.
func (g *Ground) foreseeRemoval(submission api.Submission, quoted api.Saved, done func(api.Saved, error)) {
	targets := map[*api.Removal][]installation{}
	for i := 0; submission.Action == api.Remove && i < len(quoted.Clusters); i++ {
		target := &quoted.Clusters[i]
		if generation, installed := g.installations(target.Name, submission.App); len(installed) > 0 {
			target.Removal = &api.Removal{Generation: generation}
			_, target.Removal.Unpruned, _ = strings.Cut(g.ledger.Pair(target.Name, submission.App).Reported().Note, message.UnprunedNote)
			targets[target.Removal] = installed
		}
	}
	if len(targets) == 0 || g.config.Open == nil {
		done(quoted, nil)
		return
	}
	g.loop.Go(func() {
		read := map[installation]api.Removal{}
		for removal, installed := range targets {
			var parts []api.Removal
			for _, from := range installed {
				if _, ok := read[from]; !ok {
					read[from] = g.readRemoval(from, submission.Purge)
				}
				parts = append(parts, read[from])
			}
			parts[0].Generation, parts[0].Unpruned = removal.Generation, removal.Unpruned
			*removal = joinRemovals(parts)
		}
	}, func() { done(quoted, nil) })
}

func (g *Ground) readRemoval(from installation, purge bool) (found api.Removal) {
	manifest, chunks, err := g.config.Open(from.release)
	if err == nil {
		found, err = inspect.Removal(filetree.Release(manifest, chunks), purge, from.onlyData)
	}
	if err != nil {
		found.Unread = api.Excerpt(fmt.Sprintf("the objects of release %s: %v", from.release.Short(), err))
	}
	if from.unsure {
		found.Unsure = found.Deletes
	}
	return found
}

// joinRemovals has the hooks of the first part, and the objects of all. One is said to be kept only if no part deletes it.
func joinRemovals(parts []api.Removal) api.Removal {
	joined, listed := parts[0], map[string]bool{}
	if joined.Unread != "" {
		return joined
	}
	gather := func(of func(api.Removal) []string) (names []string) {
		for _, part := range parts {
			names = append(names, slices.DeleteFunc(slices.Clone(of(part)), func(name string) bool { return listed[name] })...)
			for _, name := range of(part) {
				listed[name] = true
			}
		}
		return names
	}
	joined.Deletes = gather(func(part api.Removal) []string { return part.Deletes })
	joined.Keeps = gather(func(part api.Removal) []string { return part.Keeps })
	sure := map[string]bool{}
	for _, part := range parts {
		joined.Unread = cmp.Or(joined.Unread, part.Unread)
		for _, name := range part.Deletes {
			sure[name] = sure[name] || !slices.Contains(part.Unsure, name)
		}
	}
	joined.Unsure = slices.DeleteFunc(slices.Clone(joined.Deletes), func(name string) bool { return sure[name] })
	return joined
}

// installations lists the last release that is known to have run on a cluster, each later one that may have begun,
// and those before it whose objects a probation or a group may have kept.
// The first is that of generation: the one that ran, or else the newest. It looks no further back than the last purge.
func (g *Ground) installations(cluster, app string) (generation uint64, installed []installation) {
	const mostRead = 1000
	read, removed, replaced := 0, false, false
	for step, found := g.ledger.StepBefore(cluster, app, math.MaxUint64); found; step, found = g.ledger.StepBefore(cluster, app, step.Generation) {
		ran := step.Origin != 0 && step.Outcome.State == message.Running
		if origin, _ := g.ledger.Generation(app, step.Origin); origin.Spec.Runtime == spec.Kubernetes && (ran || !step.Queued) {
			reverted := step.Outcome.State == message.Failed && origin.Spec.Rollout.OnFailure != spec.Hold
			isLast := ran && !replaced
			if from := (installation{step.Release, removed || reverted, !isLast}); len(installed) == 0 || isLast && !removed {
				generation, installed = step.Generation, slices.Insert(installed, 0, from)
			} else {
				installed = append(installed, from)
			}
		}
		removed = removed || step.Outcome.State == message.Removed
		mayKeepEarlier := !removed && (step.Outcome.OnProbation || len(step.Ties.Group) > 0 && !replaced)
		replaced = replaced || ran
		read++
		if ran && !mayKeepEarlier || step.Purge && step.Outcome.State == message.Removed || read == mostRead {
			break
		}
	}
	return generation, installed
}
