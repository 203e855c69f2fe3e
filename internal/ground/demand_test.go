package ground

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestASiteGetsAPatchFormatThatWhateverItMayRunReads(t *testing.T) {
	for _, c := range []struct {
		reported, want version.Number
		encrypted      bool
	}{
		{version.First, version.First, false},
		{0, version.First, false},
		{0, version.Fourth, true},
		{version.Second, version.Second, false},
		// A wiped node's installed package has to read its upgrade.
		{version.Fourth, version.Second, false},
		{version.Third, version.Fourth, true},
	} {
		if got := patchFormat(c.reported, c.encrypted); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAReleaseThatWasLetGoSinceTheReportIsNotTakenForHeld(t *testing.T) {
	for name, c := range map[string]struct {
		deploys []int
		held    []int
	}{
		"it is asked for at once":          {[]int{1}, []int{1, 2}},
		"it is asked for after others":     {[]int{3, 4, 1}, []int{2}},
		"and then kept for a rollback":     {[]int{3, 4, 1, 5}, []int{2}},
		"the patches start from the other": {[]int{3, 4, 5, 2}, []int{1, 2}},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Submit(lt.Deploy(2, "a"))
		d.Report("a", 2, message.Running, 1, 2)
		for _, version := range c.deploys {
			d.Submit(lt.Deploy(version, "a"))
		}
		var want []digest.Sum
		for _, version := range c.held {
			want = append(want, lt.Release(version))
		}
		if got := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App)).Held; !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v are held, not %v", name, got, want)
		}
	}
}

func TestAReleaseThatWaitsOnTheClusterIsHeldThoughEarlierIntentsDoNotNameIt(t *testing.T) {
	d := lt.New()
	for version := range 4 {
		d.Submit(lt.Deploy(version+1, "a"))
	}
	status := message.AppStatus{
		App: lt.App, Generation: 1, State: message.Running, Healthy: 1, Replicas: 1, Release: lt.Release(1).Short(),
		Waiting: []message.Waiting{{Generation: 2, Reason: message.ForCrew}, {Generation: 3, Reason: message.ForCrew}},
	}
	d.Hear("a", message.Report{Machines: 3, Heard: d.Reformed(), Held: []digest.Short{status.Release, lt.Release(3).Short()}, Apps: []message.AppStatus{status}})
	demand := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App))
	if want := []digest.Sum{lt.Release(1), lt.Release(3)}; !reflect.DeepEqual(demand.Held, want) || demand.Recalled != nil {
		t.Errorf("%v are held, and %v recalled", demand.Held, demand.Recalled)
	}
}

func TestASecondRemovalDoesNotBringBackWhatTheFirstDeleted(t *testing.T) {
	d, required := lt.New(), lt.Deploy(2, "a")
	required.Required = true
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	for _, submission := range []api.Submission{lt.Act(api.Remove, "a"), required, lt.Act(api.Remove, "a"), lt.Deploy(1, "a")} {
		d.Submit(submission)
	}
	if held := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App)).Held; held != nil {
		t.Errorf("%v are taken for held", held)
	}
}

func TestEachReleaseThatWasStagedAtTheFirstLevelAndMayRunIsSent(t *testing.T) {
	for _, c := range []struct{ hours, needed []int }{{[]int{5, 6, 7}, []int{2, 3, 4}}, {[]int{5, 7, 6}, []int{2, 4}}, {[]int{6, 5}, []int{3}}, {[]int{5, 6, 0}, []int{4}}} {
		d := lt.NewAt(level.First)
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		for i, hours := range c.hours {
			deploy := lt.Deploy(2+i, "a")
			if hours != 0 {
				deploy.NotBefore = d.Now.Add(time.Duration(hours) * time.Hour)
			}
			d.Submit(deploy)
		}
		for i, steps := 0, d.Pair("a", lt.App).Steps; i < len(steps); i++ {
			steps[i].Interim, steps[i].Yields = 0, false
		}
		var needed []int
		for _, intent := range (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App)).Intents {
			if intent.Needed {
				needed = append(needed, int(intent.Generation))
			}
		}
		if !reflect.DeepEqual(needed, c.needed) {
			t.Errorf("of deploys staged for %v, %v are needed", c.hours, needed)
		}
	}
}

func TestALostReleaseIsSentWhileARemovalWaits(t *testing.T) {
	for _, staged := range []bool{true, false} {
		d, removal := lt.New(), lt.Act(api.Remove, "a")
		if staged {
			removal.NotBefore = d.Now.Add(50 * time.Hour)
		}
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		d.Submit(removal)
		for _, lost := range []bool{false, true} {
			if lost {
				d.Hear("a", message.Report{Epoch: 2, Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1}, {Generation: 2}}}}})
			}
			intents := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App)).Intents
			if sent := len(intents) == 1 && intents[0].Needed; sent != (staged && lost) {
				t.Errorf("staged is %v, and lost %v: %+v", staged, lost, intents)
			}
		}
	}
}

func TestARemovalKeepsTheRequiredReleaseThatItFollows(t *testing.T) {
	d, required := lt.New(), lt.Deploy(1, "a")
	required.Required = true
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 2, message.Running, 1, 2)
	for _, submission := range []api.Submission{required, lt.Act(api.Remove, "a"), lt.Deploy(3, "a")} {
		d.Submit(submission)
	}
	if held := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App)).Held; len(held) == 0 || held[0] != lt.Release(1) {
		t.Errorf("%v are taken for held", held)
	}
}

func TestDemand(t *testing.T) {
	d := lt.New()
	want := func(held []digest.Sum, intents ...planner.Intent) {
		t.Helper()
		got := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App))
		for i := range got.Intents {
			got.Intents[i].Generation, got.Intents[i].Size, got.Intents[i].Work = 0, 0, depot.Work{}
		}
		if !reflect.DeepEqual(got.Intents, intents) || !slices.Equal(got.Held, held) {
			t.Fatalf("got %+v\nwant %+v, holding %v", got, intents, held)
		}
	}
	intent := func(version int, needed, open bool) planner.Intent {
		return planner.Intent{Release: lt.Release(version), Priority: message.Routine, Saved: d.Now, Needed: needed, Open: open}
	}
	first := []digest.Sum{lt.Release(1)}
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	migration := lt.Deploy(2, "a")
	migration.Required = true
	d.Submit(migration)
	d.Submit(lt.Deploy(3, "a"))
	d.Submit(lt.Deploy(4, "a"))
	want(first, intent(1, false, false), intent(2, true, true), intent(3, false, true), intent(4, true, true))

	remove := lt.Act(api.Remove, "a")
	d.Submit(remove)
	want(first, intent(2, true, true))
	remove.Abandon = true
	d.Submit(remove)
	d.Submit(lt.Deploy(5, "a"))
	want(nil, intent(5, true, true))
}

// openSky reaches every cluster at once, at the fixture's time.
type openSky struct{ *lt.Fixture }

func (s openSky) Now() time.Time { return s.Fixture.Now }

func (openSky) Arrival(_, _ contact.Node, leaving time.Time) (time.Time, bool) { return leaving, true }

func TestADeployBehindAPileIsPutOffOnlyForAWhile(t *testing.T) {
	for name, after := range map[string]func(d *lt.Fixture, demands *demands, deploy func(message.Priority)){
		"its time": func(d *lt.Fixture, demands *demands, _ func(message.Priority)) {
			d.Now = d.Now.Add(time.Hour)
			demands.review()
		},
		"a clock's error": func(d *lt.Fixture, demands *demands, _ func(message.Priority)) {
			d.Now = d.Now.AddDate(-1, 0, 0)
			demands.review()
		},
		"an urgent one": func(_ *lt.Fixture, _ *demands, deploy func(message.Priority)) { deploy(message.Urgent) },
	} {
		t.Run(name, func(t *testing.T) {
			d, version := lt.New(), 0
			var last planner.Demand
			demands := &demands{
				ledger: d.Ledger, set: func(demand planner.Demand) { last = demand }, told: map[string]toldSite{}, timed: map[ledger.Change]bool{}, clock: openSky{d}, reviewAt: func(time.Time) {},
			}
			deploy := func(priority message.Priority) {
				version++
				submission := lt.Deploy(version, "a")
				submission.Required, submission.Priority = true, &priority
				d.SubmitAs(lt.Admin, submission, 1, 1)
				demands.update(d.Pair("a", lt.App), true)
			}
			for range mostPiled + 10 {
				deploy(message.Routine)
			}
			if len(last.Intents) != mostPiled || last.Until.IsZero() {
				t.Fatalf("the planner was told of %d intents, until %v", len(last.Intents), last.Until)
			}
			if after(d, demands, deploy); len(last.Intents) != version || !last.Until.IsZero() {
				t.Fatalf("afterwards the planner was told of %d intents of %d, until %v", len(last.Intents), version, last.Until)
			}
		})
	}
}

func TestWhatAnEmptiedClusterWaitsForIsSentWhileARemovalWaits(t *testing.T) {
	waits := message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 2}, {Generation: 3}}}}}
	returns := func(state message.State) message.Report {
		return message.Report{Damage: []message.Damage{{Release: lt.Release(1)}}, Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: state, Release: lt.Release(1).Short()}}}
	}
	lastGood := lt.Act(api.Rollback, "a")
	lastGood.LastGood = true
	for name, c := range map[string]struct {
		second  api.Submission
		outcome message.State
		report  message.Report
		wanted  int
	}{
		"a deploy that had failed":          {lt.Deploy(2, "a"), message.Failed, waits, 2},
		"the release that it reverts to":    {lt.Deploy(2, "a"), message.Failed, returns(message.Failed), 1},
		"a return to the last good release": {lastGood, message.Running, returns(message.RollingOut), 1},
	} {
		d, removal := lt.New(), lt.Act(api.Remove, "a")
		removal.NotBefore, c.report.Epoch = d.Now.Add(50*time.Hour), 2
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		d.Submit(c.second)
		d.Report("a", 2, c.outcome, 1)
		d.Submit(removal)
		d.Hear("a", c.report)
		intents := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App)).Intents
		if !slices.ContainsFunc(intents, func(i planner.Intent) bool { return i.Release == lt.Release(c.wanted) && i.Needed }) {
			t.Errorf("%s is not sent: %+v", name, intents)
		}
	}
}

func TestAReleaseThatARemovalsReportStillListsIsNotTakenForHeld(t *testing.T) {
	for _, state := range []message.State{message.RollingOut, message.Removed} {
		for next := 1; next <= 2; next++ {
			d := lt.New()
			d.Submit(lt.Deploy(1, "a"))
			d.Report("a", 1, message.Running, 1)
			d.Submit(lt.Act(api.Remove, "a"))
			d.Hear("a", message.Report{Held: []digest.Short{lt.Release(1).Short()}, Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: state}}})
			d.Submit(lt.Deploy(next, "a"))
			if pair := d.Pair("a", lt.App); len((&demands{ledger: d.Ledger}).of(pair).Held) > 0 || pair.Retains(pair.Newest()) {
				t.Errorf("while the removal is %v, version %d counts on a release that the cluster is about to delete", state, next)
			}
		}
	}
}

// absence reaches every site at one time.
type absence struct {
	*lt.Fixture
	ends time.Time
}

func (a absence) Now() time.Time { return a.Fixture.Now }

func (a absence) Arrival(_, _ contact.Node, _ time.Time) (time.Time, bool) { return a.ends, true }

func TestNoDeployWaitsForItsBatchOnTheEveOfAPlannedReturn(t *testing.T) {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	for version := 2; version < 9; version++ {
		d.Now = d.Now.Add(13 * time.Hour)
		d.Submit(lt.Deploy(version, "a"))
	}
	for left, waits := range map[time.Duration]bool{2 * eve: true, eve / 2: false} {
		demand := (&demands{ledger: d.Ledger, clock: absence{d, d.Now.Add(left)}}).of(d.Pair("a", lt.App))
		if !demand.Batched || demand.Until.IsZero() == waits {
			t.Errorf("%v before the return, batched is %v, until %v", left, demand.Batched, demand.Until)
		}
	}
}

func TestAStepWithNoReleaseLendsItsPriorityToTheRequiredOneBeforeIt(t *testing.T) {
	d, required := lt.New(), lt.Deploy(2, "a")
	required.Required = true
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(required)
	pair := d.Pair("a", lt.App)
	pair.Steps = append(pair.Steps, ledger.Step{Generation: 3, Action: api.Rollback, LastGood: true, After: 2, Priority: message.Urgent})
	if intents := (&demands{ledger: d.Ledger}).of(pair).Intents; intents[1].Priority != message.Urgent {
		t.Errorf("the required generation is %v", intents[1].Priority)
	}
}
