package ledger

import "lodestar/internal/protocol/message"

// Trend is what shows only in the difference between a pair's reports. Forecasts and alerts
// read it, and no rule of the ledger may. Times are Unix seconds.
type Trend struct {
	// Advanced is when a report was made that first showed the generation, or more of its
	// instances healthy than MostHealthy. So one that keeps crashing does not seem to get on.
	Advanced    int64 `cbor:"1,keyasint,omitempty"`
	MostHealthy int   `cbor:"2,keyasint,omitempty"`
	// Rollout, Run and Outage are the latest failures that began and ended between two reports.
	Rollout PastFailure `cbor:"3,keyasint,omitzero"`
	Run     PastFailure `cbor:"4,keyasint,omitzero"`
	Outage  PastFailure `cbor:"5,keyasint,omitzero"`
	// Exit is the latest of an instance.
	Exit PastFailure `cbor:"340,keyasint,omitzero"`
}

// PastFailure is one that was over by the time that the ground heard of it.
type PastFailure struct {
	Heard      int64  `cbor:"1,keyasint"`
	Generation uint64 `cbor:"2,keyasint,omitempty"`
}

// trend compares the latest report's status with what was shown before it.
func (p *Pair) trend(status message.AppStatus, previous *Moment) Trend {
	var lastReport int64
	if previous != nil {
		lastReport = previous.Observed
	}
	var before Sighting
	if p.Shown != nil {
		before = *p.Shown
	}
	trend, was, moment := before.Trend, before.Status, p.site.Moment
	if status.Generation != was.Generation || status.Healthy > trend.MostHealthy {
		trend.Advanced, trend.MostHealthy = min(moment.Observed, moment.Received), status.Healthy
	}
	// After a vouching nothing is shown, and old failures must not pass for news.
	if p.Shown == nil && p.ShownBefore != 0 {
		return trend
	}
	if status.Runs.Failures > was.Runs.Failures && !status.Runs.Failing && !was.Runs.Failing {
		trend.Run = PastFailure{Heard: moment.Received}
	}
	if ended := status.LastDown != 0 && status.LastDown != was.LastDown; ended && !showsOutage(was) && !showsOutage(status) {
		trend.Outage = PastFailure{Heard: moment.Received}
	}
	if status.Exits.Last > was.Exits.Last && status.Exits.Last >= lastReport {
		trend.Exit = PastFailure{Heard: moment.Received}
	}
	for _, outcome := range status.Outcomes {
		wasOpen := outcome.Generation == was.Generation && was.State == message.RollingOut && !was.Reverting
		if unseen := outcome.Generation > was.Generation || wasOpen; unseen && outcome.State == message.Failed && outcome.Generation < status.Generation {
			trend.Rollout = PastFailure{Heard: moment.Received, Generation: outcome.Generation}
		}
	}
	return trend
}

// showsOutage reports whether a status raises an alert that the app is down.
func showsOutage(status message.AppStatus) bool {
	restarted := status.Restarting && !status.GivesCause()
	return status.State.Settled() && status.Down() && status.Old == 0 && !restarted
}
