package status_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

// sky opens every link for an instant each six hours, with a delay of 20 minutes.
// Bytes take one window more than a notice.
type sky struct {
	status.Network
	fixture *lt.Fixture
}

func (sky) Plan() *contact.Plan { return new(contact.Plan) }

func (sky) Ways() *custody.Ways { return new(custody.Ways) }

func (sky) Relays() []custody.RelayUse { return nil }

func (sky) Setback(contact.Node, []schedule.Hop) (time.Duration, bool) { return 6 * time.Hour, true }

func (s sky) Now() time.Time { return s.fixture.Now }

func (s sky) Arrival(_, _ contact.Node, leaving time.Time) (time.Time, bool) {
	return leaving.Truncate(6 * time.Hour).Add(6*time.Hour + 20*time.Minute), true
}

func (s sky) Forecast(contact.Node, string) planner.Forecast {
	arrives, _ := s.Arrival(0, 0, s.Now().Add(6*time.Hour))
	return planner.Forecast{Bytes: 7, Arrives: arrives}
}

func (s sky) Quote(guesses []custody.Guess) (forecasts []planner.Forecast) {
	for _, guess := range guesses {
		forecast := s.Forecast(guess.Cluster, guess.App)
		forecast.Bytes, forecast.Building = guess.Bytes, true
		forecasts = append(forecasts, forecast)
	}
	return forecasts
}

func (s sky) PatchSize(base, target digest.Sum) (int64, bool) {
	return 20, base == lt.Release(1) && target == lt.Release(2)
}

func TestAGuessFollowsTheAppsEarlierPatches(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{
		Submission: lt.Deploy(2, "a"), Measure: ledger.Measure{Size: 100, Bases: []digest.Sum{lt.Release(1)}, Added: []int64{80}, Guesses: []int64{32}},
	}})
	submit := ledger.Submit{Submission: lt.Deploy(3, "a", "b"), Measure: ledger.Measure{Size: 100, Bases: []digest.Sum{lt.Release(2)}, Added: []int64{40}, Guesses: []int64{16}}}
	draft, _ := d.Draft(lt.Admin, submit, d.Now.Unix())
	quote := view(d, lt.Admin).Quote(lt.App, draft).Clusters
	if upgrade, install := quote[0].Forecast, quote[1].Forecast; upgrade.Bytes != 10 || install.Bytes != 100 || !upgrade.Estimated {
		t.Fatalf("%+v", quote)
	}
}

func view(d *lt.Fixture, caller api.Caller) status.View {
	return (&status.View{Ledger: d.Ledger, Planner: sky{fixture: d}, Network: sky{fixture: d}}).For(caller)
}

func row(t *testing.T, d *lt.Fixture, cluster string) api.Status {
	t.Helper()
	rows, err := view(d, lt.Admin).Status(api.Query{Targets: lt.On(cluster)})
	if err != nil || len(rows) != 1 {
		t.Fatalf("%v, %v", rows, err)
	}
	return rows[0]
}

func TestETA(t *testing.T) {
	t.Parallel()
	d := lt.New()
	start := d.Now
	want := func(after time.Duration) {
		t.Helper()
		if eta := row(t, d, "a").ETA; eta == nil || eta.Sub(start) != after+20*time.Minute+10*time.Second {
			t.Fatalf("eta %v, want the window at %v", eta, after)
		}
	}
	d.Submit(lt.Deploy(1, "a"))
	want(12 * time.Hour)
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 2, message.Running, 1, 2)
	if got := row(t, d, "a"); got.ETA != nil || got.Observed.Release != lt.Release(2).String() {
		t.Fatalf("once running: %+v", got)
	}

	d.Submit(lt.Act(api.Rollback, "a"))
	want(6 * time.Hour)
	d.Now = start.Add(9 * time.Hour)
	if eta := row(t, d, "a").ETA; eta == nil || !eta.Equal(d.Now) {
		t.Fatalf("eta %v, while its report is on the way back", eta)
	}
	d.Report("a", 2, message.Running, 1, 2)
	want(12 * time.Hour) // It was lost.
}

func TestWhatIsCarriedIsDueAtTheEndOfItsJourney(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(lt.Deploy(2, "a"))
	end := d.Now.Add(72 * time.Hour)
	d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "a", Generations: map[string]uint64{lt.App: 2}, Until: end.Unix()}})
	if got := row(t, d, "a"); got.Pending != "on carried media" || got.ETA == nil || got.ETA.Sub(end) != 10*time.Second {
		t.Fatalf("%+v, with the journey ending at %v", got, end)
	}
}

func TestASilentClusterIsShownOverdue(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	start := d.Now
	for _, age := range []time.Duration{0, 6*time.Hour + 30*time.Minute, 7 * time.Hour} {
		d.Now = start.Add(age)
		overdue := age == 7*time.Hour
		clusters, _ := view(d, lt.Admin).Clusters(lt.On("a"))
		machines, _ := view(d, lt.Admin).Machines("a")
		seen := row(t, d, "a").Observed
		if seen.AgeSeconds != int64(age.Seconds()) || seen.Overdue != overdue || clusters[0].Observed.Overdue != overdue || machines[0].Observed.Overdue != overdue {
			t.Errorf("after %v: %+v, %+v, %+v", age, seen, clusters[0].Observed, machines[0].Observed)
		}
	}
}

func TestAFastClockDoesNotKeepAReportFresh(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	report := message.Report{Epoch: 1, Time: d.Now.AddDate(1, 0, 0).Unix(), Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}}
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}})
	d.Now = d.Now.Add(24 * time.Hour)
	if seen := row(t, d, "a").Observed; seen.AgeSeconds != 24*3600 || !seen.Overdue {
		t.Fatalf("%+v", seen)
	}
}

func TestALaterWaveNamesWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	d := lt.New()
	submission := lt.Deploy(1, "a", "b", "c")
	submission.Waves = &api.Waves{First: []api.Targets{lt.On("a", "b")}}
	d.Submit(submission)
	d.Report("a", 1, message.Running, 1)
	if got := row(t, d, "c"); !strings.HasSuffix(got.Pending, "success on b") || got.Halted || got.ETA != nil {
		t.Fatalf("%+v", got)
	}
	d.Report("b", 1, message.Failed)
	if got := row(t, d, "c"); got.Pending != "halted: it failed on b" || !got.Halted {
		t.Fatalf("%+v", got)
	}
}

func TestHistoryPagesAndHoldsAFailuresLog(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 4; version++ {
		d.Submit(lt.Deploy(version, "a"))
	}
	d.Do(ledger.Command{Log: &ledger.Heard[message.Log]{Cluster: "a", Body: message.Log{App: lt.App, Generation: 3, Tail: []byte("boom"), Dropped: 9}}})
	d.Report("a", 3, message.Failed)
	history, err := view(d, lt.Admin).History(lt.App, api.Page{From: 3, Limit: 2})
	if err != nil || len(history) != 2 || history[1].Clusters[0].State != api.StateSuperseded {
		t.Fatalf("%+v, %v", history, err)
	}
	if logs := history[0].Clusters[0].Logs; !reflect.DeepEqual(logs, []api.Log{{Text: "boom", Dropped: 9}}) {
		t.Fatalf("%+v", logs)
	}
}

func TestChangesNameFieldsAndNotValues(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	next := lt.Deploy(1, "a", "b")
	next.Spec.Env, next.Spec.Replicas = map[string]string{"KEY": "value"}, 2
	d.Submit(next)
	saved := view(d, lt.Admin).Saved(lt.App, 2)
	if got := [][]string{saved.Clusters[0].Changes, saved.Clusters[1].Changes}; !reflect.DeepEqual(got, [][]string{{"env.KEY", "replicas"}, {"install"}}) {
		t.Fatal(got)
	}
}

func TestAViewerSeesOnlyWhatItsRolesCover(t *testing.T) {
	t.Parallel()
	d := lt.New()
	other := lt.Deploy(1, "a")
	other.App = "other"
	d.Submit(other)
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a", "b"))
	narrow := view(d, api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Viewer, Apps: []string{lt.App}, Clusters: []string{"a"}}}})
	rows, _ := narrow.Status(api.Query{})
	history, _ := narrow.History(lt.App, api.Page{})
	clusters, _ := narrow.Clusters(api.Targets{})
	audit, _ := narrow.Audit("", "", api.Page{})
	if len(rows) != 1 || len(history[0].Clusters) != 1 || len(clusters) != 1 || len(audit.Entries) != 2 {
		t.Errorf("%+v\n%+v\n%+v\n%+v", rows, history, clusters, audit)
	}
	for _, entry := range audit.Entries {
		if entry.App != lt.App || !reflect.DeepEqual(entry.Clusters, []string{"a"}) {
			t.Errorf("the viewer reads %+v", entry)
		}
	}
	_, historyErr := narrow.History("other", api.Page{})
	_, machinesErr := narrow.Machines("b")
	_, tokensErr := narrow.Tokens()
	for _, err := range []error{historyErr, machinesErr, tokensErr} {
		if api.KindOf(err) != api.Forbidden {
			t.Errorf("got %v, want a refusal", err)
		}
	}
}

func TestAClusterRecoveringStillShowsItsHealthButNoOlderGeneration(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 2, message.Running, 2)
	requestEpoch := func(generation uint64) *api.Observed {
		d.Now = d.Now.Add(time.Hour)
		report := message.Report{Time: d.Now.Unix(), Machines: 3, Down: message.Bitmap{1}, Apps: []message.AppStatus{{App: lt.App, Generation: generation, State: message.Running}}}
		d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1, Report: report}}})
		return row(t, d, "a").Observed
	}
	if seen := requestEpoch(1); seen.Generation != 2 || seen.AgeSeconds != 3600 {
		t.Fatalf("%+v", seen)
	}
	if seen := requestEpoch(2); seen.Healthy != 0 || seen.AgeSeconds != 0 {
		t.Fatalf("%+v", seen)
	}
	if clusters, _ := view(d, lt.Admin).Clusters(lt.On("a")); !clusters[0].Recovering || clusters[0].MachinesDown != 1 {
		t.Fatalf("%+v", clusters[0])
	}
	d.Report("a", 2, message.Running, 2)
	if seen := row(t, d, "a").Observed; seen.Healthy != 1 || seen.Reason != "" {
		t.Fatalf("%+v", seen)
	}
}

func TestAClusterRecoveringShowsNoOldInstanceFromItsLastReport(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	stuck := message.AppStatus{App: lt.App, Generation: 1, State: message.RollingOut, Replicas: 2, Old: 1, Stuck: true}
	d.Hear("a", message.Report{Apps: []message.AppStatus{stuck}})
	d.Now, stuck.Old = d.Now.Add(time.Hour), 0
	report := message.Report{Time: d.Now.Unix(), Apps: []message.AppStatus{stuck}}
	d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1, Report: report}}})
	if seen := row(t, d, "a").Observed; seen.AgeSeconds != 0 || seen.Healthy+seen.Old+seen.Serving != 0 {
		t.Fatalf("%+v", seen)
	}
}

func TestAWaveIsHaltedOnceItsCanaryHasSkippedTheGeneration(t *testing.T) {
	t.Parallel()
	d := lt.New()
	submission := lt.Deploy(1, "a", "b")
	submission.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
	d.Submit(submission)
	d.Submit(lt.Deploy(2, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Running, Outcomes: []message.Outcome{
		{Generation: 1, State: message.Superseded}, {Generation: 2, State: message.Running},
	}}}})
	if got := row(t, d, "b"); got.Pending != "halted: a newer generation superseded it on a" || !got.Halted {
		t.Fatalf("%+v", got)
	}
}

func (sky) Charter() message.Charter { return message.Charter{Version: 1} }

func TestAReplicaThatLacksTheNewestPlanDoesNotShowTheOld(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: lt.Fleet(), Charter: &message.Charter{Version: 2}}})
	if _, err := view(d, lt.Admin).Contacts("", time.Hour); api.KindOf(err) != api.Unavailable {
		t.Fatalf("got %v", err)
	}
}

func TestAFastClockCannotDateAReportAfterItsArrival(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	report := message.Report{Index: 1, Time: d.Now.Add(time.Hour).Unix(), Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}}
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}})
	clusters, _ := view(d, lt.Admin).Clusters(lt.On("a"))
	if app, cluster := row(t, d, "a").Observed.Time, clusters[0].Observed.Time; !app.Equal(d.Now) || !cluster.Equal(d.Now) {
		t.Errorf("a report that arrived at %v is dated %v and %v", d.Now, app, cluster)
	}
}

func TestAForecastSaysWhenAFailedWindowWouldHaveItRun(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	if target := view(d, lt.Admin).Saved(lt.App, 1).Clusters[0]; target.Forecast.Cautious == nil || target.Forecast.Cautious.Sub(*target.ETA) != 6*time.Hour {
		t.Fatalf("%+v", target)
	}
}

func TestAFirstInstallThatIsReportedWaitingHasItsReportsTime(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Hear("a", message.Report{})
	if got := row(t, d, "a"); got.Observed != nil || got.Reported != nil {
		t.Fatalf("a report without the app gave %+v", got)
	}
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Reason: message.ForRelease}}}}})
	d.Now = d.Now.Add(time.Minute)
	if got := row(t, d, "a"); got.Observed != nil || got.Reported == nil || got.Reported.AgeSeconds != 60 {
		t.Fatalf("while it waits: %+v", got)
	}
	d.Report("a", 1, message.Running, 1)
	if got := row(t, d, "a"); got.Observed == nil || got.Reported != nil {
		t.Fatalf("once it runs: %+v", got)
	}
}

func TestBehindAStuckUpgradeTheOlderInstancesCountAsHealthy(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stuck, reverting bool
		healthy          int
	}{{false, false, 1}, {true, false, 3}, {true, true, 1}} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		shown := message.AppStatus{App: lt.App, Generation: 1, State: message.RollingOut, Healthy: 1, Old: 2, Replicas: 3, Stuck: c.stuck, Reverting: c.reverting}
		d.Hear("a", message.Report{Apps: []message.AppStatus{shown}})
		if seen := row(t, d, "a").Observed; seen.Healthy != c.healthy || seen.Old != 2 || seen.Serving != 3 {
			t.Errorf("%+v shows as %+v", c, seen)
		}
	}
}
