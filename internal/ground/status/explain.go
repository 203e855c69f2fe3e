package status

import (
	"lodestar/api"
	"lodestar/internal/ground/planner"
)

// Explain says where the newest generation is, for each matching cluster.
func (v View) Explain(query api.Query) ([]api.Journey, error) {
	if err := v.checkApp(query.App); err != nil {
		return nil, err
	}
	rows, err := v.Status(query)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, api.Errorf(api.NotFound, "%s was never deployed to those clusters", query.App)
	}
	journeys := make([]api.Journey, len(rows))
	for i, row := range rows {
		pair := v.Ledger.Pair(row.Cluster, row.App)
		if pair == nil {
			journeys[i] = api.Journey{Status: row, Outcome: api.Outcome{Name: row.Cluster, State: api.StateUnknown, Reason: "deploy it again, or remove it"}}
			continue
		}
		step := pair.Newest()
		generation, _ := v.Ledger.Generation(row.App, step.Generation)
		journey := api.Journey{
			Status: row, Saved: api.Unix(step.Saved), By: generation.By, IntentArrived: pair.Confirmed(step),
			Outcome: v.outcome(row.App, row.Cluster, generation),
		}
		report, _ := pair.Site().Latest()
		journey.Problems = v.VeiledProblems(row.Cluster, report.Problems)
		if required, ok := v.Ledger.Step(row.Cluster, row.App, step.After); ok && !required.Settled() {
			journey.After = step.After
		}
		var forecast planner.Forecast
		if !v.awaitsLost(pair, step) {
			forecast = v.forecast(pair)
		}
		ends, app := row.ETA, v.specOf(pair, step, generation)
		if ends != nil {
			ends = v.plannedEnd(pair, step, app, forecast)
		}
		journey.Forecast = v.describe(pair, step, app, ends, forecast)
		if !journey.IntentArrived {
			journey.IntentDue = optional(v.arrival(pair, step, planner.Forecast{}))
		}
		for _, place := range forecast.Places {
			journey.Places = append(journey.Places, api.Place{
				Name: v.name(place.Node), Held: place.Held, Sending: place.Sending, AsOf: optional(place.AsOf, !place.AsOf.IsZero()),
			})
		}
		journeys[i] = journey
	}
	return journeys, nil
}
