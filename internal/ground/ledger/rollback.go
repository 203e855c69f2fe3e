package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// past yields a pair's steps, newest first, those not yet stored included.
func (l *Ledger) past(pair *Pair) iter.Seq[Step] { return l.pastFrom(pair, pair.Spilled.Newest) }

// pastFrom leaves out the spilled steps that are above a generation.
func (l *Ledger) pastFrom(pair *Pair, spilled uint64) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, step := range slices.Backward(pair.Steps) {
			if step.Generation <= spilled {
				break
			}
			if !yield(step) {
				return
			}
		}
		for step := range scan[Step](l.state, stepsOf(pair.Cluster, pair.App), newestFirst(max(spilled, pair.Steps[0].Generation-1))) {
			if step.Generation < pair.Since || !yield(step) {
				return
			}
		}
	}
}

// restoration picks the earlier step that a rollback or a cancellation brings
// back. It is empty if the cluster itself decides, or the app is to stop.
func (l *Ledger) restoration(pair *Pair, submit Submit, now int64) (Step, *api.Error) {
	submission, earlier := submit.Submission, l.rollbackTarget
	barred := l.stillBarred(pair, submission, now)
	if submit.member.undoes {
		earlier = func(pair *Pair, now int64, waive bool) (Step, bool) { return l.undoTarget(pair, now, waive, barred) }
	}
	var target Step
	var ok bool
	newest := pair.Newest()
	hotfix, hotfixBegun := pair.begunHotfix()
	// A later wave's first install has nothing to go back to, and must not hold up the canary's rollback.
	unopened := newest.HeldBack() && l.cancellable(pair)
	switch {
	case submission.To != 0:
		if target, ok = l.Step(pair.Cluster, pair.App, submission.To); target.ChangesSettings() {
			target, ok = l.asReturn(pair, target)
		}
		if !ok || target.Origin == 0 || target.Generation < pair.Since {
			return Step{}, api.Errorf(api.NotFound, "generation %d of %s put no release on %s", submission.To, pair.App, pair.Cluster)
		}
	case unopened && l.firstInstall(pair, now) && submission.LastGood:
		return Step{}, nil
	case submission.LastGood:
		if target, ok = l.goodBeforeRemoval(pair, now); !ok {
			return Step{LastGood: true}, nil
		}
	case submission.Action == api.Cancel && !l.cancellable(pair):
		return Step{}, api.Errorf(api.Conflict, "no deploy of %s is waiting for %s; rollback undoes one that has begun", pair.App, pair.Cluster)
	case submission.Action == api.Cancel && hotfixBegun: // only the second generation is cancelled
		if target, ok = hotfix, true; hotfix.LastGood {
			target, ok = l.asReturn(pair, hotfix)
		}
		if !ok {
			return Step{LastGood: true}, nil
		}
	case submission.Action == api.Cancel, unopened:
		var refusal *api.Error
		if submission.Action != api.Cancel {
			target, ok = earlier(pair, now, submission.Abandon)
		} else if target, ok, refusal = l.cancelTarget(pair, now, submission.Abandon, barred); refusal != nil {
			return Step{}, refusal
		}
		if held := l.heldSince(pair, target); held != 0 && submission.Action == api.Cancel {
			return Step{}, api.Errorf(api.Conflict, "%s holds generation %d of %s, which failed, and a cancellation would go back past it; roll back with --to %[2]d to keep it, or to an earlier one",
				pair.Cluster, held, pair.App)
		}
		if submission.Action == api.Cancel && l.mayHoldLost(pair) {
			return Step{}, api.Errorf(api.Conflict, "generation %d of %s has failed on %s, and may have been left in place, but the ground has lost it; deploy again, or roll back with --to",
				pair.Reported().Generation, pair.App, pair.Cluster)
		}
		if !ok || l.forgotten(pair) || l.checkTarget(pair, target) != nil {
			return l.blindCancellation(pair, now)
		}
	default:
		if target, ok = earlier(pair, now, submission.Abandon); !ok {
			return Step{}, api.Errorf(api.Conflict, "%s has no earlier release on %s that is not known to have failed", pair.App, pair.Cluster)
		} else if refusal := l.checkTarget(pair, target); refusal != nil {
			return Step{}, refusal
		}
	}
	if !l.Keeps(l.apps[pair.App], target.Release) {
		return Step{}, api.Errorf(api.Conflict, "the ground no longer keeps the release of generation %d of %s; deploy it again", target.Origin, pair.App)
	}
	if submit.member.undoes {
		if refusal := l.checkRemainingCode(pair, target); refusal != nil {
			return Step{}, refusal
		}
	}
	step := Step{Origin: target.Origin, Release: target.Release, Size: target.Size, Lacks: target.Lacks, Settings: target.Settings}
	if deployed, _ := l.Step(pair.Cluster, pair.App, target.Origin); !deployed.ran() && !target.ran() { // it may never have had what it needs
		step.Ties.Awaits = deployed.Ties.Awaits
	}
	if submission.To == 0 {
		step.Guess = l.guess(target)
	}
	return step, nil
}

// heldSince is a failed generation after a step that the cluster has left in place, as its spec asked, or 0.
func (l *Ledger) heldSince(pair *Pair, target Step) uint64 {
	before, known := l.Generation(pair.App, target.Origin)
	// A failed hook replaces no instance, but stops a schedule.
	return l.heldAfter(pair, target.Generation, known && before.SpecOn(pair.Cluster).Schedule != "")
}

// heldAfter is heldSince for a generation. One that failed in its hook counts if hooks is set.
func (l *Ledger) heldAfter(pair *Pair, generation uint64, hooks bool) uint64 {
	var heir uint64 // the last deploy that failed with no hold of its own, and may have inherited one
	for step := range l.past(pair) {
		switch cause := step.Outcome.Why(); {
		case step.Generation <= generation, step.ran(), step.Outcome.State == message.Removed:
			return 0
		case step.Outcome.State != message.Failed:
		case cause == message.ByCrew, step.Generation == pair.Reported().Generation && pair.Reported().Why() == message.ByCrew:
			return 0
		default:
			origin, ok := l.Generation(pair.App, step.Origin)
			switch holds, counts := ok && origin.SpecOn(pair.Cluster).Rollout.OnFailure == spec.Hold, hooks || cause != message.InHook; {
			case holds && (counts || heir != 0):
				return cmp.Or(heir, step.Generation)
			case !holds && step.Action != api.Deploy:
				return 0
			case !holds && counts:
				heir = cmp.Or(heir, step.Generation)
			}
		}
	}
	return 0
}

// cancellable reports whether the newest step is a deploy that no report has shown
// begun. A vouch clears the latest report, but not what earlier ones showed.
func (l *Ledger) cancellable(pair *Pair) bool {
	newest, shown := pair.Newest(), pair.ShownBefore
	if pair.Shown != nil {
		shown = max(shown, pair.Shown.Status.Generation)
	}
	return newest.Action == api.Deploy && !pair.Begun(newest) && !newest.Settled() && shown < newest.Generation
}

// forgotten reports whether the cluster has begun a generation that the ledger has lost.
func (l *Ledger) forgotten(pair *Pair) bool {
	reported := pair.Reported()
	step, sent := l.Step(pair.Cluster, pair.App, reported.Generation)
	before, _ := l.StepBefore(pair.Cluster, pair.App, pair.Newest().Generation)
	return reported.Generation >= max(1, before.Generation) && (!sent || step.clashes(reported))
}

// blindCancellation undoes a deploy when the ground cannot name what came before it.
func (l *Ledger) blindCancellation(pair *Pair, now int64) (Step, *api.Error) {
	reported := pair.Reported()
	switch {
	case l.firstInstall(pair, now):
		return Step{}, nil
	case reported.State == message.Failed && reported.Release != 0 && !slices.ContainsFunc(pair.Steps, Step.ran):
		// With no good release, the cluster would stop the one that it holds.
		return Step{}, api.Errorf(api.Conflict, "%s runs on %s, but no release is known to have succeeded there; roll back to a generation by its number, or remove it", pair.App, pair.Cluster)
	}
	return Step{LastGood: true}, nil
}

// reach picks, of the clusters that a rollback or a cancellation covers without naming
// them, those where it undoes something that the operator can have meant.
func (l *Ledger) reach(submission api.Submission, clusters []string) []string {
	only := func(keep func(*Pair) bool) []string {
		return slices.DeleteFunc(slices.Clone(clusters), func(cluster string) bool { return !keep(l.Pair(cluster, submission.App)) })
	}
	if submission.Action == api.Cancel {
		var latest uint64
		for generation := range l.History(submission.App, math.MaxUint64) {
			latest = generation.Number
			if generation.Action == api.Deploy {
				break
			}
		}
		return only(func(pair *Pair) bool {
			return l.cancellable(pair) && (!submission.Targets.IsZero() || pair.Newest().Generation == latest)
		})
	}
	if installed := only(func(pair *Pair) bool { return !pair.Removed() }); len(installed) > 0 {
		return installed
	}
	var latest uint64
	for _, cluster := range clusters {
		latest = max(latest, l.Pair(cluster, submission.App).Newest().Generation)
	}
	return only(func(pair *Pair) bool { return pair.Newest().Generation == latest && !pair.Newest().Purge })
}

// Removed reports whether the newest step is a removal that has begun, or waits for nothing.
func (p *Pair) Removed() bool {
	newest := p.Newest()
	return newest.Removes() && (p.Begun(newest) || newest.Settled() || !newest.HeldBack() && newest.NotBefore <= newest.Saved)
}

// mostKept bounds the waiting generations whose releases one intent names. A
// cluster keeps those of the others for their own intents' sake.
const mostKept = 16

// keep lists what the cluster must not delete once the pair's newest step
// arrives: what may still run first, the base of the next patch, and the
// release that a rollback would ask for.
func (l *Ledger) keep(pair *Pair) []digest.Short {
	newest, steps := pair.Newest(), pair.Needed()
	if len(steps) > mostKept {
		steps = slices.Delete(steps, mostKept/2, len(steps)-mostKept/2)
	}
	if !newest.Removes() {
		for step := range l.past(pair) {
			if step.Removes() {
				break
			}
			if step.Generation < newest.Generation && !step.LastGood {
				// The next patch starts from the release before a fix, which is only a branch.
				steps = append(steps, &step)
				if step.Hotfix == nil {
					break
				}
			}
		}
		if target, ok := l.rollbackTarget(pair, max(newest.Saved, newest.NotBefore), false); ok {
			steps = append(steps, &target)
		}
	}
	var keep []digest.Short
	for _, step := range steps {
		if !step.Release.IsZero() && step.Release != newest.Release {
			keep = append(keep, step.Release.Short())
		}
	}
	slices.Sort(keep)
	return slices.Compact(keep)
}
