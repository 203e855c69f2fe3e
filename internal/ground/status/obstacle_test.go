package status_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAForecastAllowsForWhatIsKnownToHoldAGenerationBack(t *testing.T) {
	t.Parallel()
	week := lt.New().Now.AddDate(0, 0, 7)
	staged := func(app string, required bool) api.Submission {
		submission := lt.Deploy(2, "a")
		submission.App, submission.NotBefore, submission.Required = app, week, required
		return submission
	}
	needsDB := lt.Deploy(3, "a")
	needsDB.Spec.Needs = map[string]uint64{"db": 2}
	db := func(submission api.Submission) api.Submission {
		submission.App = "db"
		return submission
	}
	for words, c := range map[string]struct {
		before func(*lt.Fixture)
		last   api.Submission
		timed  bool
	}{
		"behind required generation 1": {func(d *lt.Fixture) { d.Submit(staged(lt.App, true)) }, lt.Deploy(3, "a"), true},
		"spacewalk":                    {func(d *lt.Fixture) { d.Hear("a", message.Report{Hold: "spacewalk"}) }, lt.Deploy(3, "a"), false},
		"an earlier hook": {func(d *lt.Fixture) {
			d.Submit(lt.Deploy(1, "a"))
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Reason: message.ForHook}}}}})
		}, lt.Deploy(3, "a"), false},
		"needs generation 2 of db": {func(d *lt.Fixture) {
			d.Submit(db(lt.Deploy(1, "a")))
			d.Submit(staged("db", false))
		}, needsDB, true},
		"has not been deployed": {func(d *lt.Fixture) { d.Submit(db(lt.Deploy(1, "a"))) }, needsDB, false},
		"was rolled back": {func(d *lt.Fixture) {
			d.Submit(db(lt.Deploy(1, "a")))
			d.Submit(db(lt.Deploy(2, "a")))
			d.Submit(db(lt.Act(api.Rollback, "a")))
		}, needsDB, false},
		"on carried media": {func(d *lt.Fixture) {
			d.Submit(lt.Deploy(3, "a"))
			d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "a", Generations: map[string]uint64{lt.App: 1}, Until: week.Unix()}})
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1}}}}})
		}, lt.Deploy(3, "a"), true},
	} {
		d := lt.New()
		c.before(d)
		draft, _ := d.Draft(lt.Admin, ledger.Submit{Submission: c.last}, d.Now.Unix())
		quoted := view(d, lt.Admin).Quote(lt.App, draft).Clusters[0]
		d.Submit(c.last)
		rows, _ := view(d, lt.Admin).Status(api.Query{App: lt.App})
		for said, eta := range map[string]*time.Time{"a dry run: " + quoted.Waits: quoted.ETA, "status: " + rows[0].Pending: rows[0].ETA} {
			if !strings.Contains(said, words) || (eta != nil) != c.timed || c.timed && eta.Before(week) {
				t.Errorf("%s, with the ETA %v; want %q", said, eta, words)
			}
		}
	}
}

func TestADeployAfterAJourneyIsNotSaidToWaitForItsMedia(t *testing.T) {
	t.Parallel()
	for after, waits := range map[time.Duration]bool{time.Hour: true, 73 * time.Hour: false} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "a", Generations: map[string]uint64{lt.App: 1}, Until: d.Now.Add(72 * time.Hour).Unix()}})
		d.Now = d.Now.Add(after)
		d.Submit(lt.Deploy(1, "a"))
		if got := row(t, d, "a").Pending; strings.Contains(got, "carried media") != waits {
			t.Errorf("%v into a journey of three days: %q", after, got)
		}
	}
}

func TestAForecastPastTheLastYearCanBeShown(t *testing.T) {
	t.Parallel()
	d, late := lt.New(), lt.Deploy(1, "a")
	late.NotBefore = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	d.Submit(late)
	if _, err := json.Marshal([]any{view(d, lt.Admin).Saved(lt.App, 1), row(t, d, "a")}); err != nil {
		t.Fatal(err)
	}
}

func TestWhatAGenerationWithdrawsIsNamed(t *testing.T) {
	t.Parallel()
	d, purge := lt.New(), lt.Act(api.Remove, "a")
	purge.Purge, purge.NotBefore = true, d.Now.AddDate(0, 0, 7)
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(purge)
	d.Submit(lt.Deploy(2, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 2, Revision: 1}}}}})
	history, _ := view(d, lt.Admin).History(lt.App, api.Page{})
	if said := history[1].Clusters[0].Reason; view(d, lt.Admin).Saved(lt.App, 3).Clusters[0].Withdraws != 2 || said != "withdrawn by generation 3" {
		t.Fatal(said)
	}
}

func TestAPauseThatALostResumptionEndedIsNotShown(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Pause, App: lt.App}})
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Revision: 2}}}}})
	if got := row(t, d, "a"); got.Halted || !strings.Contains(got.Pending, "pause it again") {
		t.Fatalf("%+v", got)
	}
}

func TestAFetchIsSaidToHoldUpADuePurgeAndWhatFollowsIt(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	purge := lt.Act(api.Remove, "a")
	purge.Purge, purge.NotBefore = true, d.Now.Add(time.Minute)
	d.Submit(purge)
	id := d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "fetch", App: lt.App, Targets: lt.On("a"), Path: "dump"}}).Number
	report := func(reason message.Reason) {
		d.Hear("a", message.Report{Apps: []message.AppStatus{{
			App: lt.App, Generation: 1, State: message.Running, Waiting: []message.Waiting{{Generation: 2, Reason: reason}},
		}}})
	}
	expect := func(when string, waits bool) {
		draft, _ := d.Draft(lt.Admin, ledger.Submit{Submission: lt.Deploy(3, "a")}, d.Now.Unix())
		quoted := view(d, lt.Admin).Quote(lt.App, draft).Clusters[0]
		rows, _ := view(d, lt.Admin).Status(api.Query{App: lt.App})
		if strings.Contains(quoted.Waits, "fetched") != waits || (quoted.ETA == nil) != waits || waits && rows[0].Pending != quoted.Waits {
			t.Errorf("%s, a dry run says %q with the ETA %v, and status says %q", when, quoted.Waits, quoted.ETA, rows[0].Pending)
		}
	}
	report(message.ForTime)
	expect("before the purge is due", false)
	d.Now = d.Now.Add(2 * time.Minute)
	expect("once it is due", true)
	report(message.ForFetch)
	expect("once that is reported", true)
	d.Do(ledger.Command{Caller: &lt.Admin, Discard: &id})
	expect("once the fetch has ended", false)
}

func TestAGenerationIsDescribedOnlyWhereTheCallerMaySeeIt(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	team := api.Caller{Grants: []api.Grant{{Role: api.Deployer, Clusters: []string{"a"}}}}
	if targets := view(d, team).Saved(lt.App, 1).Clusters; len(targets) != 1 || targets[0].Name != "a" {
		t.Fatal(targets)
	}
}

func TestAWaveThatNobodyPausedIsNotCalledPaused(t *testing.T) {
	t.Parallel()
	d, waved := lt.New(), lt.Deploy(1, "a", "b")
	waved.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
	for _, want := range []string{"its wave has not opened", "withdrawn by generation 2"} {
		d.Submit(waved)
		d.Hear("b", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Reason: message.ForResume}}}}})
		if said := row(t, d, "b").Waiting[0].Reason; said != want {
			t.Errorf("%q, not %q", said, want)
		}
	}
}

func TestAWaveThatALostPromotionOpenedIsNotSaidToWait(t *testing.T) {
	t.Parallel()
	d, deploy := lt.New(), lt.Deploy(1, "a", "b")
	deploy.Waves = &api.Waves{First: []api.Targets{{Clusters: []string{"a"}}}}
	d.Submit(deploy)
	d.Hear("b", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Revision: 1, Reason: message.ForTime}}}}})
	if got := row(t, d, "b"); got.Halted || !strings.Contains(got.Pending, "was opened") {
		t.Fatalf("%+v", got)
	}
}
