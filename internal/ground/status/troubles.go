package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// pastFailureLife is how long a failure is an alert if it was over when the ground heard of it.
// That outlasts a change of leader, and the wait of the packaged Prometheus rules.
const pastFailureLife = 15 * time.Minute

// troublesOf says what is amiss with the rollout that was last shown. A failure's alert
// may stay for weeks, so whatever then ails the release that serves has its own.
func troublesOf(pair *ledger.Pair) (kinds []api.AlertKind) {
	if pair.Shown == nil {
		return nil
	}
	// A relay and the ground note each sound trial too, and so do Files, which say themselves when a user has them stuck.
	note := pair.Shown.Status.Note
	hindered := note != "" && !pair.Site().RelayOrGround && pair.Shown.Status.About != message.NoteAwaitsUser
	switch shown := pair.Shown.Status; {
	case pair.Shown.Moment != nil && shown.State != message.Removed:
		return []api.AlertKind{api.AppMissing}
	case shown.Reverting && shown.Stuck:
		return []api.AlertKind{api.RolloutFailed, api.RolloutStuck}
	case shown.Reverting, shown.State == message.Failed:
		return []api.AlertKind{api.RolloutFailed}
	case shown.Probation.Blind:
		return []api.AlertKind{api.MetricsMissing}
	case shown.State == message.RollingOut && (shown.Stuck || hindered),
		shown.State == message.Removed && shown.Stuck && len(pair.Reported().Waiting) == 0:
		return []api.AlertKind{api.RolloutStuck}
	}
	return nil
}

// missingUnshown is app-missing for a cluster that is behind what a ground had shown before its own loss.
// Status may not go back to that report, and has nothing later.
func missingUnshown(pair *ledger.Pair) (api.Alert, bool) {
	status, moment := pair.Reported(), pair.Site().Moment
	if unshown := pair.Shown == nil && moment != nil && status.Generation < pair.ShownBefore; !unshown || pair.Removed() {
		return api.Alert{}, false
	}
	alert, reported := alertOn(pair, api.AppMissing), taken(*moment)
	alert.Gist = fmt.Sprintf("the cluster has lost its record of generation %d", pair.ShownBefore)
	alert.Message, alert.Since, alert.Reported = strings.TrimSuffix(alert.Gist+": "+status.Note, ": "), reported, &reported
	return alert, true
}

func hasTrouble(pair *ledger.Pair, kind api.AlertKind) bool {
	return slices.Contains(troublesOf(pair), kind)
}

// lacksInstances reports whether an app has fewer healthy instances than it should. A rollout or a
// restart takes some away on purpose. That begins no alert, and ends none until they are back.
func (v View) lacksInstances(pair *ledger.Pair) bool {
	if pair.Shown == nil || pair.Shown.Moment != nil {
		return false
	}
	shown := pair.Shown.Status
	missing := shown.Replicas - shown.Healthy - shown.Old
	var unplanned bool
	switch {
	case shown.State == message.Running:
		missing += shown.Old
		if missing <= 0 {
			return false
		}
		unplanned = !v.restartTakes(pair, missing)
	// Beside a failed or unfinished upgrade of Lodestar runs a program that is not counted.
	case shown.Release == 0 || pair.App == spec.SelfApp:
		return false
	case shown.State == message.Failed && missing > 0:
		unplanned = !v.restartTakes(pair, missing)
	// With `replicas: all`, none are wanted if no machine fits.
	case shown.State == message.RollingOut && (missing > 0 || shown.Healthy+shown.Old == 0):
		unplanned = (shown.Stuck || shown.Healthy+shown.Old == 0 && !v.rolloutTakesAll(pair)) && v.hasServed(pair)
	default:
		return false
	}
	_, open := v.Noted(alertOn(pair, api.AppDegraded).Key())
	return unplanned || open
}

// restartTakes reports whether an operator's restart accounts for some missing instances. One that
// has crashed or fallen sick leaves a note.
func (v View) restartTakes(pair *ledger.Pair, missing int) bool {
	shown := pair.Shown.Status
	return shown.Restarting && !shown.GivesCause() && missing <= v.servingSpec(pair).Rollout.Batch(shown.Replicas)
}

// rolloutTakesAll reports whether the rollout under way accounts for an app with no healthy instance:
// it may replace them all at once, and has not been long about it.
func (v View) rolloutTakesAll(pair *ledger.Pair) bool {
	shown := pair.Shown.Status
	step, _ := v.Ledger.Step(pair.Cluster, pair.App, shown.Generation)
	serving, next := v.servingSpec(pair), v.specOf(pair, step, ledger.Generation{})
	if !next.IsService() {
		return true
	}
	atOnce := min(v.placeable(pair, serving), shown.Replicas) <= next.Rollout.Batch(shown.Replicas)
	return atOnce && taken(*pair.Site().Moment).Sub(v.lastAdvance(pair)) <= overdueAfter
}

// hasServed reports whether an app has had instances that should still be up.
func (v View) hasServed(pair *ledger.Pair) bool {
	return pair.Steps[0].Outcome.State == message.Running && v.servingSpec(pair).IsService()
}

// servingSpec is that of the last generation to have succeeded. A return to the last good release
// names none, so the success before it is taken.
func (v View) servingSpec(pair *ledger.Pair) spec.App {
	step, found := pair.Steps[0], true
	for found && (step.LastGood || step.Outcome.State != message.Running) {
		step, found = v.Ledger.StepBefore(pair.Cluster, pair.App, step.Generation)
	}
	if pair.Steps[0].LastGood {
		return v.Ledger.SpecAsOf(pair, step, pair.Steps[0].Generation)
	}
	return v.specOf(pair, step, ledger.Generation{})
}

// jobFails reports whether a scheduled job's runs fail, cannot start, or have failed unposted.
func (v View) jobFails(pair *ledger.Pair) bool {
	if pair.Shown == nil || pair.Shown.Moment != nil {
		return false
	}
	shown := pair.Shown.Status
	inForce := shown.State == message.Running || shown.State == message.Failed && shown.Release != 0 && pair.App != spec.SelfApp
	switch {
	case shown.Runs.Failing, inForce && shown.Stuck && shown.Replicas == 0:
		return true
	case shown.Runs.Failures == 0:
		return false
	}
	noted, _ := v.Ledger.NotedAlert(alertOn(pair, api.JobFailed).Key())
	return v.isRecent(pair.Shown.Trend.Run) || noted.Gist != "" && noted.Gist != gistOf(noted, shown)
}

func (v View) isRecent(failure ledger.PastFailure) bool {
	return v.now.Sub(api.Unix(failure.Heard)).Abs() < pastFailureLife
}

// pastFailure is the alert of a generation that failed, and was replaced, between two reports.
func (v View) pastFailure(pair *ledger.Pair) (alert api.Alert, recent bool) {
	if pair.Shown == nil || !v.isRecent(pair.Shown.Trend.Rollout) {
		return alert, false
	}
	failure := pair.Shown.Trend.Rollout
	step, _ := v.Ledger.Step(pair.Cluster, pair.App, failure.Generation)
	alert = alertOn(pair, api.RolloutFailed)
	alert.Generation, alert.Since = failure.Generation, api.Unix(min(step.Outcome.Time, failure.Heard))
	alert.Message = fmt.Sprintf("generation %d failed: %s; generation %d has replaced it", failure.Generation, step.Outcome.Note, pair.Shown.Status.Generation)
	return alert, step.Outcome.State == message.Failed
}

// pastOutage is the alert of an app that went down, and came back, between two reports.
func pastOutage(pair *ledger.Pair) api.Alert {
	alert, shown := alertOn(pair, api.AppWasDown), pair.Shown.Status
	alert.Since, alert.Gist = api.Unix(pair.Shown.Trend.Outage.Heard), "was down"
	alert.Message = fmt.Sprintf("it was down between two reports, with 0 of %d healthy", max(1, shown.Replicas))
	if shown.Outage.To != 0 {
		alert.Message += " " + outageText(shown.Outage)
	}
	if shown.LastDown > shown.Outage.To+60 {
		alert.Message += ", last at " + api.Unix(shown.LastDown).Format(time.RFC3339)
	}
	return alert
}

// lossAlerts names the apps of which a cluster has had a newer generation than the ground knows,
// begun or not. Each lasts until an operator says again what is wanted there.
func (v View) lossAlerts(site *ledger.Site) (alerts []api.Alert) {
	for _, pair := range slices.Concat(site.Pairs(), v.Ledger.Unrecorded(site.Name)) {
		reported, known := pair.Reported(), pair.Newest().Generation
		lost := max(pair.Missed, reported.Generation)
		for _, waiting := range reported.Waiting {
			lost = max(lost, waiting.Generation)
		}
		bothRemoved := pair.Newest().Removes() && reported.State == message.Removed && lost == reported.Generation
		if lost <= known || bothRemoved {
			continue
		}
		alert := alertOn(pair, api.GenerationLost)
		alert.Since, alert.Message = v.now, fmt.Sprintf("the cluster has had generation %d, which the ground has lost; deploy what is wanted again, or remove the app", lost)
		if pair.App == spec.SelfApp { // whose removal would take the site back to its package
			alert.Message = fmt.Sprintf("the site has had upgrade %d of Lodestar, which the ground has lost; deploy that program again", lost)
		} else if pair.IsBelowFloor() && lost == pair.LostFloor {
			alert.Message = api.Wait{Kind: api.WaitBelowFloor}.String()
		} else if v.Ledger.Unkept(pair) {
			alert.Kind, alert.Message = api.ReleaseGone, fmt.Sprintf("the cluster runs generation %d, whose release went while it was retired; deploy what is wanted again, or remove the app", reported.Generation)
		}
		alerts = append(alerts, alert)
	}
	return alerts
}

func troubleText(kind api.AlertKind, seen *api.Observed, shown message.AppStatus) string {
	switch kind {
	case api.RolloutFailed:
		return fmt.Sprintf("generation %d failed: %s", seen.Generation, cmp.Or(seen.Reason, "the ground has no record of the cause"))
	case api.RolloutStuck:
		return fmt.Sprintf("generation %d is stuck: %s", seen.Generation, strings.Trim(seen.Reason+"; "+seen.Remnant(), "; "))
	case api.JobFailed:
		if seen.Runs == nil || !seen.Runs.Failing && shown.Stuck {
			return "no run can start: " + seen.Reason
		}
		return seen.Runs.String()
	case api.MetricsMissing:
		return fmt.Sprintf("generation %d stays on probation: %s", seen.Generation, shown.Probation.Waits)
	case api.AppMissing:
		return fmt.Sprintf("the cluster has lost its record of generation %d", seen.Generation)
	}
	serving := *seen
	if seen.State != api.StateRunning {
		serving.State, serving.Healthy, serving.Replicas = api.StateRunning, seen.Serving, max(1, seen.Replicas)
	}
	return serving.Ailment()
}
