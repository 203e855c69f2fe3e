package ledger

import (
	"slices"

	"lodestar/api"
)

// Waves is a generation's order of clusters, and how far it has come.
type Waves struct {
	// Clusters has each wave's, in order of name.
	Clusters [][]string `cbor:"1,keyasint"`
	// Open counts the waves that may begin.
	Open     int  `cbor:"2,keyasint"`
	Manual   bool `cbor:"3,keyasint,omitempty"`
	Tolerate int  `cbor:"4,keyasint,omitempty"`
	// Hearing is nil if only the ground opens them.
	Hearing *Hearing `cbor:"85,keyasint,omitzero"`
	// TakenBack names the clusters on which an operator has undone the generation.
	TakenBack []string `cbor:"86,keyasint,omitempty"`
}

// Of numbers a cluster's wave from 1. It is 0 for a generation without waves.
func (w *Waves) Of(cluster string) int {
	if w == nil {
		return 0
	}
	return 1 + slices.IndexFunc(w.Clusters, func(wave []string) bool { return among(wave, cluster) })
}

// draftWaves divides the targets. Those that no wave names come last.
func (f *Fleet) draftWaves(app string, input *api.Waves, clusters []string) (*Waves, *api.Error) {
	if input == nil {
		return nil, nil
	}
	waves := &Waves{Open: 1, Manual: input.Manual, Tolerate: input.Tolerate}
	rest := slices.Compact(slices.Sorted(slices.Values(slices.Concat(clusters, input.Standing))))
	for i, targets := range input.First {
		picked, refusal := f.SelectFor(app, targets)
		if refusal != nil {
			return nil, refusal
		}
		wave := slices.DeleteFunc(slices.Clone(picked), func(c string) bool { return !among(rest, c) })
		if len(wave) == 0 || (len(targets.Clusters) > 0 && len(wave) < len(picked)) {
			return nil, api.Errorf(api.Invalid, "wave %d must pick among the targets, and leave out those of earlier waves", i+1)
		}
		rest = slices.DeleteFunc(rest, func(c string) bool { return among(wave, c) })
		waves.Clusters = append(waves.Clusters, wave)
	}
	if len(rest) > 0 {
		waves.Clusters = append(waves.Clusters, rest)
	}
	if len(waves.Clusters) < 2 {
		return nil, api.Errorf(api.Invalid, "the first wave takes every target, so none is left to follow it")
	}
	return waves, nil
}

// Rollout is one generation of an app. SavedBatch stores it under its fields' names, as release 3.0 did.
type Rollout struct {
	App        string
	Generation uint64
}

// WaitingOn lists the rollouts that have a wave waiting for a cluster's report.
func (l *Ledger) WaitingOn(cluster string) (rollouts []Rollout) {
	for _, pair := range l.Touched(Change{Cluster: cluster}) {
		for _, step := range pair.Steps {
			if step.Settled() {
				continue
			}
			generation, _ := l.Generation(pair.App, step.Generation)
			if waves := generation.Waves; waves != nil && max(waves.Of(cluster), waves.Open) < len(waves.Clusters) {
				rollouts = append(rollouts, Rollout{pair.App, step.Generation})
			}
		}
	}
	return rollouts
}

// advance opens a generation's next wave if its reports allow.
func (u *update) advance(app string, number uint64) {
	generation, _ := u.Generation(app, number)
	waves := generation.Waves
	if first, ok := u.wavedHotfix(app, generation); ok {
		u.advance(app, first.Number)
	}
	if waves == nil || waves.Manual || waves.Open == len(waves.Clusters) {
		return
	}
	if u.tallyOf(app, generation).opensNext(waves) {
		u.openWave(app, generation)
		return
	}
	u.reconsider(app, generation)
}

// reconsider is for when what the later waves wait for has changed.
func (u *update) reconsider(app string, generation Generation) {
	u.regate(app, generation, false)
	u.note(Change{App: app})
}

func (u *update) openWave(app string, generation Generation) {
	for _, cluster := range generation.Waves.Clusters[generation.Waves.Open] {
		if u.withdrawnOn(cluster, app, generation.Number) == 0 {
			u.revise(u.Pair(cluster, app), generation.Number, func(step *Step) { step.Queued, step.Wave.Gate = false, nil })
		}
	}
	generation.Waves = new(*generation.Waves)
	generation.Waves.Open++
	putGeneration(u, app, generation)
	// The wave may have been retired whole, or have opened by itself and reported first.
	u.advance(app, generation.Number)
	generation, _ = u.Generation(app, generation.Number)
	u.regate(app, generation, true)
}
