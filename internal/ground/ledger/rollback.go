package ledger

import (
	"iter"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/message"
)

// past yields a pair's steps, newest first, those not yet stored included.
func (l *Ledger) past(pair *Pair) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, step := range slices.Backward(pair.Steps) {
			if !yield(step) {
				return
			}
		}
		scan[Step](l.state, stepsOf(pair.Cluster, pair.App), newestFirst(pair.Steps[0].Generation-1))(yield)
	}
}

// rollbackTarget is what was intended before the latest deploy or removal,
// passing over whatever is known to have failed on the cluster, or was held
// back or staged and is not known to have run.
func (l *Ledger) rollbackTarget(pair *Pair) (Step, bool) {
	var failed []uint64
	before := false
	for step := range l.past(pair) {
		if step.Outcome.State == message.Failed {
			failed = append(failed, step.Origin)
		}
		switch {
		case !before:
			before = step.Action == api.Deploy || step.Action == api.Remove
		case step.Removes():
			return Step{}, false
		case !step.LastGood && (!step.deferred() || step.Outcome.State == message.Running) && !slices.Contains(failed, step.Origin):
			return step, true
		}
	}
	return Step{}, false
}

// restoration picks the earlier step that a rollback or a cancellation brings
// back. It is empty if the cluster itself decides, or the app is to stop.
func (l *Ledger) restoration(pair *Pair, submission api.Submission) (Step, *api.Error) {
	var target Step
	var ok bool
	switch {
	case submission.LastGood:
		return Step{LastGood: true}, nil
	case submission.Action == api.Cancel:
		if newest := pair.Newest(); pair.Begun(newest) || newest.Action != api.Deploy {
			return Step{}, api.Errorf(api.Conflict, "no deploy of %s is waiting for %s; rollback undoes one that has begun", pair.App, pair.Cluster)
		}
		if target, ok = l.rollbackTarget(pair); !ok {
			return Step{}, nil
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
	if _, held := pair.Holding(target.Release); !held && !slices.Contains(l.apps[pair.App].Releases(), target.Release) {
		return Step{}, api.Errorf(api.Conflict, "the ground no longer keeps the release of generation %d of %s; deploy it again", target.Origin, pair.App)
	}
	return Step{Origin: target.Origin, Release: target.Release, Size: target.Size}, nil
}

// keep lists what the cluster must not delete once the pair's newest step
// arrives: what may still run first, the base of the next patch, and the
// release that a rollback would ask for.
func (l *Ledger) keep(pair *Pair) []digest.Short {
	newest, steps := pair.Newest(), pair.Needed()
	if !newest.Removes() {
		for step := range l.past(pair) {
			if step.Removes() {
				break
			}
			if step.Generation < newest.Generation && !step.LastGood {
				steps = append(steps, step)
				break
			}
		}
		if target, ok := l.rollbackTarget(pair); ok {
			steps = append(steps, target)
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
