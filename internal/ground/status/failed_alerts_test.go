package status_test

import (
	"testing"
	"time"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAFailuresAlertHidesNoLaterTrouble(t *testing.T) {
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
