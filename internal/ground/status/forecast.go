package status

import (
	"math"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/spec"
)

// forecast is empty if the pair's newest step needs no bytes.
func (v View) forecast(pair *ledger.Pair) planner.Forecast {
	forecast := v.planned(pair)
	if !forecast.Building || forecast.Deferred {
		return forecast
	}
	if known, ok := v.guessOf(pair); !ok || !known.alone {
		// One booking serves all of the generation's clusters.
		var others []*ledger.Pair
		generation, _ := v.Ledger.Generation(pair.App, pair.Newest().Generation)
		for _, cluster := range generation.Clusters {
			other := v.Ledger.Pair(cluster, pair.App)
			if other != nil && cluster != pair.Cluster && other.Newest().Generation == generation.Number {
				others = append(others, other)
			}
		}
		v.prepare(others)
		others = slices.DeleteFunc(others, func(other *ledger.Pair) bool { return !v.unbuilt(other) })
		v.shareGuesses(append([]*ledger.Pair{pair}, others...), true)
	}
	guessed, _ := v.guessOf(pair)
	return v.whenMade(pair, guessed.Forecast, forecast.Making)
}

func (v View) unbuilt(pair *ledger.Pair) bool {
	forecast := v.planned(pair)
	return forecast.Building && !forecast.Deferred
}

func (v View) planned(pair *ledger.Pair) planner.Forecast {
	if !v.needsBytes(pair) {
		return planner.Forecast{}
	}
	return v.Planner.Forecast(v.Ledger.Fleet().Node(pair.Cluster), pair.App)
}

// guess forecasts patches that are not made yet.
func (v View) guess(pairs []*ledger.Pair) map[guessKey]planner.Forecast {
	guesses := make([]custody.Guess, len(pairs))
	for i, pair := range pairs {
		step := pair.Newest()
		holding, _ := pair.Holding(step.Release)
		guesses[i] = custody.Guess{
			App: pair.App, Cluster: v.Ledger.Fleet().Node(pair.Cluster), Priority: step.Priority,
			Bytes: v.patchSize(pair, holding), Release: step.Release, Changed: holding.Added,
		}
		if bytes := v.shortcut(pair, step); bytes > 0 {
			guesses[i].App, guesses[i].Bytes, guesses[i].Changed = apart(pair.App), bytes, changedFor(holding, bytes)
		} else if holding.Shortcut > 0 { // it follows a required upgrade, but is not patched against that
			guesses[i].Bytes, guesses[i].Changed = holding.Shortcut, changedFor(holding, holding.Shortcut)
		}
		// A draft of the release that is on its way adds nothing to what is shipped.
		if saved := v.Ledger.Pair(pair.Cluster, pair.App); saved != nil && lastRelease(saved) == step.Release && !v.planned(saved).Building {
			guesses[i].App, guesses[i].Bytes = pair.App, 0
		}
	}
	forecasts := map[guessKey]planner.Forecast{}
	for i, forecast := range v.Planner.Quote(guesses) {
		forecasts[guessKeyOf(pairs[i])] = forecast
	}
	return forecasts
}

// changedFor guesses the chunks that a patch from another base than the usual one covers, which the ledger does not keep.
func changedFor(holding ledger.Holding, bytes int64) int64 {
	share := min(float64(bytes)/float64(max(holding.Guess, 1)), 1)
	return max(bytes, int64(share*float64(holding.Added)))
}

// shortcut guesses all that a step needs if it passes the upgrades on their way: as a fix, or by following
// one whose patch is not made yet. Otherwise it is zero. Once that patch is made, the planner has left them behind.
func (v View) shortcut(pair *ledger.Pair, step ledger.Step) (bytes int64) {
	held, _, behind := pair.Behind()
	if !behind || step.After != 0 {
		return 0
	}
	last := slices.IndexFunc(pair.Holdings, func(h ledger.Holding) bool { return h.Release == step.Release })
	for i, fix := range slices.Backward(pair.Holdings[:last+1]) {
		if fix.Whole {
			break
		} else if fix.Shortcut == 0 {
			continue
		}
		if _, made := v.Planner.PatchSize(held, fix.Release); made && i < last {
			break
		}
		for _, later := range pair.Holdings[i+1 : last+1] {
			bytes += v.patchSize(pair, later)
		}
		return fix.Shortcut + bytes
	}
	return 0
}

// apart names a guess that waits for none of an app's other bytes.
func apart(app string) string { return app + " (hotfix)" }

// lastRelease is that of the newest step, not counting a hotfix whose second generation is being drafted.
func lastRelease(pair *ledger.Pair) digest.Sum {
	for _, step := range slices.Backward(pair.Steps) {
		if step.Hotfix == nil {
			return step.Release
		}
	}
	return digest.Sum{}
}

func (v View) needsBytes(pair *ledger.Pair) bool {
	carried := v.Ledger.Courier(pair, v.Network).Releases
	for _, step := range slices.Backward(pair.Shipped()) {
		if holding, ok := pair.Holding(step.Release); ok && !pair.Stays(holding) && !slices.Contains(carried, step.Release) && !pair.Begun(*step) {
			return pair.Cluster != spec.GroundName
		}
	}
	return false
}

// patchSize goes by a sample of the release. With none it counts every chunk that changed, since
// nothing else tells an edited file from a new one that took its place.
func (v View) patchSize(pair *ledger.Pair, holding ledger.Holding) int64 {
	if holding.Guess == 0 {
		return holding.Added
	} else if len(pair.Holdings) == 1 {
		return holding.Guess
	}
	// The app's latest patches show how far off a sample is, but only for changes of about their own size.
	var logs, count float64
	var covered int64
	for _, upgrade := range v.Ledger.App(pair.App).Upgrades {
		if size, known := v.Planner.PatchSize(upgrade.Base, upgrade.Target); known && !upgrade.Base.IsZero() && upgrade.Guess > 0 {
			weight := math.Sqrt(float64(upgrade.Guess))
			logs, count = logs+weight*math.Log(float64(max(1, min(size, upgrade.Added)))/float64(upgrade.Guess)), count+weight
			covered = min(holding.Guess, max(covered, 2*upgrade.Guess))
		}
	}
	// The sample was of this release, and the earlier patches may have been of other files.
	ratio := max(math.Exp(logs/max(count, 1)), 0.5)
	return holding.Guess - covered + int64(math.Round(float64(covered)*ratio))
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
	}
	return v.noticeArrival(pair.Site(), max(step.Saved, step.Revised))
}

// noticeArrival is the same for any notice that was saved at some time, and that no report has confirmed.
func (v View) noticeArrival(site *ledger.Site, saved int64) (time.Time, bool) {
	arrives, planned := v.outbound(site.Name, api.Unix(saved))
	if moment := site.Moment; moment != nil && planned && taken(*moment).After(arrives.Add(overdueAfter)) {
		return v.outbound(site.Name, api.Unix(moment.Received))
	}
	return arrives, planned
}

// arrival is when a step's intent and bytes should be on its cluster, by link or by hand.
func (v View) arrival(pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) (time.Time, bool) {
	if step.Release.IsZero() && step.After == 0 && step.Hotfix.Awaited() == 0 {
		forecast = planner.Forecast{} // it waits for no earlier step's bytes
	}
	arrives, known := v.intentArrival(pair, step)
	if forecast.Arrives.After(arrives) {
		arrives = forecast.Arrives
	}
	known = known && (forecast.Bytes == 0 || !forecast.Arrives.IsZero()) && (pair.Begun(step) || len(v.silentOnTheWay(pair, step, forecast)) == 0)
	known = known && (pair.Confirmed(step) || !v.offTheAir(v.Ledger.Fleet().Node(pair.Cluster)))
	if byHand := api.Unix(pair.CarriedUntil); pair.Exported(step) && (!known || byHand.Before(arrives)) {
		return byHand, true
	}
	return arrives, known
}

// describe takes the step's planned time, which may have passed while its report is on the way.
func (v View) describe(pair *ledger.Pair, step ledger.Step, app spec.App, eta *time.Time, forecast planner.Forecast) api.Forecast {
	described := api.Forecast{Bytes: forecast.Bytes, Earlier: forecast.Earlier, Ahead: forecast.Ahead, Estimated: forecast.Building, Hurried: forecast.Hurried, Dearest: Costs(forecast.Largest), Making: v.making(forecast.Making)}
	if !pair.Begun(step) && !pair.Exported(step) {
		described.Cost, described.PaidOver = v.priceOf(pair, step, forecast)
		described.Bearers = v.bearerWait(pair, step, func() planner.Forecast { return forecast })
		described.Silent = v.silentOnTheWay(pair, step, forecast)
		if len(described.Silent) > 0 {
			return described
		}
		described.MissesWindow = missesWindow(v, pair, step, forecast)
	}
	if eta != nil && len(v.cutOffBy(pair.Cluster)) == 0 {
		described.Confirmed = v.notPast(optional(v.inbound(pair.Cluster, *eta)))
	}
	if eta != nil && eta.After(v.now) && (forecast.Bytes > 0 || !pair.Confirmed(step)) && !pair.Exported(step) {
		setback, known := v.Network.Setback(v.Ledger.Fleet().Node(pair.Cluster), forecast.Route)
		described.Cautious = optional(eta.Add(v.throughCalendar(pair, step, app, forecast, setback)), known)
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

// Costs gives them as the API does.
func Costs(costs []depot.Cost) (same []api.Cost) {
	for _, cost := range costs {
		same = append(same, api.Cost(cost))
	}
	return same
}
