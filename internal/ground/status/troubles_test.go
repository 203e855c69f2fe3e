package status_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const degraded, jobFailed = "app-degraded/nav on a", "job-failed/nav on a"

// later hears a report of cluster a, a minute on, with the status of the fixture's app.
func (r *relayed) later(report message.Report, status message.AppStatus) {
	r.Fixture.Now = r.Fixture.Now.Add(time.Minute)
	status.App, status.Release, report.Machines = lt.App, 1, 3
	report.Apps = []message.AppStatus{status}
	r.Hear("a", report)
}

// note checks the alerts as want does, and puts them on record as the leader would.
func (r *relayed) note(keys ...string) []api.Alert {
	r.t.Helper()
	news := ledger.Alerting{Begun: r.want(keys...)}
	for alert := range r.NotedAlerts() {
		news.Ended = append(news.Ended, alert.Key())
	}
	r.Do(ledger.Command{Alerting: &news})
	clear(r.noted)
	for _, alert := range news.Begun {
		r.noted[alert.Key()] = alert.Since
	}
	return news.Begun
}

func serving(healthy int, note string) message.AppStatus {
	return message.AppStatus{Generation: 1, State: message.Running, Healthy: healthy, Replicas: 3, Note: note}
}

func installed(t *testing.T) *relayed {
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a"))
	r.later(message.Report{}, serving(3, ""))
	return r
}

func TestEveryControllerIsListedAndAlerted(t *testing.T) {
	t.Parallel()
	// The second report is from a cluster that does not name its standbys.
	for standbys, want := range map[byte]string{0b10001: "[down/standby up/ up/ down/ up/standby]", 0: "[down/ up/ up/ down/]"} {
		r := installed(t)
		r.later(message.Report{ControllersDown: message.Bitmap{0b1001}, Standbys: message.Bitmap{standbys}}, serving(3, ""))
		r.want("controller-down/a/controller/0", "controller-down/a/controller/3")
		machines, _ := r.view(lt.Admin).Machines("a")
		var got []string
		for _, controller := range machines[:len(machines)-3] {
			got = append(got, controller.State+"/"+controller.Duty)
		}
		if clusters, _ := r.view(lt.Admin).Clusters(lt.On("a")); fmt.Sprint(got) != want || clusters[0].ControllersDown != 2 || clusters[0].Controllers != len(got) {
			t.Errorf("%v, not %s: %+v", got, want, clusters[0])
		}
	}
}

func TestAClustersProblemExplainsOnlyTheAppsThatItHoldsUp(t *testing.T) {
	t.Parallel()
	r, report := installed(t), message.Report{Problems: []string{"nothing may start", "controller 0 cannot stand by"}}
	for note, cause := range map[string]string{"machine 0: exit status 1": "", "": "", "nothing may start": " < a", "nothing … by": " < a"} {
		r.later(report, serving(2, note))
		r.want("cluster-problem/a", degraded+cause)
	}
}

func TestAMachineThatDiedEarlierExplainsNoCrash(t *testing.T) {
	t.Parallel()
	r, report := installed(t), message.Report{Down: message.Bitmap{1}}
	r.later(report, serving(3, ""))
	r.note("machine-down/a/machine/0")
	r.later(report, serving(2, "machine 1: exit status 1"))
	r.want("machine-down/a/machine/0", degraded)
}

func TestAnAlertsGistChangesWhenThereIsMoreToTell(t *testing.T) {
	t.Parallel()
	type sight struct {
		report message.Report
		status message.AppStatus
	}
	failing := func(failures uint64) sight {
		return sight{status: message.AppStatus{Generation: 1, State: message.Running, Runs: message.Runs{Count: 9, Failures: failures, Failing: true}}}
	}
	wasDown := func(healthy int) sight {
		status := serving(healthy, "")
		status.LastDown = 1
		return sight{status: status}
	}
	problems := func(problems ...string) sight { return sight{message.Report{Problems: problems}, serving(3, "")} }
	for name, c := range map[string]struct {
		before, after sight
		changes       bool
	}{
		"the last instance goes": {sight{status: serving(2, "")}, sight{status: serving(0, "")}, true},
		"one comes back":         {sight{status: serving(0, "")}, sight{status: serving(1, "")}, true},
		"the cause ends":         {sight{message.Report{Down: message.Bitmap{1}}, serving(2, "")}, sight{status: serving(2, "")}, true},
		"all are back":           {wasDown(2), wasDown(3), true},
		"a second problem":       {problems("x"), problems("x", "y"), true},
		"another run fails":      {failing(1), failing(2), true},
		"other last words":       {sight{status: serving(2, "pid 7 died")}, sight{status: serving(2, "pid 8 died")}, false},
		"the same run":           {failing(1), failing(1), false},
	} {
		r := installed(t)
		gist := func(s sight) string {
			r.later(s.report, s.status)
			alerts, _ := r.view(lt.Admin).Alerts()
			return alerts[len(alerts)-1].Gist
		}
		if before, after := gist(c.before), gist(c.after); (before != after) != c.changes {
			t.Errorf("%s: %q, then %q", name, before, after)
		}
	}
}

func TestARunThatFailedBetweenReportsIsAlerted(t *testing.T) {
	t.Parallel()
	r := installed(t)
	hear := func(count, failures uint64, failing bool) {
		r.later(message.Report{}, message.AppStatus{Generation: 1, State: message.Running, Runs: message.Runs{Count: count, Failures: failures, Failing: failing, Why: "exit status 3"}})
	}
	hear(1, 0, false)
	r.note()
	hear(5, 2, false)
	if got := r.note(jobFailed)[0].Message; !strings.Contains(got, "2 did not succeed") {
		t.Error(got)
	}
	r.Fixture.Now = r.Fixture.Now.Add(15 * time.Minute)
	hear(6, 2, false)
	r.note()

	hear(7, 3, true)
	r.note(jobFailed)
	hear(9, 4, false)
	r.note(jobFailed) // until the fourth failure is on record
	r.note()
}

func TestAGenerationThatFailedBetweenReportsIsAlerted(t *testing.T) {
	t.Parallel()
	for _, seenFailed := range []bool{false, true} {
		r := installed(t)
		r.Submit(lt.Deploy(2, "a"))
		r.Submit(lt.Deploy(3, "a"))
		status, want := serving(3, ""), []string{"rollout-failed/nav on a"}
		status.Outcomes = []message.Outcome{{Generation: 2, State: message.Failed, Time: r.Fixture.Now.Unix(), Note: "exit status 3"}}
		if status.Generation, status.State = 2, message.Failed; seenFailed {
			r.later(message.Report{}, status)
			want = nil
		}
		status.Generation, status.State = 3, message.Running
		r.later(message.Report{}, status)
		r.want(want...)
		r.Fixture.Now = r.Fixture.Now.Add(15 * time.Minute)
		r.later(message.Report{}, status) // its outcome is repeated until a receipt arrives
		r.want()
	}
}

func TestARestartAlertsOnlyIfItGoesWrong(t *testing.T) {
	t.Parallel()
	restarting := func(healthy int, note string) message.AppStatus {
		status := serving(healthy, note)
		status.Restarting = true
		return status
	}
	r := installed(t)
	r.later(message.Report{}, restarting(2, ""))
	r.want()
	r.later(message.Report{}, restarting(1, ""))
	r.want(degraded)
	r.later(message.Report{}, restarting(2, "machine 0: exit status 1"))
	r.note(degraded)
	r.later(message.Report{}, restarting(2, ""))
	r.want(degraded)
}

func TestAJobThatWaitsHidesNoServiceThatIsDown(t *testing.T) {
	t.Parallel()
	r, job := installed(t), lt.Deploy(3, "a")
	job.Spec.Job, job.NotBefore = true, r.Fixture.Now.Add(time.Hour)
	r.Submit(lt.Deploy(2, "a"))
	r.Submit(job)
	r.later(message.Report{}, message.AppStatus{Generation: 2, State: message.RollingOut, Replicas: 3, Stuck: true})
	r.want("rollout-stuck/nav on a", degraded)
}

func TestEachGenerationThatTheGroundHasLostIsAlertedUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	ran, waits := serving(3, ""), serving(3, "")
	ran.Generation, waits.Waiting = 2, []message.Waiting{{Generation: 2}}
	for _, status := range []message.AppStatus{ran, waits} {
		r, other := installed(t), status
		status.App, other.App = lt.App, "sonar"
		r.Hear("a", message.Report{Apps: []message.AppStatus{status, other, {App: "gone", Generation: 2, State: message.Removed}}})
		r.want("generation-lost/nav on a", "generation-lost/sonar on a")
		for _, app := range []string{lt.App, "sonar"} {
			removal := lt.Act(api.Remove, "a")
			removal.App = app
			r.Submit(removal)
		}
		if alerts, _ := r.view(lt.Admin).Alerts(); slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.Kind == api.GenerationLost }) {
			t.Errorf("%+v", alerts)
		}
	}
}

func TestALostUpgradeIsNotAdvisedToBeRemoved(t *testing.T) {
	t.Parallel()
	r, own := installed(t), serving(3, "")
	own.App, own.Generation = spec.SelfApp, 2
	r.Hear("a", message.Report{Apps: []message.AppStatus{own}})
	alerts, _ := r.view(lt.Admin).Alerts()
	at := slices.IndexFunc(alerts, func(a api.Alert) bool { return a.Kind == api.GenerationLost })
	if at < 0 || strings.Contains(alerts[at].Message, "remove") {
		t.Errorf("%+v", alerts)
	}
}

func TestARolloutThatIsNotStuckExcusesOnlyTheOutageThatItNeeds(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		r := newRelayed(t)
		for version := range 2 {
			r.Submit(deployWith(lt.App, func(a *spec.App) { a.Replicas = spec.Replicas(replicas) }))
			if version == 0 {
				r.later(message.Report{}, serving(3, ""))
			}
		}
		down := message.AppStatus{Generation: 2, State: message.RollingOut, Replicas: replicas}
		if r.later(message.Report{}, down); replicas == 1 {
			r.want()
			r.Fixture.Now = r.Fixture.Now.Add(20 * time.Minute)
			r.later(message.Report{}, down)
		}
		r.want(degraded)
	}
}

func TestAnOutageBetweenReportsIsAlertedOnce(t *testing.T) {
	t.Parallel()
	r := installed(t)
	hear := func(healthy int, lastDown int64) {
		status := serving(healthy, "")
		status.LastDown = lastDown
		r.later(message.Report{}, status)
	}
	hear(0, 0)
	r.note(degraded)
	hear(3, 2)
	r.note() // that one was seen
	hear(3, 3)
	r.note(wasDown)
	r.Fixture.Now = r.Fixture.Now.Add(15 * time.Minute)
	hear(3, 3)
	r.note()
}

func TestAnOutageIsAlertedThoughTheNextReportFindsARestartUnderWay(t *testing.T) {
	t.Parallel()
	r, status := installed(t), serving(0, "")
	status.Replicas, status.Restarting, status.LastDown = 1, true, 1
	r.later(message.Report{}, status)
	r.want(wasDown)
}
