package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// permit gives the priority that a caller may have for a step that is about to join its pair,
// or refuses the step. origin is the deploy whose spec it runs.
func (l *Ledger) permit(caller api.Caller, submission api.Submission, pair *Pair, step Step, origin Generation) (message.Priority, *api.Error) {
	if step.Action == api.Rollback {
		if refusal := caller.CheckPrivilege(pair.App, origin.Spec, []string{pair.Cluster}); refusal != nil {
			return step.Priority, refusal
		}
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

// hastensBytes reports whether a step would lend its priority to a release that the cluster
// is not known to have: its own, or that of a required step before it.
func (p *Pair) hastensBytes(step Step, abandon bool) bool {
	lacking := func(step Step) bool {
		holding, _ := p.Holding(step.Release)
		return !step.Release.IsZero() && !holding.Whole
	}
	return lacking(step) || !abandon && slices.ContainsFunc(p.Steps, func(earlier Step) bool { return earlier.binding() && lacking(earlier) })
}
