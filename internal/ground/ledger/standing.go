package ledger

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// A wave guards a release, whichever commit carries it. If generation 7 waits for its canary, and the next commit changes
// only a later site's replicas, generation 8 goes to that site alone. The canary stands in its first wave with generation 7.

// manyGuards is the length from which Step.Guards is searched for those that wait no longer.
const manyGuards = 16

func standingOf(submission api.Submission) []string {
	if submission.Waves == nil {
		return nil
	}
	return submission.Waves.Standing
}

func (l *Ledger) checkStanding(caller api.Caller, submission api.Submission) *api.Error {
	for _, cluster := range standingOf(submission) {
		if refusal := caller.Check(api.Deployer, submission.App, []string{cluster}); refusal != nil {
			return refusal
		}
		if pair := l.Pair(cluster, submission.App); pair == nil || pair.Newest().Certain().Origin == 0 {
			return api.Errorf(api.Conflict, "%s is no target, and has no release of %s for a wave to wait for", cluster, submission.App)
		}
	}
	return nil
}

// guard has the standing clusters' reports advance a generation that was just saved.
func (u *update) guard(submission api.Submission, generation Generation) {
	if len(standingOf(submission)) == 0 || generation.Hotfix {
		return
	}
	u.guardRollout(Rollout{submission.App, generation.Number})
}

// guardRollout may be repeated.
func (u *update) guardRollout(rollout Rollout) {
	generation, _ := u.Generation(rollout.App, rollout.Generation)
	known := map[uint64]bool{}
	waits := func(number uint64) bool {
		if _, asked := known[number]; !asked {
			known[number] = hasShutWave(u.Ledger, Rollout{rollout.App, number})
		}
		return known[number]
	}
	for _, cluster := range generation.standing() {
		pair := u.Pair(cluster, rollout.App)
		stood, _ := u.StepBefore(cluster, rollout.App, rollout.Generation)
		if pair == nil || pair.step(stood.Generation) == nil || slices.Contains(pair.step(stood.Generation).Guards, rollout.Generation) {
			continue
		}
		pair = pair.clone()
		step := pair.step(stood.Generation)
		step.Guards = slices.Clone(step.Guards)
		if len(step.Guards) >= manyGuards {
			step.Guards = slices.DeleteFunc(step.Guards, func(guard uint64) bool { return !waits(guard) })
		}
		step.Guards = append(step.Guards, rollout.Generation)
		u.saveStep(pair, *step)
		u.savePair(pair)
	}
	u.advance(rollout.App, rollout.Generation)
}

// hasShutWave reports whether any cluster may yet begin a rollout by the opening of its wave.
func hasShutWave(l *Ledger, rollout Rollout) bool {
	generation, _ := l.Generation(rollout.App, rollout.Generation)
	return slices.ContainsFunc(generation.Clusters, func(cluster string) bool {
		pair := l.Pair(cluster, rollout.App)
		if pair == nil || pair.step(rollout.Generation) == nil {
			return false
		}
		step := *pair.step(rollout.Generation)
		return step.Queued && !step.Settled() && l.WithdrawnBy(pair, step) == 0
	})
}

// standing lists the clusters of a generation's waves that are not its targets.
func (g Generation) standing() []string {
	if g.Waves == nil || g.Hotfix {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(g.Waves.Clusters...), func(cluster string) bool { return among(g.Clusters, cluster) })
}

// BehindStanding lists the rollouts that have a wave waiting for a standing cluster. Release 3.0 drops
// Step.Guards, and opens no such wave, so each new leader has them guarded again by a Command.
func (l *Ledger) BehindStanding() (rollouts []Rollout) {
	seen := map[Rollout]bool{}
	for _, site := range l.sites {
		for _, pair := range site.pairs {
			for i := range pair.Steps {
				step := &pair.Steps[i]
				if rollout := (Rollout{pair.App, step.Generation}); step.Queued && !step.Settled() && !seen[rollout] {
					seen[rollout] = true
					if generation, _ := l.Generation(pair.App, step.Generation); len(generation.standing()) > 0 {
						rollouts = append(rollouts, rollout)
					}
				}
			}
		}
	}
	slices.SortFunc(rollouts, func(a, b Rollout) int {
		return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Generation, b.Generation))
	})
	return rollouts
}

// standingResult is the result of the step that a cluster had when a generation was saved for others.
func (l *Ledger) standingResult(cluster, app string, generation uint64) result {
	pair := l.Pair(cluster, app)
	step, found := l.StepBefore(cluster, app, generation)
	if pair == nil || !found {
		return resultRetired
	}
	own, newest := l.resultOf(cluster, app, step.Generation), pair.Newest()
	takenBack := newest.Action != api.Deploy && newest.Origin != step.Origin
	switch {
	case own == resultFailed, pair.reverts(step):
		return resultFailed
	case takenBack, pair.CutShort(step):
		return resultSkipped
	case own == resultProven && pair.doubts(step): // Step.Doubt is not kept if its own generation has no waves
		return resultUnproven
	}
	return own
}

// Proof says whether a pair's newest step would let a later wave open, and whether it has failed.
func (l *Ledger) Proof(pair *Pair) (proven, failed bool) {
	own := l.standingResult(pair.Cluster, pair.App, pair.Newest().Generation+1)
	return own == resultProven, own == resultFailed || own == resultAiling
}

// Blocker is a cluster that keeps a generation's later waves shut.
type Blocker struct {
	Cluster string
	// Wave is its own, from 1.
	Wave int
	// Final is set if it never will succeed with that generation, and has been given another.
	Final bool
}

// Blockers lists those of a saved generation that has waves, in order of wave.
func (l *Ledger) Blockers(app string, generation Generation) (blockers []Blocker) {
	waves := generation.Waves
	for number, wave := range waves.Clusters[:len(waves.Clusters)-1] {
		for _, cluster := range wave {
			own, takenBack := l.resultFor(cluster, app, generation), slices.Contains(waves.TakenBack, cluster)
			pair := l.Pair(cluster, app)
			if pair == nil || own == resultRetired || own == resultProven && !takenBack {
				continue
			}
			over := takenBack || own != resultSilent && own != resultUnproven
			blockers = append(blockers, Blocker{cluster, number + 1, over && pair.Newest().Generation > generation.Number})
		}
	}
	return blockers
}

// Stranded lists the other apps whose generations the pair's newest step waits for in vain, since those have been taken back.
// One that has been removed is left out. sure is set if the step is known not to have begun first.
func (l *Ledger) Stranded(pair *Pair) (apps []string, stranded, sure bool) {
	step := pair.Newest()
	if step.Settled() || step.Paused || step.Removes() {
		return nil, false, false
	}
	ties := pair.waitingTies()
	for app, member := range ties.Group.AtLeast(ties.Awaits) {
		other := l.Pair(pair.Cluster, app)
		if other == nil {
			continue
		}
		newest := other.Newest()
		switch {
		case !other.tookBack(member):
			continue
		case !newest.Removes():
			apps = append(apps, app)
		}
		awaited, _ := l.Step(pair.Cluster, app, ties.Awaits[app])
		stranded, sure = true, sure || other.Begun(newest) || awaited.Outcome.State == message.Failed
	}
	slices.Sort(apps)
	return apps, stranded, sure
}

// carriedThroughWave is the sound deploy whose release the newest step took over while that waited for its wave, which has since opened.
func (l *Ledger) carriedThroughWave(pair *Pair) (Step, bool) {
	newest := pair.Newest()
	before, _ := l.StepBefore(pair.Cluster, pair.App, newest.Generation)
	if !before.Queued || before.Action != api.Deploy || before.Release != newest.Release || newest.Queued {
		return Step{}, false
	}
	return before, newest.Outcome.State != message.Failed && !pair.reverts(newest) && !l.failedOnCanary(pair.App, before)
}

func (l *Ledger) failedOnCanary(app string, step Step) bool {
	generation, _ := l.Generation(app, step.Generation)
	return slices.ContainsFunc(slices.Concat(generation.Waves.Clusters[:generation.Waves.Open]...), func(cluster string) bool {
		return l.resultFor(cluster, app, generation) == resultFailed
	})
}
