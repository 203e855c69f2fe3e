package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// WantsHotfix reports whether an app's file asks for a hotfix that a submission does not name: it is an urgent rollback, or an
// urgent deploy of the release that was deployed last, and some target has yet to report the release that it leads to.
func WantsHotfix(l *Ledger, caller api.Caller, submit Submit, now int64) bool {
	submission := submit.Submission
	// Only the first generation of a deploy's hotfix would break a freeze.
	if submission.Hotfix != nil || submission.EffectivePriority() != message.Urgent || submission.BreakFreeze && submission.Action == api.Deploy {
		return false
	}
	// A rollback's hotfix passes over only the latest deploy, so it could start one that To has gone back past.
	if submission.To != 0 {
		return false
	}
	clusters, _ := l.Targets(submission) // Draft refuses it
	chosen := slices.ContainsFunc(clusters, func(cluster string) bool {
		pair := l.Pair(cluster, submission.App)
		switch {
		case pair == nil:
			return false
		case submission.Action == api.Deploy:
			return submission.Spec.Rollout.Hotfix == spec.OnRunning && pair.Newest().Release == submission.ReleaseFor(cluster)
		}
		origin, _ := l.Generation(submission.App, pair.Newest().Origin)
		return submission.Action == api.Rollback && origin.Spec.Rollout.Hotfix == spec.OnRunning
	})
	if !chosen {
		return false
	}
	draft, _ := l.Draft(caller, submit, now)
	return slices.ContainsFunc(draft.Pairs, func(pair *Pair) bool {
		holding, held := pair.Holding(pair.Newest().Release)
		return held && !holding.Whole && l.Pair(pair.Cluster, pair.App) != nil
	})
}

// TakesHotfix reports whether a submission would save a hotfix, and the caller may have that.
func TakesHotfix(l *Ledger, caller api.Caller, submit Submit, now int64) bool {
	parts, _ := l.generations(submit, now)
	if len(parts) < 2 {
		return false
	}
	_, refusal := l.Draft(caller, parts[0], now)
	return refusal == nil
}
