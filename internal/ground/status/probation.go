package status

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// probationOf corrects a fast clock as far as taken does.
func probationOf(reported message.Probation, moment ledger.Moment) *api.Probation {
	if !reported.Open() {
		return nil
	}
	return &api.Probation{
		Until:       optional(taken(moment).Add(time.Duration(reported.Ends-moment.Observed)*time.Second), reported.Ends != 0),
		LeftSeconds: reported.Left, FallsBackTo: reported.Fallback, Waits: reported.Waits,
	}
}

// forecastProbation is nil unless a deploy has one, and a time.
func (v View) forecastProbation(action api.Action, app spec.App, target api.Target) *api.ProbationForecast {
	if action != api.Deploy || app.Rollout.Probation == 0 || target.ETA == nil {
		return nil
	}
	forecast := &api.ProbationForecast{Ends: target.ETA.Add(time.Duration(app.Rollout.Probation))}
	if confirmed := target.Forecast.Confirmed; confirmed != nil {
		forecast.Rollback = optional(v.outbound(target.Name, *confirmed))
	}
	if forecast.Rollback != nil {
		forecast.UnattendedSeconds = max(0, int64(forecast.Rollback.Sub(*target.ETA).Seconds()))
	}
	return forecast
}
