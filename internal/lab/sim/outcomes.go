package sim

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/record"
)

// readOutcomes asks the ground for every app's history. It leaves none if the ground
// does not answer.
func (r *run) readOutcomes() {
	r.outcomes = nil
	n, answered := r.anyReplica(), false
	if n == nil {
		return
	}
	ground.Read(n.ground, administrator, r.outcomesIn, func(events []record.Event, _ error) { r.outcomes, answered = events, true })
	r.world.RunUntil(time.Minute, func() bool { return answered })
}

func (r *run) outcomesIn(view status.View) (events []record.Event, _ error) {
	for _, app := range r.scenario.Apps {
		for page := (api.Page{}); view.Ledger.App(app.Name) != nil; {
			generations, err := view.History(app.Name, page)
			if err != nil {
				return nil, err
			}
			for _, g := range generations {
				page.From = g.Generation - 1
				for _, outcome := range g.Clusters {
					events = append(events, record.Event{
						Kind: record.Outcome, T: record.Seconds(r.now()), Cluster: outcome.Name, App: app.Name, Generation: g.Generation, State: outcome.State,
					})
				}
			}
			if len(generations) == 0 || page.From == 0 {
				break
			}
		}
	}
	return events, nil
}
