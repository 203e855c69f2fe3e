package status

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// briefTrial is what a cluster waits between the batches of a return to a release that has served there.
const briefTrial = 10 * time.Second

// eta is when a step should be running. It is now while the report of that is on its way back.
func (v View) eta(pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) *time.Time {
	return v.notPast(v.plannedEnd(pair, step, v.specOf(pair, step, ledger.Generation{}), forecast))
}

func (v View) notPast(planned *time.Time) *time.Time {
	if planned != nil && planned.Before(v.now) {
		return new(v.now)
	}
	return planned
}

// plannedEnd is when a step should be, or should have been, running. It is nil if nobody can tell.
func (v View) plannedEnd(pair *ledger.Pair, step ledger.Step, app spec.App, forecast planner.Forecast) *time.Time {
	begins, known := v.plannedStart(pair, step, app, forecast)
	if !known {
		return nil
	}
	ends := begins.Add(v.trials(pair, step, app))
	if pair.Begun(step) {
		if hasTrouble(pair, api.RolloutStuck) || pair.Reported().Reverting {
			return nil
		}
		if forecast.Bytes == 0 {
			ends = v.lastAdvance(pair).Add(v.trials(pair, step, app))
		}
	}
	if v.unconfirmed(pair, ends) {
		return nil
	}
	return optional(ends, true)
}

// plannedStart is when a step should have all that it waits for.
func (v View) plannedStart(pair *ledger.Pair, step ledger.Step, app spec.App, forecast planner.Forecast) (time.Time, bool) {
	arrives, known := v.arrival(pair, step, forecast)
	wait := v.obstacleOf(pair, step, app)
	heldBack := !pair.Begun(step) && (step.HeldBack() || pair.Misfits(step) || v.misfit(pair, step, app) != "" || v.crowdedOut(pair, app))
	ready := slices.MaxFunc([]time.Time{arrives, wait.until, api.Unix(step.NotBefore), v.requiredEnd(pair, step)}, time.Time.Compare)
	begins, _ := v.admits(pair, step, app, ready)
	return begins, known && !wait.open && !heldBack
}

// unconfirmed reports whether word of something that was planned for a time is overdue.
func (v View) unconfirmed(pair *ledger.Pair, planned time.Time) bool {
	if v.now.Sub(planned) <= overdueAfter {
		return false // with no search for a route
	}
	due, routed := v.inbound(pair.Cluster, planned)
	return !routed || v.now.Sub(due) > overdueAfter
}

// lastAdvance is when the rollout under way was last seen to get on.
func (v View) lastAdvance(pair *ledger.Pair) time.Time {
	if shown := pair.Shown; shown != nil && shown.Moment == nil && shown.Trend.Advanced != 0 {
		return api.Unix(shown.Trend.Advanced)
	}
	if moment := pair.Site().Moment; moment != nil {
		return taken(*moment)
	}
	return v.now
}

// trials is how long the instances that a step has yet to prove must stay healthy, all told.
func (v View) trials(pair *ledger.Pair, step ledger.Step, app spec.App) time.Duration {
	if app.IsFiles() && step.Origin != 0 {
		return v.usersTrials(pair, step)
	}
	if step.Origin == 0 && !step.ChangesSettings() || !app.IsService() {
		return 0
	}
	each := time.Duration(app.Rollout.MinHealthy)
	replicas, healthy := v.placeable(pair, app), 0
	reported := pair.Reported()
	if reported.Generation == step.Generation {
		replicas, healthy = min(replicas, reported.Replicas), reported.Healthy
	}
	// A first install starts all its replicas together.
	if !replacesInstances(pair, step) {
		return each
	}
	var last time.Duration
	if v.hurried(pair, step) {
		last, each = max(0, each-briefTrial), min(each, briefTrial)
	}
	batch := app.Rollout.Batch(replicas)
	remaining := time.Duration((max(0, replicas-healthy)+batch-1)/batch) * each
	// Unless the next batch is starting, the latest is somewhere in its trial.
	if healthy > 0 && healthy+reported.Old >= replicas {
		remaining += each / 2
	}
	return remaining + last
}

// usersTrials is the longest rollout that some Files cause. A user that changes with them waits for them instead.
func (v View) usersTrials(files *ledger.Pair, step ledger.Step) (longest time.Duration) {
	for _, user := range files.Site().Pairs() {
		again := user.Newest()
		if follows := again.Settled() || step.Ties.Group[user.App] == 0; follows && user.Reported().Healthy > 0 {
			if app := v.servingSpec(user); slices.Contains(app.Uses, files.App) {
				again.Generation, again.Action = again.Generation+1, step.Action
				longest = max(longest, v.trials(user, again, app))
			}
		}
	}
	return longest
}

// hurried reports whether a step returns to a release that has served there. Only its last batch then has a whole trial.
func (v View) hurried(pair *ledger.Pair, step ledger.Step) bool {
	if step.Action == api.Deploy || pair.App == spec.SelfApp {
		return false
	}
	served, _ := v.Ledger.Step(pair.Cluster, pair.App, step.Origin)
	return served.Outcome.State == message.Running
}

// replacesInstances reports whether a step should find instances of an earlier one running.
func replacesInstances(pair *ledger.Pair, step ledger.Step) bool {
	for _, earlier := range slices.Backward(pair.Steps) {
		leftNothing := earlier.Outcome.State == message.Failed || earlier.Outcome.State == message.Superseded
		if earlier.Generation < step.Generation && !leftNothing && !earlier.HeldBack() {
			return !earlier.Removes()
		}
	}
	return pair.App == spec.SelfApp
}
