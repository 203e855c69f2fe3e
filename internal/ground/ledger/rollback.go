package ledger

import (
	"iter"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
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
		scan[Step](l.state, stepsOf(pair.Cluster, pair.App), newestFirst(max(spilled, pair.Steps[0].Generation-1)))(yield)
	}
}

// rememberedFailures bounds App.Failures.
const rememberedFailures = 64

// content names what a step runs: its release and its spec, whichever
// generation brought them.
func (l *Ledger) content(app string, step Step) digest.Short {
	origin, _ := l.Generation(app, step.Origin)
	return digest.Of(wire.Encode([]any{step.Release, origin.Spec})).Short()
}

func (u *update) noteFailure(pair *Pair, step Step) {
	app := u.apps[pair.App]
	if content := u.content(pair.App, step); step.Origin != 0 && !slices.Contains(app.Failures, content) {
		app.Failures = lastOf(append(app.Failures, content), rememberedFailures)
		u.saveApp(app)
	}
}

// rollbackTarget is what was intended before the latest deploy or removal,
// passing over whatever is known to have failed, or was held back or staged and
// is not known to have run.
func (l *Ledger) rollbackTarget(pair *Pair) (Step, bool) {
	var failed []Step
	before := false
	for step := range l.pastFrom(pair, pair.Spilled.Restorable) {
		if step.Outcome.State == message.Failed {
			failed = append(failed, step)
		}
		switch {
		case !before:
			before = step.Action == api.Deploy || step.Action == api.Remove
		case step.Removes():
			return Step{}, false
		case !step.LastGood && (!step.deferred() || step.Outcome.State == message.Running) && !l.hasFailed(pair, step, failed):
			return step, true
		}
	}
	return Step{}, false
}

// hasFailed reports whether a step's release is known to be bad with its spec,
// given the steps that have failed on its cluster since. One that ran there is
// not barred by an earlier failure, nor by one elsewhere.
func (l *Ledger) hasFailed(pair *Pair, step Step, since []Step) bool {
	same := func(other Step) bool {
		return other.Outcome.State == message.Failed && other.Release == step.Release && l.content(pair.App, other) == l.content(pair.App, step)
	}
	switch {
	case slices.ContainsFunc(since, func(s Step) bool { return s.Origin == step.Origin }):
		return true
	case !l.Raised():
		return false
	case step.Outcome.State == message.Running:
		return slices.ContainsFunc(since, same)
	case slices.ContainsFunc(pair.Steps, same):
		return true
	}
	app := l.apps[pair.App]
	return app != nil && len(app.Failures) > 0 && slices.Contains(app.Failures, l.content(pair.App, step))
}

// restoration picks the earlier step that a rollback or a cancellation brings
// back. It is empty if the cluster itself decides, or the app is to stop.
func (l *Ledger) restoration(pair *Pair, submission api.Submission, now int64) (Step, *api.Error) {
	var target Step
	var ok bool
	switch newest := pair.Newest(); {
	case l.Raised() && submission.Action == api.Rollback && submission.To == 0 && newest.Action == api.Deploy && newest.HeldBack() && !pair.Begun(newest) && pair.neverRan():
		// A later wave's first install has nothing to go back to, and must not hold up the canary's rollback.
		return Step{}, nil
	case submission.LastGood:
		return Step{LastGood: true}, nil
	case submission.Action == api.Cancel:
		if pair.Begun(newest) || newest.Action != api.Deploy {
			return Step{}, api.Errorf(api.Conflict, "no deploy of %s is waiting for %s; rollback undoes one that has begun", pair.App, pair.Cluster)
		}
		if target, ok = l.rollbackTarget(pair); !ok {
			// What has failed elsewhere may run here, and a cancellation must not remove it.
			return Step{LastGood: l.Raised() && pair.mayRun()}, nil
		}
	case submission.To != 0:
		if target, ok = l.Step(pair.Cluster, pair.App, submission.To); !ok || target.Origin == 0 {
			return Step{}, api.Errorf(api.NotFound, "generation %d of %s put no release on %s", submission.To, pair.App, pair.Cluster)
		}
	default:
		if target, ok = l.rollbackTarget(pair); !ok {
			return Step{}, api.Errorf(api.Conflict, "%s has no earlier release on %s that is not known to have failed", pair.App, pair.Cluster)
		}
	}
	if app := l.apps[pair.App]; l.expired(app, now) || !slices.Contains(app.Releases(), target.Release) {
		return Step{}, api.Errorf(api.Conflict, "the ground no longer keeps the release of generation %d of %s; deploy it again", target.Origin, pair.App)
	}
	return Step{Origin: target.Origin, Release: target.Release, Size: target.Size}, nil
}

// neverRan reports whether every step since the last removal, if there was one, is still held back.
func (p *Pair) neverRan() bool {
	for _, step := range slices.Backward(p.Steps) {
		if step.Removes() {
			break
		}
		if !step.HeldBack() || step.Settled() && step.Outcome.State != message.Superseded {
			return false
		}
	}
	return true
}

// mayRun reports whether a step before the newest may have left the app running.
func (p *Pair) mayRun() bool {
	for _, step := range slices.Backward(p.Steps[:len(p.Steps)-1]) {
		if step.Removes() || step.Outcome.State == message.Running || !step.Settled() && !step.deferred() {
			return !step.Removes()
		}
	}
	return false
}

// mostKept bounds the waiting generations whose releases one intent names. A
// cluster keeps those of the others for their own intents' sake.
const mostKept = 16

// keep lists what the cluster must not delete once the pair's newest step
// arrives: what may still run first, the base of the next patch, and the
// release that a rollback would ask for.
func (l *Ledger) keep(pair *Pair) []digest.Short {
	newest, steps := pair.Newest(), pair.Needed()
	if l.Raised() && len(steps) > mostKept {
		steps = slices.Delete(steps, mostKept/2, len(steps)-mostKept/2)
	}
	if !newest.Removes() {
		for step := range l.past(pair) {
			if step.Removes() {
				break
			}
			if step.Generation < newest.Generation && !step.LastGood {
				steps = append(steps, &step)
				break
			}
		}
		if target, ok := l.rollbackTarget(pair); ok {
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
