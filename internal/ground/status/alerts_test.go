package status_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const relayNode = 9

// relayed is a fleet whose clusters a and b lie behind one relay, and c does not.
type relayed struct {
	sky
	*lt.Fixture
	t        *testing.T
	began    time.Time
	plan     *contact.Plan
	relay    custody.RelayUse
	loads    []schedule.Load
	surveys  map[contact.Link]contact.Survey
	troubles [3]replica.Trouble
	noted    map[string]time.Time
}

func newRelayed(t *testing.T) *relayed {
	d := lt.New()
	fleet := lt.Fleet()
	fleet.Relays = []spec.Relay{{Site: spec.Site{Name: "hub", Node: relayNode}, Storage: 1000}}
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
	r := &relayed{sky: sky{fixture: d}, Fixture: d, t: t, began: d.Now, noted: map[string]time.Time{}}
	r.open(0, 100*24*time.Hour)
	r.hearAll()
	return r
}

// open plans one window on every link, counted from the fleet's beginning.
func (r *relayed) open(from, until time.Duration) {
	var planned contact.Schedule
	for _, link := range [][2]contact.Node{{1, relayNode}, {relayNode, 2}, {relayNode, 3}, {1, 4}} {
		for range 2 {
			link[0], link[1] = link[1], link[0]
			planned.Contacts = append(planned.Contacts, contact.Contact{From: link[0], To: link[1], Start: r.began.Add(from), End: r.began.Add(until), Rate: 1000, Delay: time.Minute})
		}
	}
	var err error
	if r.plan, err = contact.NewPlan(planned); err != nil {
		r.t.Fatal(err)
	}
}

func (r *relayed) hearAll() {
	r.relay = custody.RelayUse{Node: relayNode, AsOf: r.Fixture.Now}
	for _, cluster := range []string{"a", "b", "c"} {
		r.Hear(cluster, message.Report{Machines: 3})
	}
}

type network struct {
	sky
	*relayed
}

func (n network) Plan() *contact.Plan        { return n.plan }
func (n network) Router() *contact.Router    { return n.plan.Router([]contact.Node{relayNode}) }
func (n network) Loads() []schedule.Load     { return n.loads }
func (n network) Relays() []custody.RelayUse { return []custody.RelayUse{n.relay} }
func (n network) Status() replica.Status     { return replica.Status{} }

func (n network) Survey(l contact.Link) (contact.Survey, bool) {
	survey, strays := n.surveys[l]
	return survey, strays
}

func (n network) TroubleOf(index int) replica.Trouble { return n.troubles[index] }

func (n network) Forecast(contact.Node, string) planner.Forecast {
	return planner.Forecast{Bytes: 7, Arrives: n.Now().Add(time.Hour)}
}

func (n network) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) {
	return n.plan.Earliest(contact.Query{From: from, At: leaving}).Arrival(to)
}

func (r *relayed) view(caller api.Caller) status.View {
	n := network{r.sky, r}
	return (&status.View{
		Ledger: r.Ledger, Planner: n, Network: n, Group: n, Started: func() time.Time { return r.began },
		Noted: func(key string) (time.Time, bool) { return r.noted[key], !r.noted[key].IsZero() },
	}).For(caller)
}

func (r *relayed) row(cluster string) api.Status {
	rows, _ := r.view(lt.Admin).Status(api.Query{Targets: lt.On(cluster)})
	return rows[0]
}

// want checks the alerts' keys in order, each followed by any cause.
func (r *relayed) want(keys ...string) []api.Alert {
	r.t.Helper()
	alerts, _ := r.view(lt.Admin).Alerts()
	var got []string
	for _, alert := range alerts {
		got = append(got, strings.TrimSuffix(alert.Key()+" < "+alert.Cause, " < "))
		if alert.Message == "" || alert.Since.IsZero() || alert.Since.After(r.Fixture.Now) {
			r.t.Errorf("%+v lacks a message or a beginning", alert)
		}
	}
	if !slices.Equal(got, keys) {
		r.t.Fatalf("the alerts are\n%q, not\n%q", got, keys)
	}
	return alerts
}

func app(generation uint64, state message.State, healthy int, note string) []message.AppStatus {
	return []message.AppStatus{{App: lt.App, Generation: generation, State: state, Healthy: healthy, Replicas: 2, Note: note}}
}

func TestAlertsPutCausesBeforeSymptoms(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.want()
	r.Submit(lt.Deploy(1, "a", "b", "c"))
	r.Hear("a", message.Report{Machines: 3, Down: message.Bitmap{0b110}, Retired: message.Bitmap{0b100}, Apps: app(1, message.Running, 1, "")})
	r.Hear("b", message.Report{Machines: 3, ControllersDown: message.Bitmap{1}, Apps: app(1, message.RollingOut, 0, "no machine has the labels")})
	r.Hear("c", message.Report{Machines: 3, Apps: app(1, message.Running, 0, "exit status 173")})
	r.troubles[2], r.relay.Custody = replica.OutOfReach, 950
	alerts := r.want("replica-down/ground/2", "controller-down/b/controller/0", "machine-down/a/machine/1",
		"rollout-stuck/nav on b", "app-degraded/nav on a < a/machine/1", "app-degraded/nav on c", "relay-full/hub")
	if got := alerts[5].Message; got != "down, with 0 of 2 healthy: exit status 173" {
		t.Error(got)
	}
	mine, _ := r.view(api.Caller{Grants: []api.Grant{{Role: api.Viewer, Apps: []string{"other"}, Clusters: []string{"a"}}}}).Alerts()
	if got := fmt.Sprint(mine); len(mine) != 3 || strings.Contains(got, "nav") || strings.Contains(got, "controller") {
		t.Errorf("a viewer of another app on a sees %s", got)
	}
}

func TestAStuckRolloutHasNoETA(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	hasETA := func() bool {
		rows, err := r.view(api.Caller{Grants: []api.Grant{{Role: api.Admin}}}).Status(api.Query{App: lt.App})
		if err != nil || len(rows) != 1 {
			t.Fatal(rows, err)
		}
		return rows[0].ETA != nil
	}
	r.Submit(lt.Deploy(1, "a"))
	r.Hear("a", message.Report{Machines: 3, Apps: app(1, message.RollingOut, 0, "")})
	if !hasETA() {
		t.Error("a rollout under way has no ETA")
	}
	r.Hear("a", message.Report{Machines: 3, Apps: app(1, message.RollingOut, 0, "no machine has the labels")})
	if hasETA() {
		t.Error("a stuck rollout has an ETA")
	}
	r.Submit(lt.Deploy(2, "a"))
	if !hasETA() {
		t.Error("its fix has no ETA")
	}
}

func TestACanaryThatPassedOnBriefRunsHaltsItsWave(t *testing.T) {
	t.Parallel()
	r, submission, passed := newRelayed(t), lt.Deploy(1, "a", "b"), app(1, message.Running, 3, "")
	submission.Waves, passed[0].Brief = &api.Waves{First: []api.Targets{lt.On("a")}}, true
	r.Submit(submission)
	r.Hear("a", message.Report{Apps: passed})
	if alert := r.want("rollout-halted/nav on b")[0]; !strings.Contains(alert.Message, "no instance ran unbroken") {
		t.Errorf("%+v", alert)
	}
}

func TestAFailedCanaryExplainsItsHaltedWave(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	submission := lt.Deploy(1, "a", "b")
	submission.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
	r.Submit(submission)
	r.Hear("a", message.Report{Apps: app(1, message.Failed, 0, "exit status 1")})
	failed := r.Fixture.Now
	r.Fixture.Now = failed.Add(time.Minute)
	r.Hear("a", message.Report{Apps: app(1, message.Failed, 0, "")})
	if alert := r.want("rollout-failed/nav on a", "rollout-halted/nav on b < nav on a")[0]; !alert.Since.Equal(failed) || !strings.HasSuffix(alert.Message, "exit status 1") {
		t.Errorf("%+v", alert)
	}
	r.Submit(lt.Deploy(2, "a", "b"))
	if got := r.want("rollout-failed/nav on a")[0].Message; !strings.HasSuffix(got, "generation 2 is pending") {
		t.Error(got)
	}
}

func TestASilentRelayIsNamedAndNothingIsPromisedThroughIt(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Fixture.Now = r.began.Add(2 * time.Hour)
	r.Hear("c", message.Report{})
	r.want("cluster-overdue/a", "cluster-overdue/b") // One missed chance is only weather.
	r.Fixture.Now = r.began.Add(3 * time.Hour)
	r.Hear("c", message.Report{})
	r.want("relay-silent/hub", "cluster-overdue/a < hub", "cluster-overdue/b < hub")

	r.Submit(lt.Deploy(1, "a", "c"))
	journeys, _ := r.view(lt.Admin).Explain(api.Query{App: lt.App})
	if a := journeys[0]; a.Status.ETA != nil || a.IntentDue != nil || a.Forecast.Confirmed != nil || !slices.Equal(a.Forecast.Silent, []string{"hub"}) || !strings.Contains(a.Status.Pending, "hub") {
		t.Errorf("behind the relay: %+v", a)
	}
	if c := journeys[1]; c.Status.ETA == nil || c.Forecast.Silent != nil {
		t.Errorf("beside it: %+v", c)
	}
	r.hearAll()
	if r.want(); r.row("a").ETA == nil {
		t.Error("there is still no forecast once the relay has spoken")
	}
}

func TestSilenceOutlastsAPlanThatLeavesOutTheMissedWindows(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "c"))
	r.Report("c", 1, message.Running, 1)
	silent := []string{"relay-silent/hub", "cluster-overdue/a < hub", "cluster-overdue/b < hub", "cluster-overdue/c"}
	note := func() {
		alerts := r.want(silent...)
		r.Do(ledger.Command{Alerting: &ledger.Alerting{Begun: alerts}})
		for _, alert := range alerts {
			r.noted[alert.Key()] = alert.Since
		}
	}
	r.Fixture.Now = r.began.Add(5 * time.Hour)
	note()
	r.Report("c", 1, message.Running, 1)
	r.Fixture.Now = r.began.Add(10 * time.Hour)
	note() // c's alert goes on, of a newer report

	r.open(20*time.Hour, 100*24*time.Hour)
	if r.want(silent...); !r.row("c").Observed.Overdue {
		t.Error("its row is no longer overdue")
	}
	r.hearAll()
	r.Report("c", 1, message.Running, 1)
	r.Fixture.Now = r.began.Add(15 * time.Hour)
	if r.want(); r.row("c").Observed.Overdue {
		t.Error("a newer report is overdue")
	}
}

func TestAPlanThatRunsOut(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.open(0, 20*24*time.Hour)
	for day, want := range map[int][]string{
		14: nil, 16: {"plan-ending/a", "plan-ending/b", "plan-ending/c"}, 21: {"no-contact/a", "no-contact/b", "no-contact/c"},
	} {
		r.Fixture.Now = r.began.AddDate(0, 0, day)
		r.hearAll()
		r.want(want...)
	}
}

func TestAnAlertKeepsTheBeginningThatIsOnRecord(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.noted["machine-down/a/machine/0"] = r.began
	r.Fixture.Now = r.began.Add(time.Minute)
	r.Hear("a", message.Report{Machines: 3, Down: message.Bitmap{1}})
	if alert := r.want("machine-down/a/machine/0")[0]; !alert.Since.Equal(r.began) || !alert.Reported.Equal(r.Fixture.Now) {
		t.Errorf("%+v", alert)
	}
}

func TestANeedThatNothingWillMeetHaltsARollout(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	submission := lt.Deploy(1, "a")
	submission.Spec.Needs = map[string]uint64{"db": 2}
	r.Submit(submission)
	r.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Reason: message.ForNeed}}}}})
	if got := r.want("rollout-halted/nav on a")[0].Message; !strings.Contains(got, "generation 2 of db") {
		t.Error(got)
	}
}

func TestAStalledLeadersWordRaisesItsProblemAndGetsNoEpoch(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	report := message.Report{Time: r.Fixture.Now.Unix() + 1, Problems: []string{"too few keepers"}}
	r.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Stalled: true, Report: report}}})
	if r.want("cluster-problem/a"); len(r.Site("a").Offers) > 0 {
		t.Error("it was offered an epoch")
	}
}

func TestAPauseIsAFactOnlyOnceNothingCanOvertakeIt(t *testing.T) {
	t.Parallel()
	pause := ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Pause, App: lt.App}}
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a", "b"))
	r.Do(pause)
	if got := r.row("a"); got.Halted || !strings.HasPrefix(got.Pending, "pause on its way") {
		t.Errorf("after the intent has left: %+v", got)
	}
	r.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Revision: 1, Reason: message.ForResume}}}}})
	r.Report("b", 1, message.Running, 1)
	history, _ := r.view(lt.Admin).History(lt.App, api.Page{})
	if a, b := r.row("a"), r.row("b"); !a.Halted || a.PauseMissed || b.Halted || !b.PauseMissed || !history[0].Clusters[1].PauseMissed {
		t.Errorf("in time: %+v\ntoo late: %+v", a, b)
	}

	r.open(time.Hour, 2*time.Hour)
	r.Submit(lt.Deploy(2, "c"))
	r.Do(pause)
	if got := r.row("c"); !got.Halted || got.Pending != "paused" {
		t.Errorf("before any contact: %+v", got)
	}
}

func TestASharedHopNamesEveryClusterThatItServes(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a", "b"))
	for _, hop := range [][3]contact.Node{{1, relayNode, 2}, {relayNode, 2, 2}, {relayNode, 3, 3}} {
		r.loads = append(r.loads, schedule.Load{Contact: contact.Always(hop[0], hop[1], 1000, 0), Cargo: []schedule.Cargo{{Cluster: hop[2], App: lt.App, Bytes: 7}}})
	}
	queue, _ := r.view(lt.Admin).Queue()
	if uplink := queue[0]; uplink.Bytes != 7 || !slices.Equal(uplink.Cargo[0].Also, []string{"b"}) || queue[1].Cargo[0].Also != nil {
		t.Fatalf("%+v", queue)
	}
}

func TestRollingBackACanaryCancelsALaterWavesFirstInstall(t *testing.T) {
	t.Parallel()
	for _, lastGood := range []bool{false, true} {
		r := newRelayed(t)
		r.Submit(lt.Deploy(1, "a"))
		r.Report("a", 1, message.Running, 1)
		submission := lt.Deploy(2, "a", "b")
		submission.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
		r.Submit(submission)
		r.Report("a", 2, message.Failed, 1)
		rollback := lt.Act(api.Rollback, "a", "b")
		rollback.LastGood = lastGood
		if result := r.Submit(rollback); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
		saved := r.view(lt.Admin).Saved(lt.App, 3).Clusters
		if strings.Contains(saved[0].Changes[0], "removal") || saved[1].Changes[0] != "removal, keeping its data" {
			t.Errorf("%+v", saved)
		}
	}
}

func TestADeadMachineExplainsOnlyWhatItCanHaveCaused(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a", "b"))
	r.noted["app-degraded/nav on b"] = r.began
	r.Fixture.Now = r.began.Add(time.Minute)
	r.Hear("a", message.Report{Machines: 3, Down: message.Bitmap{1}, Apps: app(1, message.Running, 0, "")})
	r.Hear("b", message.Report{Machines: 3, Down: message.Bitmap{1}, Apps: app(1, message.Running, 1, "")})
	r.want("machine-down/a/machine/0", "machine-down/b/machine/0", "app-degraded/nav on a", "app-degraded/nav on b")
}

func TestAJobThatCannotStartRaisesAnAlert(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a"))
	r.Hear("a", message.Report{Machines: 3, Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Stuck: true, Note: "no machine"}}})
	if got := r.want("job-failed/nav on a")[0].Message; got != "no run can start: no machine" {
		t.Error(got)
	}
}

// A cluster gives a failure's cause until the ground confirms it, so a ground that is restored from before then never gets it.
func TestAnAlertPromisesNoCauseThatTheReportsHaveStoppedGiving(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a"))
	r.Report("a", 1, message.Failed)
	alerts, _ := r.view(lt.Admin).Alerts()
	at := slices.IndexFunc(alerts, func(alert api.Alert) bool { return alert.Kind == api.RolloutFailed })
	if at < 0 || alerts[at].Message != "generation 1 failed: the ground has no record of the cause" {
		t.Errorf("the alerts are %+v", alerts)
	}
}

// replan saves what the ground does with a plan, whose windows last ten minutes from some hours of the fleet's time.
func (r *relayed) replan(at time.Duration, windows map[contact.Link]int) {
	r.Fixture.Now = r.began.Add(at)
	awaited, _ := r.view(lt.Admin).Awaited()
	r.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: r.Fleet().Revision, Fleet: r.Fleet().Spec, Remarks: ledger.Remarks{Awaited: awaited}}})
	var planned contact.Schedule
	for link, hour := range windows {
		start := r.began.Add(time.Duration(hour) * time.Hour)
		planned.Contacts = append(planned.Contacts, contact.Contact{From: link.From, To: link.To, Start: start, End: start.Add(10 * time.Minute), Rate: 1000, Delay: time.Minute})
		start = start.Add(100 * time.Hour)
		planned.Contacts = append(planned.Contacts, contact.Contact{From: link.From, To: link.To, Start: start, End: start.Add(20 * time.Hour), Rate: 1000, Delay: time.Minute})
	}
	var err error
	if r.plan, err = contact.NewPlan(planned); err != nil {
		r.t.Fatal(err)
	}
}

func TestAMissedWindowThatLaterPlansDropMakesAReportOverdue(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a", "c"))
	r.Report("a", 1, message.Running, 1)
	r.Report("c", 1, message.Running, 1)
	wantOverdue := func(at time.Duration, want string) {
		t.Helper()
		r.Fixture.Now = r.began.Add(at)
		for _, cluster := range []string{"a", "c"} {
			if got := r.row(cluster).Observed.Overdue; got != strings.Contains(want, cluster) {
				t.Errorf("at %v, %s is overdue: %v", at, cluster, got)
			}
		}
	}
	direct, first, second := contact.Link{From: 4, To: 1}, contact.Link{From: 2, To: relayNode}, contact.Link{From: relayNode, To: 1}
	r.replan(0, map[contact.Link]int{direct: 2, first: 2, second: 3})
	r.replan(90*time.Minute, map[contact.Link]int{direct: 4, first: 4, second: 6})
	wantOverdue(4*time.Hour, "") // windows that were called off in time were not missed
	r.replan(4*time.Hour+12*time.Minute, map[contact.Link]int{direct: 20, first: 20, second: 6})
	wantOverdue(5*time.Hour, "c")
	r.replan(5*time.Hour, map[contact.Link]int{direct: 20, first: 20, second: 9})
	wantOverdue(8*time.Hour, "c") // the relay may have a's report
	wantOverdue(10*time.Hour, "a c")
	r.Report("a", 1, message.Running, 1)
	wantOverdue(19*time.Hour, "c")
}
