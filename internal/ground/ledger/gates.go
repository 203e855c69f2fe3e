package ledger

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// A gate lets a cluster open its own wave, on the word of the earlier waves'
// clusters. The ground opens the wave too, when their reports reach it.

// mostInGate bounds the clusters whose word one cluster waits for.
const mostInGate = 16

// Hearing is what the proposer found out for a generation's gates.
type Hearing struct {
	Ticket message.Ticket `cbor:"1,keyasint"`
	// Hears lists, for some clusters, those of earlier waves that reach them without the ground.
	Hears map[string][]string `cbor:"2,keyasint"`
}

// Hearing is nil if no cluster of a submission could open its own wave.
func (f *Fleet) Hearing(submit Submit, clusters []string, reaches func(from, to contact.Node) bool) *Hearing {
	app := submit.Submission.App
	waves, refusal := f.draftWaves(app, submit.Submission.Waves, clusters)
	if refusal != nil || waves == nil || waves.Manual || len(submit.Submission.Waves.Standing) > 0 || message.Public(app) {
		return nil
	}
	hears := map[string][]string{}
	var earlier []string
	for _, wave := range waves.Clusters {
		for _, follower := range wave {
			var heard []string
			for _, canary := range earlier {
				if len(heard) > mostInGate {
					break
				} else if reaches(f.Node(canary), f.Node(follower)) {
					heard = append(heard, canary)
				}
			}
			if len(heard) > 0 && len(heard) <= mostInGate {
				hears[follower] = heard
			}
		}
		earlier = append(earlier, wave...)
	}
	if len(hears) == 0 {
		return nil
	}
	return &Hearing{Hears: hears}
}

// firstWaves gives the clusters' parts in a generation that is being saved. One that has none is left out.
func (l *Ledger) firstWaves(waves *Waves) map[string]message.Wave {
	if waves == nil || waves.Hearing == nil {
		return nil
	}
	parts := map[string]message.Wave{}
	for follower, heard := range waves.Hearing.Hears {
		for _, canary := range slices.Compact(slices.Sorted(slices.Values(heard))) {
			parts[canary] = message.Wave{Ticket: waves.Hearing.Ticket, Tell: append(parts[canary].Tell, l.fleet.Node(follower))}
		}
	}
	var earlier []string
	for _, wave := range waves.Clusters {
		for _, cluster := range wave {
			part := parts[cluster]
			slices.Sort(part.Tell)
			if waves.follows(cluster) {
				part.Ticket, part.Gate = waves.Hearing.Ticket, l.gate(waves, cluster, earlier)
				parts[cluster] = part
			}
		}
		earlier = append(earlier, wave...)
	}
	return parts
}

// follows reports whether a cluster may open its own wave.
func (w *Waves) follows(cluster string) bool {
	return w != nil && w.Hearing != nil && len(w.Hearing.Hears[cluster]) > 0
}

// gate is nil unless a cluster hears every one that has yet to succeed.
func (l *Ledger) gate(waves *Waves, cluster string, unproven []string) (gate []contact.Node) {
	for _, canary := range unproven {
		if !slices.Contains(waves.Hearing.Hears[cluster], canary) {
			return nil
		}
		gate = append(gate, l.fleet.Node(canary))
	}
	return gate
}

// regate works out the gates of a generation again. One that has only grown shorter
// is sent again if shorten is set, since the longer one most often opens as soon.
func (u *update) regate(app string, generation Generation, shorten bool) {
	waves := generation.Waves
	if waves == nil || waves.Hearing == nil {
		return
	}
	// unproven stops growing once it is longer than any gate.
	var unproven []string
	halted := false
	for number, wave := range waves.Clusters {
		for _, cluster := range wave {
			if waves.follows(cluster) {
				u.regateOne(u.Pair(cluster, app), generation, unproven, halted, shorten)
			}
		}
		// A wave that opened by itself can fail before the ground has opened it.
		so := &u.tallyOf(app, generation).waves[number]
		halted = halted || so.halts() || so.count[resultSkipped] > 0
		if len(unproven) <= mostInGate {
			unproven = so.appendThose(unproven, result.silent)
		}
	}
}

func (u *update) regateOne(pair *Pair, generation Generation, unproven []string, halted, shorten bool) {
	if pair == nil {
		return
	}
	step := pair.step(generation.Number)
	if step == nil || !step.Follows || !halted && step.Wave.Gate == nil && len(unproven) > mostInGate || u.WithdrawnBy(pair, *step) != 0 {
		return
	}
	gate := u.gate(generation.Waves, pair.Cluster, unproven)
	if halted || step.Paused || !step.Queued {
		gate = nil
	}
	if regatesNeedlessly(*step, gate) && u.mayHaveLostOrders(pair, *step) {
		return
	}
	retired := slices.ContainsFunc(step.Wave.Gate, func(node contact.Node) bool { return u.fleet.Name(node) == "" })
	if halted || (gate == nil) != (step.Wave.Gate == nil) || (shorten || retired) && !slices.Equal(gate, step.Wave.Gate) {
		// This revision replaces any pause that was lost, so it stands in for one unless a report rules that out.
		unsure := step.Queued && u.mayBePaused(pair, *step)
		u.revise(pair, generation.Number, func(step *Step) { step.Wave.Gate, step.Follows, step.Paused = gate, !halted, step.Paused || unsure })
	}
}

// regatesNeedlessly reports whether a step can do without a revision, which would end a pause that was
// lost. The ground opens a wave whether or not it has a new gate, and an open wave has none to shut.
func regatesNeedlessly(step Step, gate []contact.Node) bool {
	return gate != nil || !step.Queued
}

// noticeOpening records that a cluster has begun a step that was held back, having opened its own wave or outrun a pause.
func (u *update) noticeOpening(pair *Pair, step *Step) {
	status := pair.Reported()
	ran := status.Generation == step.Generation && !step.clashes(status) || step.Settled() && step.Outcome.State != message.Superseded
	if ran && step.Paused {
		endMissedPause(u, pair, step)
	}
	if ran && step.Queued && step.Wave.Ticket != (message.Ticket{}) {
		step.Queued, step.Wave.Gate, step.Revision = false, nil, step.Revision+1
		u.saveStep(pair, *step)
	}
}

// gated reports whether the step may begin at any time, although it is held back.
func (s Step) gated() bool { return s.Follows && s.Queued }
