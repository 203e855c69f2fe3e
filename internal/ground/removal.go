package ground

import (
	"math"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// foreseeRemoval adds to a removal's trial what it would do in Kubernetes.
func (g *Ground) foreseeRemoval(submission api.Submission, quoted api.Saved, done func(api.Saved, error)) {
	type source struct {
		release digest.Sum
		removed bool
	}
	targets := map[source][]*api.Removal{}
	for i := 0; submission.Action == api.Remove && i < len(quoted.Clusters); i++ {
		target := &quoted.Clusters[i]
		step, removed := g.lastInstalled(target.Name, submission.App)
		if origin, _ := g.ledger.Generation(submission.App, step.Origin); origin.Spec.Runtime == spec.Kubernetes {
			from := source{step.Release, removed}
			target.Removal = &api.Removal{Generation: step.Generation}
			targets[from] = append(targets[from], target.Removal)
		}
	}
	if len(targets) == 0 || g.config.Open == nil {
		done(quoted, nil)
		return
	}
	g.loop.Go(func() {
		for from, removals := range targets {
			var found api.Removal
			manifest, chunks, err := g.config.Open(from.release)
			if err == nil {
				found, err = inspect.Removal(filetree.Release(manifest, chunks), submission.Purge, from.removed)
			}
			if err != nil {
				found.Unread = api.Excerpt(err.Error())
			}
			for _, removal := range removals {
				found.Generation = removal.Generation
				*removal = found
			}
		}
	}, func() { done(quoted, nil) })
}

// lastInstalled is the last step that is known to have run on a cluster, or else its newest with a release.
// removed is set if a removal has followed it. It looks no further back than the last purge.
func (g *Ground) lastInstalled(cluster, app string) (installed ledger.Step, removed bool) {
	const mostRead = 1000
	read, passedRemoval := 0, false
	for generation := range g.ledger.History(app, math.MaxUint64) {
		step, _ := g.ledger.Step(cluster, app, generation.Number)
		ran := step.Origin != 0 && step.Outcome.State == message.Running
		if ran && !passedRemoval || step.Origin != 0 && installed.Origin == 0 {
			installed, removed = step, passedRemoval
		}
		passedRemoval = passedRemoval || step.Outcome.State == message.Removed
		if read++; ran || step.Purge && step.Outcome.State == message.Removed || read == mostRead {
			break
		}
	}
	return installed, removed
}
