package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// judged adds to a row its kind of app, and a verdict without the actions, which differ by caller.
func (v View) judged(pair *ledger.Pair, row api.Status) api.Status {
	// A removal, or a return to the last good release, has no spec of its own.
	for _, step := range slices.Backward(pair.Steps) {
		if step.Origin != 0 {
			app := v.specOf(pair, step, ledger.Generation{})
			row.Team, row.Job, row.Scheduled, row.Files = step.Team, app.Job, app.Schedule != "", app.IsFiles()
			break
		}
	}
	verdict := &row.Verdict
	if row.Observed != nil {
		verdict.Observed, verdict.Cause = observedState(pair.Shown.Status, row.Observed)
	}
	verdict.State = verdict.Observed
	if waits(row) {
		verdict.State, verdict.Cause = v.waitingState(pair, row), row.Pending
	}
	causes := []string{verdict.Cause}
	for _, earlier := range row.Before {
		if !earlier.Paused {
			causes = append(causes, fmt.Sprintf("generation %d may start first", earlier.Generation))
			break // hundreds may be staged, and Before has them all
		}
	}
	if row.PauseMissed {
		causes = append(causes, "its pause came too late")
	}
	if row.Hold != "" {
		causes = append(causes, "held by the crew: "+row.Hold)
	}
	verdict.Cause = strings.TrimPrefix(strings.Join(causes, "; "), "; ")
	// A fix that is on its way does not make a failure old news.
	ails := slices.Contains([]string{api.StateFailed, api.StateDown, api.StateStuck, api.StateDegraded}, verdict.Observed)
	_, missing := missingUnshown(pair)
	verdict.Attention = ails || row.Halted || missing || hasTrouble(pair, api.AppMissing)
	return row
}

// waits is true until a report shows that the desired generation has begun.
func waits(row api.Status) bool {
	return row.Observed == nil || row.Observed.Generation < row.Desired.Generation
}

func observedState(reported message.AppStatus, seen *api.Observed) (state, cause string) {
	switch {
	case seen.Stuck:
		return api.StateStuck, seen.Reason
	case reported.State == message.Running && reported.Runs.Failing:
		return api.StateFailed, seen.Runs.String()
	case reported.State == message.Running && reported.Stuck && reported.Replicas == 0:
		return api.StateFailed, "no run can start: " + seen.Reason
	}
	return seen.Condition(), cmp.Or(seen.Reason, seen.Ailment(), seen.Probation.String())
}

func (v View) waitingState(pair *ledger.Pair, row api.Status) string {
	arrived := func(waiting message.Waiting) bool {
		return waiting.Generation == row.Desired.Generation && waiting.Reason != message.ForRelease
	}
	step := pair.Newest()
	switch {
	case row.Halted:
		return api.StateHalted
	case slices.ContainsFunc(pair.Reported().Waiting, arrived), step.NotBefore > v.now.Unix(),
		step.Needs && !v.needsOf(pair, v.specOf(pair, step, ledger.Generation{})).IsZero():
		return api.StateWaiting
	}
	return api.StatePending
}

// Actions lists what the caller could usefully do to a row.
func (v View) Actions(row api.Status) (actions []string) {
	if !v.caller.May(api.Deployer, row.App, row.Cluster) {
		return nil
	}
	begun, open := row.Observed != nil && !row.Files, waits(row)
	ownInstances := !row.Job && row.App != spec.SelfApp
	for _, action := range []struct {
		name    string
		applies bool
	}{
		{string(api.Deploy), true},
		{string(api.Rollback), row.Desired.Generation != 0},
		{string(api.Remove), true},
		{string(api.Cancel), open && row.Desired.Action == api.Deploy},
		{string(api.Pause), open && !row.Paused},
		{string(api.Resume), open && row.Paused},
		{string(api.NextWave), open && row.Queued},
		{string(api.Reprioritise), open},
		{string(api.BreakFreeze), row.Frozen && v.caller.CheckUrgent(row.App, row.Cluster) == nil},
		{string(api.Waive), row.Behind != 0},
		{message.ReadLogs.String(), begun},
		{message.Fetch.String(), begun},
		{message.Restart.String(), begun && ownInstances && row.Observed.Release != ""},
	} {
		if action.applies {
			actions = append(actions, action.name)
		}
	}
	return actions
}
