package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// Waves is a generation's order of clusters, and how far it has come.
type Waves struct {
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
	return 1 + slices.IndexFunc(w.Clusters, func(wave []string) bool { return slices.Contains(wave, cluster) })
}

// draftWaves divides the targets. Those that no wave names come last.
func (l *Ledger) draftWaves(app string, input *api.Waves, clusters []string) (*Waves, *api.Error) {
	if input == nil {
		return nil, nil
	}
	waves := &Waves{Open: 1, Manual: input.Manual, Tolerate: input.Tolerate}
	rest := slices.Clone(clusters)
	for i, targets := range input.First {
		picked, refusal := l.fleet.SelectFor(app, targets)
		if refusal != nil {
			return nil, refusal
		}
		wave := slices.DeleteFunc(slices.Clone(picked), func(c string) bool { return !slices.Contains(rest, c) })
		if len(wave) == 0 || (len(targets.Clusters) > 0 && len(wave) < len(picked)) {
			return nil, api.Errorf(api.Invalid, "wave %d must pick among the targets, and leave out those of earlier waves", i+1)
		}
		rest = slices.DeleteFunc(rest, func(c string) bool { return slices.Contains(wave, c) })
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

// Progress is what the open waves of a generation have reported.
type Progress struct {
	// Failed and Silent name clusters. Silent ones have not reported success.
	Failed, Silent []string
	// Skipped are the silent ones that never will, having passed the generation.
	Skipped []string
	// Ailing are those where it succeeded, and was last seen down, crashing or failing its runs.
	Ailing []string
	// Unproven are the silent ones where it is installed, and has yet to be seen working.
	Unproven []string
	// TakenBack are those on which an operator has undone it.
	TakenBack []string
	// Retired are those that left the fleet before they reported, and hold up nothing.
	Retired []string
	// Proven is set once a cluster of the latest open wave has succeeded.
	Proven bool
}

// halts reports whether a cluster has said something that no tolerance of silence may pass over.
func (p Progress) halts() bool { return len(p.Failed)+len(p.Ailing)+len(p.TakenBack) > 0 }

// Progress reads the outcomes of a generation that has waves.
func (l *Ledger) Progress(app string, generation Generation) Progress {
	var p Progress
	for _, wave := range generation.Waves.Clusters[:generation.Waves.Open] {
		provenBefore, heard := p.Proven, false
		p.Proven = false
		for _, cluster := range wave {
			step, _ := l.Step(cluster, app, generation.Number)
			if slices.Contains(generation.Waves.TakenBack, cluster) {
				p.TakenBack = append(p.TakenBack, cluster)
			}
			pair := l.Pair(cluster, app)
			if gone := pair == nil || !pair.awaits(step.Generation); gone && !step.Settled() && step.Doubt == 0 {
				p.Retired = append(p.Retired, cluster)
				continue
			}
			if step.Queued && !step.Settled() && l.WithdrawnBy(pair, step) != 0 {
				step.Outcome.State = message.Superseded
			}
			replaced := pair == nil || pair.Reported().Generation > step.Generation
			switch heard = true; {
			case step.Outcome.State == message.Failed, step.Doubt == reverting:
				p.Failed = append(p.Failed, cluster)
			case step.Doubt == ailing:
				p.Ailing = append(p.Ailing, cluster)
			case step.Outcome.State == message.Superseded, step.Doubt == unproven && replaced:
				p.Silent, p.Skipped = append(p.Silent, cluster), append(p.Skipped, cluster)
			case step.Doubt == unproven:
				p.Silent, p.Unproven = append(p.Silent, cluster), append(p.Unproven, cluster)
			case step.Settled():
				p.Proven = true
			default:
				p.Silent = append(p.Silent, cluster)
			}
		}
		// A wave that was retired whole proves nothing, and needs no proof of its own.
		p.Proven = p.Proven || !heard && provenBefore
	}
	return p
}

// Rollout is one generation of an app.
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
	generation, _ := get[Generation](u.tx, generationKey(app, number))
	waves := generation.Waves
	if waves == nil || waves.Manual || waves.Open == len(waves.Clusters) {
		return
	}
	so := u.Progress(app, generation)
	if so.Proven && !so.halts() && len(so.Silent) <= waves.Tolerate {
		u.openWave(app, generation)
		return
	}
	u.reconsider(app, generation)
}

// reconsider is for when what the later waves wait for has changed.
func (u *update) reconsider(app string, generation Generation) {
	u.regate(app, generation, false)
	for _, cluster := range slices.Concat(generation.Waves.Clusters[generation.Waves.Open:]...) {
		u.note(Change{cluster, app})
	}
}

func (u *update) openWave(app string, generation Generation) {
	for _, cluster := range generation.Waves.Clusters[generation.Waves.Open] {
		if u.withdrawnOn(cluster, app, generation.Number) == 0 {
			u.revise(u.Pair(cluster, app), generation.Number, func(step *Step) { step.Queued, step.Wave.Gate = false, nil })
		}
	}
	generation.Waves.Open++
	u.put(generationKey(app, generation.Number), generation)
	// The wave may have been retired whole, or have opened by itself and reported first.
	u.advance(app, generation.Number)
	generation, _ = get[Generation](u.tx, generationKey(app, generation.Number))
	u.regate(app, generation, true)
}
