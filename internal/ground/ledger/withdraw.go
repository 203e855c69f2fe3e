package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// A cluster goes on with an older generation while a newer one waits for its
// release, its time or its wave. That is right for an upgrade that is due, but
// would let out a wave or a removal that an operator has replaced.

// Withdraws reports whether saving the step takes away an earlier one's leave to begin.
func (s Step) Withdraws(earlier Step) bool {
	early := s.Saved < earlier.NotBefore
	switch {
	case earlier.isFollowedBy(s):
		return false
	case earlier.Purge:
		return early || earlier.HeldBack()
	case earlier.Paused && s.Action == api.Cancel && s.Origin != earlier.Origin:
		return true
	case earlier.Queued:
		return s.Action != api.Deploy || s.Queued || s.NotBefore <= s.Saved
	}
	// A removal and a later return can be staged together.
	return early && earlier.Removes() && (s.Removes() || s.NotBefore <= earlier.NotBefore)
}

// WithdrawnBy is the generation that keeps a step from ever being let out, or zero.
func (l *Ledger) WithdrawnBy(pair *Pair, step Step) uint64 {
	if !step.HeldBack() || pair.Begun(step) {
		return 0
	}
	after, _ := slices.BinarySearchFunc(pair.Steps, step.Generation+1, Step.compare)
	if at := slices.IndexFunc(pair.Steps[after:], func(later Step) bool { return later.Withdraws(step) }); at >= 0 {
		return pair.Steps[after+at].Generation
	}
	return 0
}

func (l *Ledger) withdrawnOn(cluster, app string, generation uint64) (by uint64) {
	if pair := l.Pair(cluster, app); pair != nil && pair.step(generation) != nil {
		return l.WithdrawnBy(pair, *pair.step(generation))
	}
	return 0
}

// checkWithdrawn refuses to let a generation out if it is withdrawn on all of some clusters.
func (l *Ledger) checkWithdrawn(app string, generation uint64, clusters []string) *api.Error {
	if len(clusters) == 0 || slices.ContainsFunc(clusters, func(cluster string) bool { return l.withdrawnOn(cluster, app, generation) == 0 }) {
		return nil
	}
	return api.Errorf(api.Conflict, "generation %d of %s was superseded on %s by generation %d before it began; submit it again",
		generation, app, clusters[0], l.withdrawnOn(clusters[0], app, generation))
}

// Withdrawals lists the steps that the pair's newest one withdraws, and that its cluster must be told to hold.
// A cluster shuts the gate of any other by itself, once it has the newer intent.
func (p *Pair) Withdrawals() (steps []Step) {
	newest := p.Newest()
	for _, step := range p.Steps[:len(p.Steps)-1] {
		if (step.Purge || !step.HeldBack()) && newest.Withdraws(step) && !step.Settled() && !p.Begun(step) {
			steps = append(steps, step)
		}
	}
	return steps
}

// withdraw tells the clusters of a generation that was just saved to hold what it
// replaces. They take that for a pause, which every version obeys.
func (u *update) withdraw(app *App, generation Generation) {
	for _, cluster := range generation.Clusters {
		pair := u.Pair(cluster, app.Name)
		for _, step := range pair.Withdrawals() {
			u.revise(pair, step.Generation, func(step *Step) { step.Paused, step.Wave.Gate, step.Follows = true, nil, false })
		}
	}
	if generation.Action != api.Deploy {
		u.haltWaves(app, generation)
	}
}

// haltWaves keeps the later waves of a generation shut once an operator has taken it
// back on an earlier one, whatever that cluster then reports.
func (u *update) haltWaves(app *App, retreat Generation) {
	waiting := map[uint64]bool{}
	for pair := range u.pairsOf(app) {
		for _, step := range pair.Steps {
			if step.Queued && step.Generation < retreat.Number && u.WithdrawnBy(pair, step) == 0 {
				waiting[step.Generation] = true
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(waiting)) {
		generation, _ := u.Generation(app.Name, number)
		generation.Waves = new(*generation.Waves)
		before := slices.Sorted(slices.Values(generation.Waves.TakenBack))
		generation.Waves.TakenBack = slices.Clone(generation.Waves.TakenBack)
		for _, cluster := range retreat.Clusters {
			if u.takesBack(u.Pair(cluster, app.Name), number) && !among(before, cluster) {
				generation.Waves.TakenBack = append(generation.Waves.TakenBack, cluster)
			}
		}
		putGeneration(u, app.Name, generation)
		u.reconsider(app.Name, generation)
	}
}

// takesBack reports whether a pair's newest step undoes a generation that may have begun there.
func (l *Ledger) takesBack(pair *Pair, generation uint64) bool {
	step, sent := l.Step(pair.Cluster, pair.App, generation)
	back := pair.Newest()
	return sent && !step.isFollowedBy(back) && back.Action != api.Deploy && (!step.Queued || step.Wave.Ticket != message.Ticket{}) && (back.Origin != step.Origin || back.LastGood != step.LastGood || step.ChangesSettings())
}
