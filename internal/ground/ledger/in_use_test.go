package ledger_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARemovalCanBeRolledBackOnASiteThatLagged(t *testing.T) {
	t.Parallel()
	for name, clusters := range map[string][]string{"from all": {"a", "b"}, "from it alone": {"a"}} {
		for _, lastGood := range []bool{false, true} {
			d := lt.New()
			applyFleet(d, spec.Retention{Releases: 2})
			runVersions(d, "a", 1)
			runVersions(d, "b", 2, 3, 4, 5)
			removal := d.Submit(lt.Act(api.Remove, clusters...)).Number
			for _, cluster := range clusters {
				d.Report(cluster, removal, message.Removed)
			}
			wantKept(t, d, 29, 1, 4, 5)
			back := lt.Act(api.Rollback, "a")
			back.LastGood = lastGood
			if refusal := d.Submit(back).Refusal; refusal != nil || d.Pair("a", lt.App).Newest().Release != lt.Release(1) {
				t.Errorf("after a removal %s: %v", name, refusal)
			}
		}
	}
}

func TestTheWayBackFromARemovalGoesInItsTime(t *testing.T) {
	t.Parallel()
	d := lt.New()
	applyFleet(d, spec.Retention{Releases: 2})
	runVersions(d, "a", 1)
	runVersions(d, "b", 2, 3)
	d.Report("a", d.Submit(lt.Act(api.Remove, "a")).Number, message.Removed)
	wantKept(t, d, 31, 2, 3)
}

func TestRemovedFilesStayForAsLongAsTheirSiteUsesThem(t *testing.T) {
	t.Parallel()
	d := lt.New()
	files := lt.Deploy(1, "a")
	files.Spec.Runtime, files.Spec.Command = spec.OnlyFiles, nil
	d.Report("a", d.Submit(files).Number, message.Running, 1)
	removed := []message.AppStatus{{App: lt.App, Generation: d.Submit(lt.Act(api.Remove, "a")).Number, State: message.Removed}}
	for _, report := range []message.Report{{Held: shorts(1)}, {Held: shorts(1), InUse: shorts(1)}, {InUse: shorts(1)}} {
		report.Apps = removed
		d.Hear("a", report)
		wantKept(t, d, 100, 1)
	}
	d.Hear("a", message.Report{Apps: removed})
	wantKept(t, d, 31)
}

func TestAnAppTakesNoQuotaForAReleaseThatOnlyItsTwinStillHas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		leave api.Submission
		state message.State
		held  []int
	}{
		"removed":  {lt.Act(api.Remove, "a"), message.Removed, []int{1}},
		"moved on": {lt.Deploy(3, "a"), message.Running, []int{1, 2, 3}},
	} {
		d, twin := lt.New(), lt.Deploy(1, "a")
		twin.App = "twin"
		runVersions(d, "a", 1)
		d.Submit(twin)
		d.Submit(lt.Deploy(2, "a"))
		report := message.Report{Held: shorts(1, 2), Apps: []message.AppStatus{
			{App: lt.App, Generation: 2, State: message.Running, Release: lt.Release(2).Short()},
			{App: "twin", Generation: 1, State: message.Running, Release: lt.Release(1).Short()},
		}}
		d.Hear("a", report)
		report.Held, report.Apps[0] = shorts(c.held...), message.AppStatus{App: lt.App, Generation: d.Submit(c.leave).Number, State: c.state}
		d.Hear("a", report)
		if _, held := d.Pair("a", lt.App).Holding(lt.Release(1)); held || d.Pair("a", "twin").Share() != lt.Size {
			t.Errorf("once it has been %s, it has %+v", name, d.Pair("a", lt.App).Holdings)
		}
	}
}

// fillQuota deploys releases that share nothing to a cluster that runs version 2 and keeps 1, until one is refused.
func fillQuota(t *testing.T, d *lt.Fixture, edit func(*api.Submission)) {
	t.Helper()
	for version := 1; version < 30; version++ {
		deploy := lt.Deploy(version, "a")
		edit(&deploy)
		result := d.SubmitAs(lt.Admin, deploy, 200, 200)
		if result.Refusal != nil {
			refused(t, result, api.OverQuota, "over the quota")
			return
		}
		if version <= 2 {
			d.Report("a", result.Number, message.Running, 1, version)
		}
	}
	t.Fatal("none was refused")
}

func TestWhatBringsNoNewReleaseFitsAFullQuota(t *testing.T) {
	t.Parallel()
	for kind, edit := range map[string]func(*api.Submission){
		"needs":    func(s *api.Submission) { s.Spec.Needs = map[string]uint64{"db": 1} },
		"staged":   func(s *api.Submission) { s.NotBefore = lt.New().Now.AddDate(0, 0, 9) },
		"required": func(s *api.Submission) { s.Required = true },
	} {
		backTo := func(generation uint64) api.Submission {
			back := lt.Act(api.Rollback, "a")
			back.To = generation
			return back
		}
		again := lt.Deploy(2, "a")
		edit(&again)
		for name, submission := range map[string]api.Submission{
			"a rollback": lt.Act(api.Rollback, "a"), "one to what runs": backTo(2), "one to what ran": backTo(1), "one to what waits": backTo(3), "a new spec": again,
		} {
			d := lt.New()
			fillQuota(t, d, edit)
			used := d.Site("a").Used()
			if refusal := d.SubmitAs(lt.Admin, submission, 200, 200).Refusal; refusal != nil || d.Site("a").Used() != used {
				t.Errorf("behind deploys with %s, %s takes the use from %d to %d: %v", kind, name, used, d.Site("a").Used(), refusal)
			}
		}
	}
}

func TestAPauseTakesNoQuota(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 6; version++ {
		d.SubmitAs(lt.Admin, lt.Deploy(version, "a"), 250, 250)
	}
	result := d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{App: lt.App, Verb: api.Pause}})
	if result.Refusal != nil || d.Site("a").Used() != lt.Quota {
		t.Errorf("after a pause, %d of %d is used: %v", d.Site("a").Used(), lt.Quota, result.Refusal)
	}
}

func TestFilesThatAUserKeepsCountBesideTheNewerOnes(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 3; version++ {
		status := message.AppStatus{App: lt.App, Generation: d.SubmitAs(lt.Admin, lt.Deploy(version, "a"), 250, 250).Number, State: message.Running, Release: lt.Release(version).Short()}
		d.Hear("a", message.Report{Apps: []message.AppStatus{status}, Held: shorts(1, 2, 3)[:version], InUse: shorts(1)})
	}
	refused(t, d.SubmitAs(lt.Admin, lt.Deploy(4, "a"), 250, 250), api.OverQuota, "over the quota")
}

func TestADeployThatAnotherOvertakesIsNotChargedItsWholeRelease(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		added     int64
		overtaken bool
	}{{10, false}, {150, true}} {
		d := lt.New()
		d.Report("a", d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 400, 400).Number, message.Running, 1)
		var result ledger.Result
		for version := 2; version <= 3; version++ {
			submit := ledger.Submit{Submission: lt.Deploy(version, "a"), Measure: ledger.Measure{Size: 400, Bases: []digest.Sum{lt.Release(1)}, Added: []int64{c.added}}}
			result = d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit})
		}
		if c.overtaken && !ledger.Overtaken(result.Refusal) || !c.overtaken && (result.Refusal != nil || d.Site("a").Used() > 400+6*c.added) {
			t.Errorf("if each adds %d bytes, %d are used: %v", c.added, d.Site("a").Used(), result.Refusal)
		}
	}
}

func TestAnyNumberOfGenerationsCanBeStaged(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, time.Hour} {
		d := lt.New()
		runVersions(d, "a", 1)
		stage := func(after time.Duration) ledger.Result {
			deploy := lt.Deploy(1, "a")
			deploy.NotBefore = d.Now.Add(24*time.Hour + after)
			return d.Submit(deploy)
		}
		for i := range message.MostWaiting + 1 {
			if refusal := stage(time.Duration(i) * apart).Refusal; refusal != nil {
				t.Fatalf("number %d: %v", i+1, refusal)
			}
		}
		if refusal := stage(0).Refusal; refusal != nil {
			t.Errorf("one that supersedes them all: %v", refusal)
		}
	}
}

func TestAReleaseThatACalledOffRemovalSparesStillTakesItsQuota(t *testing.T) {
	t.Parallel()
	for _, purge := range []bool{false, true} {
		d, removal := lt.New(), lt.Act(api.Remove, "a")
		d.Report("a", d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 400, 400).Number, message.Running, 1)
		removal.Purge = purge
		number := d.Submit(removal).Number
		next := lt.Deploy(2, "a")
		next.Abandon = true
		refused(t, d.SubmitAs(lt.Admin, next, 400, 400), api.OverQuota, "over the quota")
		d.Report("a", number, message.Failed, 1)
		refused(t, d.SubmitAs(lt.Admin, next, 400, 400), api.OverQuota, "over the quota")
	}
}
