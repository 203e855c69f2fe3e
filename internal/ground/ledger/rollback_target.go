package ledger

import (
	"iter"
	"math"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Reports come hours late, so what a cluster had before a deploy is worked out
// from what it was told as well as from what it has said.

// rememberedFailures bounds App.Failures.
const rememberedFailures = 64

// content names what a step runs: its release, spec and secrets, whichever generation
// brought them. Secrets with no fingerprints are not known to be any other generation's.
func (l *Ledger) content(app string, step Step) digest.Short {
	origin, _ := l.Generation(app, step.Origin)
	return contentOf(step.Release, origin)
}

func contentOf(release digest.Sum, origin Generation) digest.Short {
	parts := []any{release, origin.Spec}
	if len(origin.Fingerprints) > 0 {
		parts = append(parts, origin.Fingerprints)
	} else if slices.ContainsFunc(origin.Clusters, func(cluster string) bool { return len(origin.SpecOn(cluster).Sealed) > 0 }) {
		parts = append(parts, origin.Number)
	}
	return digest.Of(wire.Encode(parts)).Short()
}

func (u *update) noteFailure(pair *Pair, step Step) {
	if step.Outcome.Why() == message.WithGroup {
		return
	}
	app := u.apps[pair.App]
	if content := u.content(pair.App, step); step.Origin != 0 && !step.misguided(pair) && !slices.Contains(app.Failures, content) {
		app.Failures = lastOf(append(app.Failures, content), rememberedFailures)
		u.saveApp(app)
	}
}

// misguided reports whether the cluster has had a generation that the step was chosen without, and so would not try it.
func (s Step) misguided(pair *Pair) bool { return s.Guess != 0 && pair.Missed > s.Guess }

// stoppedInHook reports whether a rollback or a cancellation failed before it touched an instance.
func (s Step) stoppedInHook() bool {
	return s.Action != api.Deploy && s.Outcome.Why() == message.InHook
}

func (s Step) ran() bool { return s.Outcome.State == message.Running }

// reverts reports whether the cluster is turning a step back. Until that ends, the step has no new outcome.
func (p *Pair) reverts(step Step) bool {
	status := p.Reported()
	return status.Generation == step.Generation && status.State == message.RollingOut && step.Origin != 0 &&
		(status.Reverting || status.Release != step.Release.Short() || status.Why() == message.ByCrew)
}

// effects yields a pair's steps, newest first, and whether each has come into effect.
// Unless a report says so, one has if it was free to begin before any later one was.
func (l *Ledger) effects(pair *Pair, now int64) iter.Seq2[Step, bool] {
	return func(yield func(Step, bool) bool) {
		horizon, current := now, pair.Reported().Generation
		for step := range l.pastFrom(pair, pair.Spilled.Restorable) {
			began := step.Generation == current || step.Settled() && step.Outcome.State != message.Superseded
			free := !step.HeldBack() && !step.Abandoned && (began || !l.lacksNeed(pair, step, now) && !step.awaitsUsers())
			if !yield(step, began || free && step.NotBefore <= max(horizon, step.Saved)) {
				return
			}
			if free {
				horizon = min(horizon, max(step.Saved, step.NotBefore))
			}
		}
	}
}

func never(Step) bool { return false }

// rollbackTarget is what was in effect before the latest deploy or removal, passing
// over whatever failed, was taken back or was barred. waive passes over binding steps too.
func (l *Ledger) rollbackTarget(pair *Pair, now int64, waive bool) (Step, bool) {
	again := pair.Newest().Ties.Again // a deploy and its repeats are undone as one
	omit := func(step Step) bool {
		return again != 0 && step.Generation >= again || l.lostItsPartner(pair, step, false)
	}
	return l.targetSparing(pair, now, waive, never, omit, barredSteps(l, pair, now))
}

// undoTarget is rollbackTarget for the undoing of a change. That leads to the whole commit before, even if some of that still waits.
func (l *Ledger) undoTarget(pair *Pair, now int64, waive bool, barred func(Step) bool) (Step, bool) {
	inUse := func(step Step) bool { return l.suitsRemainingCode(pair, step) }
	if carried, ok := l.carriedThroughWave(pair); ok {
		return carried, true
	}
	return l.targetSparing(pair, now, waive, inUse, func(step Step) bool { return l.lostItsPartner(pair, step, true) || l.outrunsUndoneUser(pair, step) }, barred)
}

// cancelTarget is rollbackTarget for a cancellation, which must undo only the latest deploy. So
// it passes over nothing that runs, or may run, for the failure of another try or another cluster.
// It passes over barred steps, and is false if the cluster should choose.
func (l *Ledger) cancelTarget(pair *Pair, now int64, waive bool, barred func(Step) bool) (Step, bool, *api.Error) {
	skipped := func(step Step) bool { return passedOver(pair, step) }
	mayRun := func(step Step) bool { return (step.ran() || !step.Settled()) && !pair.reverts(step) }
	target, ok := l.targetSparing(pair, now, waive, never, skipped, barred)
	switch spared, found := l.targetSparing(pair, now, waive, mayRun, skipped, barred); {
	case ok && overshoots(pair, target, now), ok && l.mayHaveOutrun(pair, target, now):
		return Step{}, false, nil
	case !found, spared.Origin == target.Origin:
		return target, ok, nil
	case spared.ran():
		return spared, ok, nil
	case spared.Generation == pair.Reported().Generation && spared.Release != target.Release: // or a revert would not show
		return spared, true, nil
	case l.hasFailed(pair, spared, nil):
		return target, ok && !target.ran(), nil
	default:
		return target, false, api.Errorf(api.Conflict, "generation %d of %s has failed elsewhere, but may have begun on %s; roll back with --to %[1]d to keep it, or to an earlier one",
			spared.Generation, pair.App, pair.Cluster)
	}
}

// passedOver reports whether a cluster has passed over a step, which so left nothing for a cancellation to
// return to. One whose outcome was lost may have succeeded, and the cluster then reports its release.
func passedOver(pair *Pair, step Step) bool {
	// One that was replaced before it had proved itself, by one that then failed, has given way to the release before it.
	if shown := pair.Shown; step.ran() && shown != nil && shown.Status.Generation > step.Generation {
		return shown.Status.Good != 0 && shown.Status.Good < step.Origin
	}
	// A superseded purge is carried out all the same.
	if step.Outcome.State != message.Superseded || step.Purge {
		return false
	}
	if step.Removes() {
		return pair.Reported().Release != 0
	}
	return !step.Lost || !step.LastGood && pair.Reported().Release != step.Release.Short()
}

// overshoots reports whether a cancellation's target is older than the release of an unreported deploy or rollback, which
// an unreported --to last-good follows. The cluster has then kept that release or the one before
// it, and only it knows which. To count both as undone would start a release that nobody asked for.
func overshoots(pair *Pair, target Step, now int64) bool {
	followed := false
	for _, step := range slices.Backward(pair.Steps) {
		switch {
		case step.Settled() || step.Generation <= target.Generation:
			return false
		case step.LastGood:
			followed = followed || step.Hotfix == nil
		case followed && step.Origin > target.Origin && (step.Action != api.Deploy || step.MayHaveBegun(now)):
			return true
		}
	}
	return false
}

// mayHaveOutrun reports whether a deploy between a cancellation's target and the cancelled one may run, though the
// ground holds it back. Its wave can open without the ground, and a pause can come too late. Only the cluster knows.
// It is false if the target is not known to have run, since the cluster's own choice could drop that.
func (l *Ledger) mayHaveOutrun(pair *Pair, target Step, now int64) bool {
	if !target.ran() {
		return false
	}
	pausedInTime := func(step Step) bool {
		return step.Paused && slices.ContainsFunc(pair.Reported().Waiting, func(w message.Waiting) bool {
			return w.Generation == step.Generation && w.Revision == step.Revision
		})
	}
	newest := pair.Newest()
	for _, step := range slices.Backward(pair.Steps) {
		switch {
		case step.Generation <= target.Generation, step.retreats():
			return false
		case step.Generation == newest.Generation, step.isFollowedBy(newest), step.Origin == 0, step.Abandoned, pausedInTime(step):
		case step.HeldBack() && step.MayHaveBegun(now) && !l.failedElsewhere(pair, step):
			return true
		}
	}
	return false
}

// targetSparing is rollbackTarget with some steps that no failure bars, some that do not count at all, and some
// that are no target, though what they took back stays so.
func (l *Ledger) targetSparing(pair *Pair, now int64, waive bool, spare, omit, barred func(Step) bool) (Step, bool) {
	var failed, retreats []Step
	// latest is the deploy or removal that is undone, and its hotfix with it.
	latest, nextRan := Step{}, uint64(math.MaxUint64)
	for step, inEffect := range l.effects(pair, now) {
		passed := inEffect && barred(step)
		inEffect = inEffect && !omit(step)
		if step.Outcome.State == message.Failed || pair.reverts(step) {
			failed = append(failed, step)
		} else if step.ran() {
			// It stayed the cluster's good release through such a return to it.
			failed = slices.DeleteFunc(failed, func(s Step) bool { return s.Origin == step.Origin && s.Generation < nextRan && s.stoppedInHook() })
			nextRan = step.Generation
		}
		switch {
		case latest.Generation == 0:
			if step.Action == api.Deploy || step.Action == api.Remove {
				latest = step
			}
		case step.isFollowedBy(latest), !inEffect, passed, waive && step.binding() && !pair.Begun(step):
		case step.Removes():
			return Step{}, false
		case slices.ContainsFunc(retreats, step.takenBackBy):
		case step.ChangesSettings() && step.ran():
			return l.asReturn(pair, step)
		case step.LastGood:
		case spare(step), !l.hasFailed(pair, step, failed) && !l.failedElsewhere(pair, step):
			return step, true
		}
		if inEffect && step.retreats() {
			retreats = append(retreats, step)
		}
	}
	return Step{}, false
}

// takenBackBy reports whether a later rollback or cancellation went back past the step.
// One that failed, or that left the choice to the cluster, spares what had succeeded.
func (s Step) takenBackBy(retreat Step) bool {
	past := s.Origin > retreat.Origin || s.ChangesSettings() && s.Generation > max(retreat.Origin, retreat.Settings)
	return past && (!s.ran() || !retreat.LastGood && retreat.Outcome.State != message.Failed)
}

// hasFailed reports whether a step's release is known to be bad with its spec,
// given the steps that have failed on its cluster since. One that ran there is
// not barred by an earlier failure.
func (l *Ledger) hasFailed(pair *Pair, step Step, since []Step) bool {
	same := func(other Step) bool {
		return (other.Outcome.State == message.Failed || pair.reverts(other)) && other.Release == step.Release && l.content(pair.App, other) == l.content(pair.App, step)
	}
	switch {
	case slices.ContainsFunc(since, func(s Step) bool { return s.Origin == step.Origin }):
		return true
	case step.ran():
		return slices.ContainsFunc(since, same)
	}
	return slices.ContainsFunc(pair.Steps, same)
}

// failedElsewhere reports whether a step has not run on its cluster, and its release and spec have failed on any.
func (l *Ledger) failedElsewhere(pair *Pair, step Step) bool {
	app := l.apps[pair.App]
	return !step.ran() && app != nil && len(app.Failures) > 0 && slices.Contains(app.Failures, l.content(pair.App, step))
}

// firstInstall reports whether nothing before the newest step can have left the app
// on its cluster. Only then may undoing that step remove it, so any doubt says no.
func (l *Ledger) firstInstall(pair *Pair, now int64) bool {
	newest, removal := pair.Newest().Generation, uint64(0)
	for step, inEffect := range l.effects(pair, now) {
		if step.Generation == newest {
			continue
		}
		if step.Removes() && inEffect {
			removal = step.Generation
			break
		}
		if !step.Removes() && (step.ran() || step.Lost || step.MayHaveBegun(now)) {
			return false
		}
	}
	// A ledger that went back may have forgotten the install.
	if pair.site.Moment == nil {
		return l.meta.RestoreBoundary <= removal
	}
	reported := pair.Reported()
	return reported.Release == 0 || reported.Generation <= removal
}

// MayHaveBegun is for a step with no outcome. A pause, like the word that shuts a gate, can come too late.
func (s Step) MayHaveBegun(now int64) bool {
	return !s.Settled() && s.NotBefore <= now && !s.neverLet()
}

// goodBeforeRemoval is the last step that was reported running, if a removal has since
// made the cluster forget it, and nothing after that removal can have succeeded.
func (l *Ledger) goodBeforeRemoval(pair *Pair, now int64) (Step, bool) {
	removed := false
	for step, inEffect := range l.effects(pair, now) {
		switch {
		case step.Removes():
			removed = removed || inEffect || step.awaitsUsers() && step.MayHaveBegun(now)
		case step.LastGood:
		case step.ran():
			return step, removed
		case !removed && (step.Lost || step.MayHaveBegun(now)):
			return Step{}, false
		}
	}
	return Step{}, false
}
