package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// stayWarnings says where a rollback leaves in place the release that it seems to undo.
func (v View) stayWarnings(pair *ledger.Pair, step ledger.Step, target api.Target) []api.Warning {
	if step.Action != api.Rollback || step.Hotfix != nil {
		return nil
	}
	step, before := step.Certain(), v.stepBefore(pair, step).Certain()
	good, hasGood := v.Ledger.ReportedGood(pair)
	if before.LastGood && hasGood {
		before = good
	}
	const advice = "to leave it, give --to an earlier generation; `lodestar history` lists them"
	switch release := releaseName(before.Release); {
	case len(step.Undone) > 0, before.Origin == 0, before.Action != api.Deploy && before.Outcome.State == message.Failed:
	case step.LastGood && before.Outcome.State == message.Running && !pair.Reported().Reverting && !pair.Reported().Unproven:
		return warning(api.WarnReleaseStays, "generation %d is already the last good one, so release %.12s stays; %s", before.Generation, release, advice)
	case step.LastGood && before.Action == api.Deploy && before.MayHaveBegun(max(v.now.Unix(), step.NotBefore)) && !pair.Reported().Reverting:
		return warning(api.WarnReleaseStays, "if generation %d succeeds before this arrives, its release %.12s stays", before.Generation, release)
	case step.Origin == before.Origin && step.Settings == before.Settings:
		return warning(api.WarnReleaseStays, "nothing changes, and release %.12s stays; %s", release, advice)
	case step.Release == before.Release:
		settings := slices.DeleteFunc(slices.Clone(target.Changes), func(change string) bool { return change == "release" })
		return warning(api.WarnReleaseStays, "release %.12s stays, and only its settings go back (%s); %s", release, cmp.Or(strings.Join(settings, ", "), "none differ"), advice)
	}
	return nil
}

// purgeWarnings says if a purge that has not been reported goes ahead, although a step seems to undo it, or because that takes it through a freeze.
func (v View) purgeWarnings(pair *ledger.Pair, step ledger.Step) []api.Warning {
	if step.Action != api.Rollback && step.Action != api.Cancel && !step.BreaksFreeze {
		return nil
	}
	for _, purge := range pair.Steps {
		if purge.Purge && purge.Generation < step.Generation && !purge.Settled() && !purge.HeldBack() && !step.Withdraws(purge) {
			unless := fmt.Sprintf("`lodestar rollout pause %s --generation %d` gets there first", pair.App, purge.Generation)
			if v.servingSpec(pair).Runtime == spec.Kubernetes {
				unless += ", or it is stuck and --abandon calls it off"
			}
			return warning(api.WarnPurgeStays, "generation %d still deletes the data, unless %s", purge.Generation, unless)
		}
	}
	return nil
}

// undoneWarnings says if a cancellation goes back past another deploy than the one that it cancels.
func undoneWarnings(pair *ledger.Pair, step ledger.Step) []api.Warning {
	if step.Action != api.Cancel {
		return nil
	}
	cancelled := slices.IndexFunc(pair.Steps, func(s ledger.Step) bool { return s.Generation == step.Generation }) - 1
	for _, earlier := range slices.Backward(pair.Steps[:max(cancelled, 0)]) {
		switch {
		case earlier.Generation <= step.Origin, earlier.Settled(), earlier.Generation == step.Settings:
		case earlier.Hotfix != nil && earlier.Generation+1 == pair.Steps[cancelled].Generation:
			return warning(api.WarnAlsoUndone, "no report has shown its hotfix, generation %d, and this undoes that too; roll back with --to %[1]d to keep it", earlier.Generation)
		case earlier.Hotfix != nil, slices.Contains(step.Undone, earlier.Generation), earlier.Removes():
		case earlier.LastGood, earlier.Origin == step.Origin:
			return nil
		case earlier.NotBefore > step.Saved:
			return warning(api.WarnAlsoUndone, "staged generation %d stays superseded; stage it again with `deploy --release %d --at TIME`", earlier.Generation, earlier.Origin)
		case step.LastGood && pair.Begun(earlier):
			return nil
		default:
			return warning(api.WarnAlsoUndone, "waiting generation %d stays superseded, unless it has begun; send it again with `deploy --release %d`", earlier.Generation, earlier.Origin)
		}
	}
	return nil
}

type releaseOf struct {
	app     string
	release digest.Sum
}

// SpreadWarnings says if a deploy takes to a cluster what has failed on another. Its generation need not be saved.
func (v View) SpreadWarnings(cluster, app string, release digest.Sum, deploy ledger.Generation) []api.Warning {
	failure, known := v.memo.failures[releaseOf{app, release}]
	if !known {
		if found, ok := v.Ledger.FailureOf(app, release); ok {
			failure = &found
		}
		v.memo.failures[releaseOf{app, release}] = failure
	}
	if failure == nil || failure.Generation >= deploy.Number || !v.Ledger.Spared(cluster, app, *failure, deploy.Number) {
		return nil
	}
	what := fmt.Sprintf("release %.12s", releaseName(failure.Release))
	// Where that release runs well, only the settings that came with the failure are in doubt.
	if good, _ := v.Ledger.ReportedGood(v.Ledger.Pair(cluster, app)); good.Release == failure.Release {
		proven, _ := v.Ledger.Generation(app, good.Origin)
		failed, _ := v.Ledger.Generation(app, failure.Origin)
		doubted, mended := entryChanges(cluster, proven, failed), entryChanges(cluster, failed, deploy)
		doubted = slices.DeleteFunc(doubted, func(name string) bool { return slices.Contains(mended, name) })
		if len(doubted) == 0 {
			return nil
		}
		what = "this change to " + strings.Join(doubted, ", ")
	}
	spread := api.Warning{Kind: api.WarnFailedElsewhere}
	if v.sees(app, failure.Cluster) {
		spread.FailedOn = failure.Cluster
	}
	spread.Message = fmt.Sprintf("%s failed on %s, as generation %d", what, cmp.Or(spread.FailedOn, "another cluster"), failure.Generation)
	return []api.Warning{spread}
}
