package status

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/api"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// forecast is empty if the pair's newest step needs no bytes.
func (v View) forecast(pair *ledger.Pair) planner.Forecast {
	forecast := v.planned(pair)
	if !forecast.Building {
		return forecast
	}
	if _, known := v.guesses[guessKeyOf(pair)]; !known {
		// One booking serves all of the generation's clusters.
		pairs := []*ledger.Pair{pair}
		generation, _ := v.Ledger.Generation(pair.App, pair.Newest().Generation)
		for _, cluster := range generation.Clusters {
			other := v.Ledger.Pair(cluster, pair.App)
			if other != nil && cluster != pair.Cluster && other.Newest().Generation == generation.Number && v.planned(other).Building {
				pairs = append(pairs, other)
			}
		}
		maps.Copy(v.guesses, v.guess(pair.App, pairs))
	}
	return v.guesses[guessKeyOf(pair)]
}

func (v View) planned(pair *ledger.Pair) planner.Forecast {
	if !needsBytes(pair) {
		return planner.Forecast{}
	}
	return v.Planner.Forecast(v.Ledger.Fleet().Node(pair.Cluster), pair.App)
}

type guessKey struct {
	cluster, app string
	generation   uint64
	priority     message.Priority
}

func guessKeyOf(pair *ledger.Pair) guessKey {
	step := pair.Newest()
	return guessKey{pair.Cluster, pair.App, step.Generation, step.Priority}
}

// guess forecasts patches that are not made yet, from the chunks that their releases add.
func (v View) guess(app string, pairs []*ledger.Pair) map[guessKey]planner.Forecast {
	guesses := make([]custody.Guess, len(pairs))
	for i, pair := range pairs {
		step := pair.Newest()
		holding, _ := pair.Holding(step.Release)
		guesses[i] = custody.Guess{Cluster: v.Ledger.Fleet().Node(pair.Cluster), Priority: step.Priority, Bytes: holding.Added}
		if len(pair.Holdings) > 1 {
			guesses[i].Bytes = int64(float64(holding.Added) * v.shrinkage(app))
		}
	}
	forecasts := map[guessKey]planner.Forecast{}
	for i, forecast := range v.Planner.Quote(app, guesses) {
		forecasts[guessKeyOf(pairs[i])] = forecast
	}
	return forecasts
}

func needsBytes(pair *ledger.Pair) bool {
	return pair.Cluster != spec.GroundName && slices.ContainsFunc(pair.Needed(), func(step ledger.Step) bool {
		holding, ok := pair.Holding(step.Release)
		return ok && !holding.Present() && !pair.Begun(step)
	})
}

// shrinkage is the size of an app's latest patches over that of the chunks that
// they stood for, and 1 if there were none.
func (v View) shrinkage(app string) float64 {
	patches, chunks := int64(1), int64(1)
	for _, upgrade := range v.Ledger.App(app).Upgrades {
		if size, known := v.Planner.PatchSize(upgrade.Base, upgrade.Target); known {
			patches, chunks = patches+min(size, upgrade.Added), chunks+upgrade.Added
		}
	}
	return float64(patches) / float64(chunks)
}

// intentArrival is when a step's intent should have reached, or should reach,
// its cluster. A report from after that time that lacks it starts the wait anew.
func (v View) intentArrival(pair *ledger.Pair, step ledger.Step) (time.Time, bool) {
	moment := pair.Site().Moment
	switch confirmed := pair.Confirmed(step); {
	case confirmed && moment == nil:
		return v.now, true
	case confirmed:
		return taken(*moment), true
	case pair.Arrived(step): // on carried media
		return api.Unix(pair.CarriedUntil), true
	}
	arrives, planned := v.outbound(pair.Cluster, api.Unix(max(step.Saved, step.Revised)))
	if moment != nil && planned && taken(*moment).After(arrives.Add(overdueAfter)) {
		return v.outbound(pair.Cluster, api.Unix(moment.Received))
	}
	return arrives, planned
}

// eta is when a step should be running. It stays in the past while the report
// of it is on its way back.
func (v View) eta(pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) *time.Time {
	origin, _ := v.Ledger.Generation(pair.App, step.Origin)
	return v.etaOf(pair, step, origin.SpecOn(pair.Cluster), forecast)
}

func (v View) etaOf(pair *ledger.Pair, step ledger.Step, app spec.App, forecast planner.Forecast) *time.Time {
	begins, planned := v.intentArrival(pair, step)
	if !planned || (step.HeldBack() && !pair.Begun(step)) || (forecast.Bytes > 0 && forecast.Arrives.IsZero()) {
		return nil
	}
	begins = slices.MaxFunc([]time.Time{begins, forecast.Arrives, api.Unix(step.NotBefore)}, time.Time.Compare)
	cluster, _ := v.Ledger.Fleet().Cluster(pair.Cluster)
	replicas := min(int(app.Replicas), cluster.Machines)
	if app.Replicas == spec.All {
		replicas = cluster.Machines
	}
	batch := max(app.Rollout.MaxUnavailable, 1)
	return optional(begins.Add(time.Duration((replicas+batch-1)/batch)*time.Duration(app.Rollout.MinHealthy)), true)
}

func (v View) describe(cluster string, eta *time.Time, forecast planner.Forecast) api.Forecast {
	described := api.Forecast{Bytes: forecast.Bytes, Estimated: forecast.Building}
	if eta != nil {
		described.Confirmed = optional(v.inbound(cluster, *eta))
	}
	for _, hop := range forecast.Route {
		described.Route = append(described.Route, api.Hop{
			From: v.name(hop.From), To: v.name(hop.To), Leaves: *optional(hop.Leaves, true), Arrives: *optional(hop.Arrives, true),
		})
	}
	for _, delay := range forecast.Delays {
		if delayed := v.name(delay.Cluster); v.sees(delay.App, delayed) {
			described.Delays = append(described.Delays, api.Delay{App: delay.App, Cluster: delayed, Seconds: int64(delay.By.Seconds())})
		}
	}
	return described
}

// Saved describes a generation that is in the ledger.
func (v View) Saved(app string, number uint64) api.Saved {
	generation, _ := v.Ledger.Generation(app, number)
	saved := api.Saved{App: app, Generation: number, Clusters: []api.Target{}}
	for _, cluster := range generation.Clusters {
		pair := v.Ledger.Pair(cluster, app)
		if pair == nil {
			continue
		}
		step, _ := v.Ledger.Step(cluster, app, number)
		target := v.target(pair, step, generation)
		if pair.Open(step) {
			forecast := v.forecast(pair)
			target.ETA = v.eta(pair, step, forecast)
			target.Forecast = v.describe(cluster, target.ETA, forecast)
		}
		limits, _ := v.Ledger.Fleet().Cluster(cluster)
		target.QuotaLeft = int64(limits.Quota) - pair.Site().Used()
		saved.Clusters = append(saved.Clusters, target)
	}
	saved.Release = common(saved.Clusters, func(t api.Target) string { return t.Release })
	return saved
}

// Quote describes a generation that is not saved.
func (v View) Quote(app string, draft ledger.Draft) api.Saved {
	saved := api.Saved{App: app, Generation: draft.Generation.Number, Follows: new(uint64)}
	if known := v.Ledger.App(app); known != nil {
		*saved.Follows = known.Newest
	}
	forecasts := v.guess(app, slices.DeleteFunc(slices.Clone(draft.Pairs), func(pair *ledger.Pair) bool { return !needsBytes(pair) }))
	for i, pair := range draft.Pairs {
		step := pair.Newest()
		target := v.target(pair, step, draft.Generation)
		forecast := forecasts[guessKeyOf(pair)]
		target.ETA = v.etaOf(pair, step, v.specOf(pair, step, draft.Generation), forecast)
		target.Forecast, target.QuotaLeft = v.describe(pair.Cluster, target.ETA, forecast), draft.QuotaLeft[i]
		saved.Clusters = append(saved.Clusters, target)
	}
	saved.Release = common(saved.Clusters, func(t api.Target) string { return t.Release })
	return saved
}

func (v View) target(pair *ledger.Pair, step ledger.Step, generation ledger.Generation) api.Target {
	target := api.Target{Name: pair.Cluster, Release: releaseName(step.Release), Wave: generation.Waves.Of(pair.Cluster)}
	if step.Origin != step.Generation {
		target.Restores = step.Origin
	}
	before, _ := v.Ledger.StepBefore(pair.Cluster, pair.App, step.Generation)
	target.Changes = changes(before, step, v.specOf(pair, before, generation), v.specOf(pair, step, generation))
	return target
}

// specOf takes the spec from latest, which may be unsaved, if the step is its.
func (v View) specOf(pair *ledger.Pair, step ledger.Step, latest ledger.Generation) spec.App {
	if step.Origin != latest.Number {
		latest, _ = v.Ledger.Generation(pair.App, step.Origin)
	}
	return latest.SpecOn(pair.Cluster)
}

// common is the value that all items share, or else empty.
func common[T any](items []T, value func(T) string) string {
	if len(items) == 0 || slices.ContainsFunc(items, func(item T) bool { return value(item) != value(items[0]) }) {
		return ""
	}
	return value(items[0])
}
