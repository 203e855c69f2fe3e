package status_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAFailuresAlertHidesNoLaterTrouble(t *testing.T) {
	t.Parallel()
	const failed = "rollout-failed/nav on a"
	r := newRelayed(t)
	hear := func(generation uint64, status message.AppStatus) {
		r.Fixture.Now = r.Fixture.Now.Add(time.Minute)
		status.App, status.Generation, status.State, status.Release = "nav", generation, message.Failed, 1
		r.Hear("a", message.Report{Apps: []message.AppStatus{status}})
	}
	r.Submit(lt.Deploy(1, "a"))
	hear(1, message.AppStatus{Healthy: 1, Old: 1, Replicas: 2})
	first := r.want(failed)
	r.Do(ledger.Command{Alerting: &ledger.Alerting{Begun: first}})
	r.noted[failed] = first[0].Since

	hear(1, message.AppStatus{Replicas: 2, Note: "machine 0: exit status 7"})
	if alerts := r.want(failed, "app-degraded/nav on a"); alerts[1].Message != "down, with 0 of 2 healthy: machine 0: exit status 7" || !alerts[0].Since.Equal(first[0].Since) {
		t.Errorf("%+v", alerts)
	}
	hear(1, message.AppStatus{Runs: message.Runs{Failing: true}})
	r.want(failed, "job-failed/nav on a")

	r.Submit(lt.Deploy(2, "a"))
	hear(2, message.AppStatus{})
	if alert := r.want(failed)[0]; alert.Generation != 2 || !alert.Since.Equal(r.Fixture.Now) {
		t.Errorf("%+v", alert)
	}
}

func TestARolloutHidesNoAppThatIsDown(t *testing.T) {
	t.Parallel()
	const stuck, degraded = "rollout-stuck/nav on a", "app-degraded/nav on a"
	r := newRelayed(t)
	hear := func(generation uint64, state message.State, status message.AppStatus) {
		r.Fixture.Now = r.Fixture.Now.Add(time.Minute)
		status.App, status.Generation, status.State, status.Release = "nav", generation, state, 1
		if state.Settled() {
			status.Outcomes = []message.Outcome{{Generation: generation, State: state, Time: r.Fixture.Now.Unix()}}
		}
		r.Hear("a", message.Report{Apps: []message.AppStatus{status}})
	}
	r.Submit(lt.Deploy(1, "a"))
	hear(1, message.RollingOut, message.AppStatus{Replicas: 2, Stuck: true})
	r.want(stuck)
	hear(1, message.Running, message.AppStatus{Healthy: 2, Replicas: 2})
	r.Submit(lt.Deploy(2, "a"))
	hear(2, message.RollingOut, message.AppStatus{Old: 1, Replicas: 2})
	r.want()
	hear(2, message.RollingOut, message.AppStatus{Old: 2, Replicas: 2, Stuck: true})
	r.want(stuck)
	hear(2, message.RollingOut, message.AppStatus{Stuck: true}) // replicas: all, and no machine fits
	r.want(stuck, degraded)
	hear(2, message.RollingOut, message.AppStatus{Replicas: 2, Stuck: true})
	r.noted[degraded] = r.want(stuck, degraded)[1].Since
	hear(2, message.RollingOut, message.AppStatus{Replicas: 2})
	r.want(degraded)
	hear(2, message.RollingOut, message.AppStatus{Healthy: 2, Replicas: 2})
	r.want()
	delete(r.noted, degraded)
	hear(2, message.RollingOut, message.AppStatus{Healthy: 1, Replicas: 2, Reverting: true, Note: "exit status 3"})
	r.want("rollout-failed/nav on a")
}

func TestAPurgeThatAMachineCannotFinishRaisesAnAlert(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a"))
	r.Hear("a", message.Report{Apps: []message.AppStatus{{App: "nav", Generation: 1, State: message.Removed, Stuck: true, Note: "machine 0 cannot delete the app's data"}}})
	r.want("rollout-stuck/nav on a")
}

func TestAStuckRolloutCallsNeitherAJobNorAnUncountedAppDown(t *testing.T) {
	t.Parallel()
	for _, job := range []bool{false, true} {
		r := newRelayed(t)
		save := func(submission api.Submission, status message.AppStatus) {
			r.Fixture.Now = r.Fixture.Now.Add(time.Minute)
			r.Submit(submission)
			status.App, status.Generation, status.Release = "nav", r.Pair("a", "nav").Newest().Generation, 1
			if status.State.Settled() {
				status.Outcomes = []message.Outcome{{Generation: status.Generation, State: status.State, Time: r.Fixture.Now.Unix()}}
			}
			r.Hear("a", message.Report{Apps: []message.AppStatus{status}})
		}
		first, back, second := lt.Deploy(1, "a"), lt.Act(api.Rollback, "a"), lt.Deploy(2, "a")
		first.Spec.Job, back.LastGood, second.Spec.Job = job, true, job
		save(first, message.AppStatus{State: message.Running})
		if job {
			save(back, message.AppStatus{State: message.Running})
		}
		// The app's report is as 1.0 sends it.
		save(second, message.AppStatus{State: message.RollingOut, Replicas: 1, Stuck: job, Note: "no machine fits"})
		r.want("rollout-stuck/nav on a")
	}
}
