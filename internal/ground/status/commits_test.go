package status_test

import (
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// waved is a version of an app for the canary a, and then b.
func waved(app string, version int, needs ...string) ledger.Submit {
	deploy := lt.Deploy(version, "a", "b")
	deploy.App, deploy.Waves = app, &api.Waves{First: []api.Targets{lt.On("a")}}
	for _, need := range needs {
		deploy.Spec.Needs = deploy.Spec.Needs.AtLeast(spec.Needs{need: 0})
	}
	return ledger.Submit{Submission: deploy, Described: needs, Measure: ledger.Measure{Size: 1}}
}

func onCanary(submit ledger.Submit) ledger.Submit {
	submit.Submission.Targets, submit.Submission.Waves = lt.On("a"), nil
	return submit
}

func commitAs(t *testing.T, d *lt.Fixture, caller api.Caller, submits ...ledger.Submit) uint64 {
	t.Helper()
	result := d.Do(ledger.Command{Caller: &caller, Batch: &ledger.Batch{Submits: submits}})
	if result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	return result.Number
}

// ranFirst is the status of an app whose first generation runs, and whose second has ended as given, or else waits for a need.
func ranFirst(app string, second message.State, cause message.Cause) message.AppStatus {
	status := message.AppStatus{App: app, Generation: 1, State: message.Running, Release: lt.Release(1).Short()}
	switch second {
	case 0:
		status.Waiting = []message.Waiting{{Generation: 2, Reason: message.ForNeed}}
	case message.Failed:
		status.Generation, status.State, status.Cause, status.Good = 2, second, cause, 1
	default:
		status.Generation, status.Release = 2, lt.Release(2).Short()
	}
	return status
}

func expectHalted(t *testing.T, d *lt.Fixture, app, cluster string, want bool) {
	t.Helper()
	rows, _ := view(d, lt.Admin).Status(api.Query{App: app, Targets: lt.On(cluster)})
	endsWait := rows[0].Wait != nil && (rows[0].Wait.WaveIsHalted() || rows[0].Wait.IsForFailure())
	if got := rows[0].Halted && endsWait; got != want {
		t.Errorf("%s on %s is halted: %v, and says %q", app, cluster, rows[0].Halted, rows[0].Pending)
	}
}

func TestAllThatWaitsBehindAFailedMigrationIsHalted(t *testing.T) {
	t.Parallel()
	d := lt.New()
	commitAs(t, d, lt.Admin, waved("schema", 1), waved("api", 1, "schema"), waved("web", 1))
	commitAs(t, d, lt.Admin, waved("schema", 2), waved("api", 2, "schema"))
	commitAs(t, d, lt.Admin, waved("web", 2, "api"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("api", 0, 0), ranFirst("schema", message.Failed, message.InRollout), ranFirst("web", 0, 0)}})
	for _, halted := range []bool{true, false} {
		for _, app := range []string{"api", "web"} {
			expectHalted(t, d, app, "a", halted)
			expectHalted(t, d, app, "b", halted)
		}
		commitAs(t, d, lt.Admin, waved("schema", 3))
	}
}

func TestAMendKeepsItsPlaceOnAWaveThatItsPartnerHasOpened(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		commitAs(t, d, lt.Admin, waved("db", version), waved("web", version, "db"))
	}
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("db", message.Running, 0), ranFirst("web", 0, 0)}})
	expectHalted(t, d, "db", "b", false)
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("db", message.Failed, message.WithGroup), ranFirst("web", message.Failed, message.InRollout)}})
	expectHalted(t, d, "db", "b", true)
	mend := commitAs(t, d, lt.Admin, onCanary(waved("db", 2)), waved("web", 3, "db"))
	expectHalted(t, d, "db", "b", false)
	record, _ := view(d, lt.Admin).Change(mend)
	group := d.Pair("b", "web").Newest().Ties.Group
	if group["db"] != 4 || len(record.Apps) != 3 || record.Apps[1].Clusters[0].Name != "b" {
		t.Errorf("on the later wave its group is %v, and its change has %+v", group, record.Apps)
	}
}

func TestAMendSendsAgainOnlyWhatItsAuthorCould(t *testing.T) {
	t.Parallel()
	own := api.Grant{Role: api.Deployer, Apps: []string{"web"}, Urgent: true}
	for name, c := range map[string]struct {
		other        api.Grant
		sent, breaks bool
	}{
		"a viewer":          {api.Grant{Role: api.Viewer}, false, false},
		"a deployer":        {api.Grant{Role: api.Deployer}, true, false},
		"one who may hurry": {api.Grant{Role: api.Deployer, Urgent: true}, true, true},
	} {
		d, mend := lt.New(), onCanary(waved("web", 3))
		for version := 1; version <= 2; version++ {
			commitAs(t, d, lt.Admin, onCanary(waved("db", version)), onCanary(waved("web", version, "db")))
		}
		mend.Submission.BreakFreeze = true
		commitAs(t, d, api.Caller{Name: "team", Grants: []api.Grant{own, c.other}}, mend)
		d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("db", message.Failed, message.WithGroup), ranFirst("web", message.Failed, message.InRollout)}})
		if db := d.Pair("a", "db").Newest(); db.Generation == 3 != c.sent || db.BreaksFreeze != c.breaks {
			t.Errorf("for %s, db has generation %d, which breaks a freeze: %v", name, db.Generation, db.BreaksFreeze)
		}
	}
}

func TestTheETAOfFilesCountsAUserThatHasAGenerationToCome(t *testing.T) {
	t.Parallel()
	d := lt.New()
	files := deployWith("model", func(a *spec.App) { *a = spec.App{Runtime: spec.OnlyFiles} })
	user := deployWith("web", func(a *spec.App) {
		a.Uses, a.Replicas, a.Rollout.MinHealthy = []string{"model"}, 2, spec.Duration(24*time.Hour)
	})
	d.Submit(files)
	d.Submit(user)
	d.Hear("a", message.Report{Machines: 3, Apps: []message.AppStatus{
		{App: "model", Generation: 1, State: message.Running}, {App: "web", Generation: 1, State: message.Running, Healthy: 2, Replicas: 2},
	}})
	user.NotBefore = d.Now.Add(30 * 24 * time.Hour)
	d.Submit(user)
	eta := view(d, lt.Admin).Saved("model", d.Submit(files).Number).Clusters[0].ETA
	if eta == nil || eta.Sub(d.Now) < 48*time.Hour {
		t.Errorf("%v leaves out the user's rollout of two days", eta)
	}
}

func TestACancellationIsNotHaltedByThePartnerOfWhatHasRun(t *testing.T) {
	t.Parallel()
	d, cancel := lt.New(), lt.Act(api.Cancel, "a")
	for version := 1; version <= 2; version++ {
		commitAs(t, d, lt.Admin, onCanary(waved(lt.App, version)), onCanary(waved("web", version, lt.App)))
	}
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst(lt.App, message.Running, 0), ranFirst("web", message.Running, 0)}})
	d.Submit(lt.Deploy(3, "a"))
	d.Submit(cancel)
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst(lt.App, message.Running, 0), ranFirst("web", message.Failed, message.ByCrew)}})
	expectHalted(t, d, lt.App, "a", false)
}

func TestARevertedAppIsSentAgainWhereItWaitsForItsPartnersWave(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		commitAs(t, d, lt.Admin, waved("db", version), waved("web", version, "db"))
	}
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("db", message.Running, 0), ranFirst("web", 0, 0)}})
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("db", message.Failed, message.WithGroup), ranFirst("web", message.Failed, message.InRollout)}})
	commitAs(t, d, lt.Admin, waved("web", 3, "db"))
	if db := d.Pair("b", "db").Newest(); db.Generation != 3 || !db.Queued {
		t.Errorf("the later wave has generation %d, which waits for its canary: %v", db.Generation, db.Queued)
	}
}

var webTeam = api.Caller{Name: "team", Grants: []api.Grant{{Role: api.Deployer, Apps: []string{"web"}}, {Role: api.Viewer}}}

func TestAMendIsHaltedAtOnceByAPartnerThatItMayNotSendAgain(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		commitAs(t, d, lt.Admin, onCanary(waved("db", version)), onCanary(waved("web", version, "db")))
	}
	d.Hear("a", message.Report{Apps: []message.AppStatus{ranFirst("db", message.Failed, message.WithGroup), ranFirst("web", message.Failed, message.InRollout)}})
	commitAs(t, d, webTeam, onCanary(waved("web", 3, "db")))
	expectHalted(t, d, "web", "a", true)
	rows, _ := view(d, lt.Admin).Status(api.Query{App: "web"})
	if !strings.HasPrefix(rows[0].Pending, "apply the file of db again") {
		t.Errorf("status says %q", rows[0].Pending)
	}
	commitAs(t, d, lt.Admin, onCanary(waved("db", 2)))
	if group := d.Pair("a", "db").Newest().Ties.Group; group["web"] != 3 {
		t.Errorf("once it is sent again, its group is %v", group)
	}
}

func TestATeamRevivesNoMigrationThatItMayNotDeploy(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		job := onCanary(waved("schema", version))
		job.Submission.Spec.Job = true
		commitAs(t, d, lt.Admin, job, onCanary(waved(lt.App, version, "schema")))
	}
	d.Submit(lt.Act(api.Rollback, "a"))
	commitAs(t, d, webTeam, onCanary(waved("web", 1, "schema")))
	if group := d.Pair("a", "schema").Newest().Ties.Group; group[lt.App] != 2 {
		t.Errorf("its group is %v", group)
	}
}

func TestAChangeJoinsNoGenerationThatHadFailedFirst(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		failure message.Outcome
		joined  int
	}{
		"before the change ran": {message.Outcome{Time: 10, Cause: message.InRollout}, 0},
		"with its group":        {message.Outcome{Time: 30, Cause: message.WithGroup}, 0},
		"after the change ran":  {message.Outcome{Time: 30, Cause: message.InRollout}, 1},
	} {
		d := lt.New()
		commitAs(t, d, lt.Admin, onCanary(waved("db", 1)), onCanary(waved("web", 1, "db")))
		mend := commitAs(t, d, lt.Admin, onCanary(waved("db", 2)))
		c.failure.Generation, c.failure.State = 1, message.Failed
		d.Hear("a", message.Report{Apps: []message.AppStatus{
			{App: "db", Generation: 2, State: message.Running, Outcomes: []message.Outcome{{Generation: 2, State: message.Running, Time: 20}}},
			{App: "web", Generation: 1, State: message.Failed, Outcomes: []message.Outcome{c.failure}},
		}})
		record, _ := view(d, lt.Admin).Change(mend)
		if len(record.Joined) != c.joined {
			t.Errorf("with a failure %s, it has joined %+v", name, record.Joined)
		}
	}
}
