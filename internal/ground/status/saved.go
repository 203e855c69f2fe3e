package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Saved describes a generation that is in the ledger, on the clusters where the caller may see it.
func (v View) Saved(app string, number uint64) api.Saved {
	generation, _ := v.Ledger.Generation(app, number)
	saved := api.Saved{App: app, Generation: number, Clusters: []api.Target{}, Warnings: v.SpecWarnings(generation.Spec)}
	var pairs []*ledger.Pair
	for _, cluster := range generation.Clusters {
		if v.sees(app, cluster) {
			pairs = append(pairs, v.Ledger.Touched(ledger.Change{Cluster: cluster, App: app})...)
		}
	}
	v.prepare(pairs)
	var fixes map[string]planner.Forecast
	if first, _ := v.Ledger.Generation(app, number-1); first.Hotfix {
		saved.Hotfix = new(v.Saved(app, first.Number))
	} else if generation.Hotfix {
		fixes = v.guessFixes(pairs, generation)
	}
	for _, pair := range pairs {
		cluster := pair.Cluster
		step, _ := v.Ledger.Step(cluster, app, number)
		forecast := fixes[cluster]
		if pair.Open(step) && (!generation.Hotfix || step.After != 0) {
			forecast = v.forecast(pair)
		}
		limits, _ := v.Ledger.Fleet().Cluster(cluster)
		v.addTarget(&saved, pair, step, generation, forecast, int64(limits.Quota)-pair.Site().Used())
	}
	return withRelease(saved)
}

// Quote describes a generation that is not saved.
func (v View) Quote(app string, draft ledger.Draft) api.Saved {
	saved := api.Saved{App: app, Generation: draft.Generation.Number, Follows: new(v.Ledger.Latest(app)), Warnings: v.SpecWarnings(draft.Generation.Spec)}
	forecasts := v.guessDrafts(draft.Pairs)
	var fixes map[string]planner.Forecast
	if draft.Generation.Hotfix {
		fixes = v.guessFixes(draft.Pairs, draft.Generation)
	}
	for i, pair := range draft.Pairs {
		if draft.Generation.Hotfix && pair.Newest().After == 0 {
			forecasts[guessKeyOf(pair)] = fixes[pair.Cluster]
		}
		v.addTarget(&saved, pair, pair.Newest(), draft.Generation, forecasts[guessKeyOf(pair)], draft.QuotaLeft[i])
	}
	return withRelease(saved)
}

// addTarget adds what a generation means for one cluster, alike whether or not it is saved.
func (v View) addTarget(saved *api.Saved, pair *ledger.Pair, step ledger.Step, generation ledger.Generation, forecast planner.Forecast, quotaLeft int64) {
	target, app := v.target(pair, step, generation), v.specOf(pair, step, generation)
	target.QuotaLeft, saved.Again = quotaLeft, step.Repeated()
	if pair.Open(step) {
		ends := v.plannedEnd(pair, step, app, forecast)
		target.ETA, target.Forecast = v.notPast(ends), v.describe(pair, step, app, ends, forecast)
		target.Probation = v.forecastProbation(step.Action, app, target)
		if v.memo.arrivals != nil { // the planner knows nothing of a draft, so the ones that follow must not ask it
			v.memo.needed[guessKey{cluster: pair.Cluster, app: pair.App, generation: step.Generation}] = target.ETA
			if arrives, known := v.arrival(pair, step, forecast); known {
				v.memo.arrivals[ledger.Change{Cluster: pair.Cluster, App: pair.App}] = arrives
			}
		}
		target.HotfixETA = v.hotfixETA(pair, step, app, target.ETA, forecast)
	}
	if !pair.Begun(step) {
		warnings := v.warnings(pair, step, app, target, forecast)
		if step.Action == api.Deploy && !step.Queued {
			warnings = append(warnings, v.SpreadWarnings(pair.Cluster, pair.App, step.Release, generation)...)
		}
		for _, warning := range warnings {
			saved.Warnings.Add(warning, pair.Cluster)
		}
	}
	saved.Clusters = append(saved.Clusters, target)
}

// guessDrafts books nothing for a step that would join others whose patches are put off.
func (v View) guessDrafts(pairs []*ledger.Pair) map[guessKey]planner.Forecast {
	v.prepare(pairs)
	var booked []*ledger.Pair
	forecasts := map[guessKey]planner.Forecast{}
	for _, pair := range pairs {
		step := pair.Newest()
		switch planned := v.planned(pair); {
		case planned.Deferred && step.Priority != message.Urgent:
			holding, _ := pair.Holding(step.Release)
			planned.Bytes += v.patchSize(pair, holding)
			forecasts[guessKeyOf(pair)] = planned
		case v.needsBytes(pair):
			booked = append(booked, pair)
		}
	}
	maps.Copy(forecasts, v.guess(booked))
	return forecasts
}

func (v View) target(pair *ledger.Pair, step ledger.Step, generation ledger.Generation) api.Target {
	target := outlineOf(pair.Cluster, step, generation)
	if step.Origin != step.Generation && !step.LastGood {
		target.Restores = cmp.Or(step.Settings, step.Origin)
		restored, _ := v.Ledger.Step(pair.Cluster, pair.App, step.Origin)
		target.FailedBefore = restored.Outcome.State == message.Failed
	}
	before := v.stepBefore(pair, step)
	if before.Generation < pair.Since {
		before = ledger.Step{}
	}
	if step.Withdraws(before) && !before.Settled() && !pair.Begun(before) {
		target.Withdraws = before.Generation
	}
	target.Paused, target.Group = step.Paused && !pair.Begun(step), v.groupOf(pair, step)
	if wait := v.obstacleOf(pair, step, v.specOf(pair, step, generation)); !step.Settled() {
		target.Waits, target.Behind = wait.String(), firstRequired(pair, step)
	}
	target.Changes = changes(pair.Cluster, before, step, v.originOf(pair, before, generation), v.originOf(pair, step, generation))
	if step.Hotfix != nil && step.Origin != 0 {
		base, _ := v.Ledger.Generation(pair.App, step.Base)
		target.Changes = append([]string{fmt.Sprintf("a fix to generation %d", step.Base)}, settingChanges(pair.Cluster, base, generation)...)
	}
	if step.LastGood && step.Hotfix == nil && step.Origin == 0 && !v.Ledger.HasGood(pair) {
		target.Changes = []string{"a stop, unless a release has succeeded there unreported"}
	}
	return target
}

// originOf is the deploy that a step runs. That may be latest, which may be unsaved.
func (v View) originOf(pair *ledger.Pair, step ledger.Step, latest ledger.Generation) ledger.Generation {
	if step.ChangesSettings() {
		step.Origin = step.Generation
	}
	if step.Origin != latest.Number {
		latest = v.Ledger.OriginOf(pair.Cluster, pair.App, step)
	}
	return latest
}

func (v View) specOf(pair *ledger.Pair, step ledger.Step, latest ledger.Generation) spec.App {
	app := v.originOf(pair, step, latest).SpecOn(pair.Cluster)
	if step.LastGood { // it keeps those of the version that runs
		app.Needs, app.Uses = nil, nil
	}
	app.Needs = app.AllNeeds().AtLeast(step.Ties.Awaits)
	return app
}

// common is the value that all items share, or else empty.
func common[T any](items []T, value func(T) string) string {
	if len(items) == 0 || slices.ContainsFunc(items, func(item T) bool { return value(item) != value(items[0]) }) {
		return ""
	}
	return value(items[0])
}

// withRelease names the release and the version that all the targets share.
func withRelease(saved api.Saved) api.Saved {
	saved.Release = common(saved.Clusters, func(t api.Target) string { return t.Release })
	saved.Version = common(saved.Clusters, func(t api.Target) string { return t.Version })
	return saved
}
