package status

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// Outline is Saved with nothing that has to be worked out: an api.Saved that is Brief.
func Outline(v View, app string, number uint64) api.Saved {
	generation, _ := v.Ledger.Generation(app, number)
	saved := api.Saved{App: app, Generation: number, Brief: true, Clusters: []api.Target{}, Warnings: v.SpecWarnings(generation.Spec)}
	if first, _ := v.Ledger.Generation(app, number-1); first.Hotfix {
		saved.Hotfix = new(Outline(v, app, first.Number))
	}
	for _, cluster := range generation.Clusters {
		if v.sees(app, cluster) {
			saved.Clusters = append(saved.Clusters, outlineOf(cluster, stepOf(v.Ledger, cluster, app, number), generation))
		}
	}
	return withRelease(saved)
}

// stepOf reads no disk for one that has just been saved.
func stepOf(l *ledger.Ledger, cluster, app string, number uint64) ledger.Step {
	if pair := l.Pair(cluster, app); pair != nil && pair.Newest().Generation == number {
		return pair.Newest()
	}
	step, _ := l.Step(cluster, app, number)
	return step
}

// OutlineTrial is the same for Rehearse, of one submission.
func OutlineTrial(v View, submit ledger.Submit) (saved api.Saved, refusal *api.Error) {
	refusal = v.Ledger.Rehearse(v.caller, []ledger.Submit{submit}, v.now.Unix(), func(_ *ledger.Ledger, app string, draft ledger.Draft) {
		next := api.Saved{App: app, Generation: draft.Generation.Number, Brief: true, Follows: new(v.Ledger.Latest(app)), Warnings: v.SpecWarnings(draft.Generation.Spec)}
		if saved.Generation != 0 {
			next.Hotfix = new(saved)
		}
		for _, pair := range draft.Pairs {
			next.Clusters = append(next.Clusters, outlineOf(pair.Cluster, pair.Newest(), draft.Generation))
		}
		saved = withRelease(next)
	})
	return saved, refusal
}

func outlineOf(cluster string, step ledger.Step, generation ledger.Generation) api.Target {
	step = step.Certain()
	return api.Target{Name: cluster, Release: releaseName(step.Release), Version: step.Version, Wave: generation.Waves.Of(cluster)}
}

// Foresee is Saved for a caller who names the generation, and so may name one that it cannot see.
func Foresee(v View, app string, number uint64) (api.Saved, error) {
	if err := v.checkApp(app); err != nil {
		return api.Saved{}, err
	}
	if _, kept := v.Ledger.Generation(app, number); kept {
		if saved := v.Saved(app, number); len(saved.Clusters) > 0 {
			return saved, nil
		}
	}
	return api.Saved{}, api.Errorf(api.NotFound, "%s has no generation %d", app, number)
}
