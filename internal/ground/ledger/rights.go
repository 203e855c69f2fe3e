package ledger

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// permit gives the priority that a caller may have for a step that is about to join its pair,
// or refuses the step. origin is the deploy whose spec it runs.
func (l *Ledger) permit(caller api.Caller, submission api.Submission, pair *Pair, step Step, origin Generation) (message.Priority, *api.Error) {
	if refusal := l.permitSpec(caller, pair, step, origin); refusal != nil {
		return step.Priority, refusal
	}
	refusal := caller.CheckUrgent(pair.App, pair.Cluster)
	// Anyone who may deploy may turn back at once to what the cluster keeps.
	_, held := pair.Holding(step.Release)
	switch retreat := step.Action == api.Rollback && (held || step.LastGood || step.Removes()); {
	case step.Priority != message.Urgent, refusal == nil, retreat && !pair.hastensBytes(step, submission.Abandon):
		return step.Priority, nil
	case retreat && submission.Priority == nil:
		return message.Routine, nil
	}
	if step.Hotfix != nil {
		refusal = api.Errorf(api.Forbidden, "a hotfix is urgent, and %s may not use that priority for %s on %s", caller.Name, pair.App, pair.Cluster)
	}
	return step.Priority, refusal
}

// permitSpec checks the caller's rights against the spec that a step will run, where that is not the one that was
// submitted. The proposer has checked a plain deploy's.
func (l *Ledger) permitSpec(caller api.Caller, pair *Pair, step Step, origin Generation) *api.Error {
	switch {
	case step.Action == api.Rollback, step.Action == api.Cancel:
		return permitReturn(l, caller, pair, step)
	case step.Action == api.Deploy && step.Hotfix != nil:
		return cmp.Or(caller.CheckReads(pair.App, origin.SpecOn(pair.Cluster), pair.Cluster), l.permitSettings(caller, pair, step))
	}
	return nil
}

// permitPause checks the caller's rights against the waiting step that would begin in the place of a paused one.
func (l *Ledger) permitPause(caller api.Caller, pair *Pair, generation uint64, now int64) *api.Error {
	if pair == nil || pair.step(generation) == nil {
		return nil
	}
	paused := pair.step(generation)
	for _, step := range slices.Backward(pair.Steps) {
		switch {
		case step.Generation >= generation, step.HeldBack(), step.Abandoned:
		case step.Settled(), pair.Begun(step), paused.HeldBack(), paused.NotBefore > max(now, step.NotBefore), step.Required:
			return nil
		default:
			return caller.CheckPrivilege(pair.App, l.OriginOf(pair.Cluster, pair.App, step).Spec, []string{pair.Cluster})
		}
	}
	return nil
}

// permitStart checks the caller's rights against the waiting steps that an order would let begin.
func (l *Ledger) permitStart(caller api.Caller, order api.Steering, clusters []string) *api.Error {
	for _, cluster := range clusters {
		pair := l.Pair(cluster, order.App)
		if pair == nil {
			continue
		}
		for _, step := range pair.Steps {
			if !letsBegin(order, step) || step.Settled() || pair.Begun(step) {
				continue
			}
			refusal := caller.CheckPrivilege(pair.App, l.OriginOf(cluster, pair.App, step).Spec, []string{cluster})
			if step.Action != api.Deploy {
				refusal = permitReturn(l, caller, pair, step)
			}
			if refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// letsBegin reports whether an order ends one of a step's waits. A waiver also
// covers the later generations, and a promotion the hotfix that goes ahead of its own.
func letsBegin(order api.Steering, step Step) bool {
	switch order.Verb {
	case api.Resume, api.BreakFreeze:
		return step.Generation == order.Generation
	case api.Waive:
		return step.Generation == order.Generation || step.Generation > order.Generation && !step.HeldBack()
	case api.NextWave:
		return step.Generation == order.Generation || step.Generation == order.Generation-1 && step.Hotfix != nil
	default:
		return false
	}
}

// permitSettings checks a hotfix of settings against each release that the cluster may put them on. That keeps
// its own uses and restore, and the caller's env and files can make it read those for the caller.
func (l *Ledger) permitSettings(caller api.Caller, pair *Pair, hotfix Step) *api.Error {
	if !hotfix.ChangesSettings() {
		return nil
	}
	good, _ := l.ReportedGood(pair)
	mayFallBack := good.Outcome.OnProbation
	for step := range l.past(pair) {
		if step.Generation < good.Generation {
			if !mayFallBack || step.Outcome.State == message.Removed {
				break
			} else if step.Outcome.State == message.Failed {
				continue
			}
			mayFallBack = step.Origin == 0 || !step.ran() || step.Outcome.OnProbation
		}
		origin, _ := l.Generation(pair.App, step.Origin)
		if refusal := caller.CheckReads(pair.App, origin.Spec, pair.Cluster); refusal != nil {
			return refusal
		}
	}
	return nil
}

// permitReturn checks the caller's rights against each release that a rollback or a cancellation may start. Any deployer
// may have a cluster keep its last good release, or what it has reported running when a later deploy is cancelled.
func permitReturn(l *Ledger, caller api.Caller, pair *Pair, step Step) *api.Error {
	if step.Removes() || step.wantsGood() && pair.LastRemoval() == 0 {
		return nil
	}
	starts := []Step{step}
	if step.LastGood && step.Hotfix == nil && !step.wantsGood() {
		starts = append(starts, choice{ledger: l, pair: pair}.candidates(step)...)
	}
	if step.Action == api.Cancel {
		reported, _ := l.Step(pair.Cluster, pair.App, pair.Reported().Generation)
		good, _ := l.ReportedGood(pair)
		starts = slices.DeleteFunc(starts, func(s Step) bool {
			return s.Origin == reported.Origin && reported.Outcome.State != message.Failed || s.Origin == good.Origin
		})
	}
	for _, start := range starts {
		if refusal := caller.CheckPrivilege(pair.App, l.OriginOf(pair.Cluster, pair.App, start).Spec, []string{pair.Cluster}); refusal != nil {
			return refusal
		}
	}
	return nil
}

// hastensBytes reports whether a step would lend its priority to a release that the cluster
// is not known to have: its own, or that of a required step before it.
func (p *Pair) hastensBytes(step Step, abandon bool) bool {
	lacking := func(step Step) bool {
		holding, _ := p.Holding(step.Release)
		return !step.Release.IsZero() && !holding.Whole
	}
	return lacking(step) || !abandon && slices.ContainsFunc(p.Steps, func(earlier Step) bool { return earlier.binding() && lacking(earlier) })
}
