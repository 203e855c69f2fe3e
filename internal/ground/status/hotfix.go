package status

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// worthAHotfix is the least time that a hotfix must save to be offered. It costs a second rollout.
const worthAHotfix = 2 * time.Minute

// Rehearse describes what some submissions would save, up to the first that is refused.
func (v View) Rehearse(submits ...ledger.Submit) (quoted []api.Saved, refusal *api.Error) {
	var hotfix *api.Saved
	v.memo.arrivals = map[ledger.Change]time.Time{}
	refusal = v.Ledger.Rehearse(v.caller, submits, v.now.Unix(), func(before *ledger.Ledger, app string, draft ledger.Draft) {
		view := v
		view.Ledger = before
		if before != v.Ledger {
			view.Shared = &Shared{} // nobody else is to see forecasts of what is not saved
		}
		if saved := view.Quote(app, draft); draft.Generation.Hotfix {
			hotfix = &saved
		} else {
			saved.Hotfix, saved.Follows, hotfix = hotfix, new(v.Ledger.Latest(app)), nil
			quoted = append(quoted, saved)
		}
	})
	alignGroups(quoted, v.memo.arrivals)
	return quoted, refusal
}

// guessFixes forecasts, by cluster, the releases of a hotfix's first generation. Each travels apart from the app's other bytes.
func (v View) guessFixes(pairs []*ledger.Pair, generation ledger.Generation) map[string]planner.Forecast {
	var guesses []custody.Guess
	for _, pair := range pairs {
		at := slices.IndexFunc(pair.Steps, func(s ledger.Step) bool { return s.Generation == generation.Number })
		if at < 0 {
			continue
		}
		release := pair.Steps[at].Release
		if awaited := pair.Steps[at].Hotfix.Awaited(); awaited != 0 {
			deploy, _ := v.Ledger.Step(pair.Cluster, pair.App, awaited)
			release = deploy.Release
		}
		if holding, held := pair.Holding(release); held && !holding.Present() {
			guesses = append(guesses, custody.Guess{App: apart(pair.App), Cluster: v.Ledger.Fleet().Node(pair.Cluster), Priority: message.Urgent, Bytes: v.patchSize(pair, holding)})
		}
	}
	forecasts := map[string]planner.Forecast{}
	for i, forecast := range v.Planner.Quote(guesses) {
		forecasts[v.name(guesses[i].Cluster)] = forecast
	}
	return forecasts
}

// hotfixETA is the api.Target.HotfixETA of a step that is planned to run at some time, if any.
func (v View) hotfixETA(pair *ledger.Pair, step ledger.Step, app spec.App, planned *time.Time, forecast planner.Forecast) *time.Time {
	if step.Priority != message.Urgent || step.Origin == 0 || step.After != 0 || forecast.Bytes == 0 {
		return nil
	}
	possible := pair.App != spec.SelfApp && app.TakesHotfix() && ledger.AwaitedByHotfix(pair, step) == 0
	used, repeats := false, step.Action == api.Rollback
	for _, other := range pair.Steps {
		used = used || other.Hotfix != nil && other.Generation+1 >= step.Generation
		repeats = repeats || other.Generation < step.Generation && other.Release == step.Release
	}
	if behind := repeats || forecast.Earlier > 0; !possible || used || !behind || !v.Ledger.HasGood(pair) {
		return nil
	}
	app.Needs, app.Uses = nil, nil
	sooner := v.notPast(v.plannedEnd(pair, step, app, planner.Forecast{}))
	if sooner == nil || planned != nil && planned.Sub(*sooner) < worthAHotfix {
		return nil
	}
	return sooner
}

// HotfixWarnings names the targets that get only the second generation of a hotfix.
func HotfixWarnings(submission api.Submission, saved api.Saved) (warnings api.Warnings) {
	if submission.Hotfix == nil {
		return nil
	}
	takers := map[string]bool{}
	if saved.Hotfix != nil {
		for _, target := range saved.Hotfix.Clusters {
			takers[target.Name] = true
		}
	}
	for _, target := range saved.Clusters {
		if !takers[target.Name] {
			warnings.Add(api.Warning{Kind: api.WarnNoHotfix, Message: "nothing is known to run that a hotfix could change"}, target.Name)
		}
	}
	return warnings
}

func misfitWarnings(pair *ledger.Pair, step ledger.Step) []api.Warning {
	if !pair.Misfits(step) {
		return nil
	}
	return warning(api.WarnNoHotfix, "newer code runs than the fix was built on, so the change comes with generation %d, which is sent urgently; if that is wrong, give --built-on", step.Generation+1)
}

// stepBefore is the last of the submission before a step's.
func (v View) stepBefore(pair *ledger.Pair, step ledger.Step) ledger.Step {
	before, _ := v.Ledger.StepBefore(pair.Cluster, pair.App, step.Generation)
	if before.Hotfix != nil {
		before, _ = v.Ledger.StepBefore(pair.Cluster, pair.App, before.Generation)
	}
	return before
}
