package ledger_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// winter has cluster a run version 1, and then deploys one version an hour.
func winter(t *testing.T, d *lt.Fixture, versions int, vary func(version int, deploy *api.Submission)) {
	t.Helper()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	for version := 2; version <= versions; version++ {
		d.Now = d.Now.Add(time.Hour)
		deploy := lt.Deploy(version, "a")
		if vary != nil {
			vary(version, &deploy)
		}
		if result := d.SubmitAs(lt.Admin, deploy, lt.Size, 1); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
}

func keeps(d *lt.Fixture, version int) bool {
	return slices.Contains(d.Releases(d.App(lt.App)), lt.Release(version))
}

func TestASilentClustersPileIsBoundedAndWhatMayRunStays(t *testing.T) {
	t.Parallel()
	d := lt.New()
	winter(t, d, 400, func(version int, deploy *api.Submission) {
		if deploy.Required = version == 20; version == 30 {
			deploy.Priority = new(message.Urgent)
		}
		if version > 300 {
			deploy.NotBefore = d.Now.Add(365 * 24 * time.Hour)
		}
	})
	pair := d.Pair("a", lt.App)
	equal(t, "the steps", len(pair.Steps), 104)
	for version := 1; version <= 400; version++ {
		if want := version == 1 || version == 20 || version == 30 || version >= 300; keeps(d, version) != want {
			t.Errorf("version %d: kept should be %v", version, want)
		}
	}
	if _, ok := d.Step("a", lt.App, 100); !ok {
		t.Error("a spilled generation has left the history")
	}
}

func TestSpillingLeavesTheQuotaAlone(t *testing.T) {
	t.Parallel()
	d := lt.New()
	winter(t, d, 120, nil)
	// The first release is there. Each other adds a byte, and needs one more to be received.
	const unspilled = lt.Size + 2*119
	if steps := len(d.Pair("a", lt.App).Steps); steps > 65 || d.Site("a").Used() < unspilled {
		t.Fatalf("%d steps count for %d, and all of them for %d", steps, d.Site("a").Used(), unspilled)
	}
}

func TestAReportSettlesSpilledGenerations(t *testing.T) {
	t.Parallel()
	d := lt.New()
	winter(t, d, 200, nil)
	outcome := func(generation uint64) message.State {
		step, _ := d.Step("a", lt.App, generation)
		return step.Outcome.State
	}
	d.Report("a", 50, message.Running, 1, 50)
	equal(t, "outcomes", []message.State{outcome(2), outcome(49), outcome(50), outcome(51)}, []message.State{message.Superseded, message.Superseded, message.Running, 0})
	pair := d.Pair("a", lt.App)
	holding, _ := pair.Holding(lt.Release(50))
	equal(t, "what it runs", []bool{pair.Shown.Release == lt.Release(50), holding.Whole, keeps(d, 50)}, []bool{true, true, false})

	back := lt.Act(api.Rollback, "a")
	if back.To = 60; d.Submit(back).Refusal == nil {
		t.Error("a rollback to a release that has gone was saved")
	}
	d.Report("a", 200, message.Running, 200)
	equal(t, "later outcomes", []message.State{outcome(51), outcome(199)}, []message.State{message.Superseded, message.Superseded})
	pair = d.Pair("a", lt.App)
	equal(t, "what is left", []any{len(pair.Steps), pair.Spilled, len(pair.Holdings)}, []any{1, ledger.Spilled{}, 2})
}

func TestAClusterInContactKeepsEveryReleaseOnItsWay(t *testing.T) {
	t.Parallel()
	d := lt.New()
	winter(t, d, 1, nil)
	for version := 2; version <= 100; version++ {
		d.Submit(lt.Deploy(version, "a"))
	}
	equal(t, "the releases kept", len(d.Releases(d.App(lt.App))), 100)
}

func TestFailuresDoNotPileUp(t *testing.T) {
	t.Parallel()
	d := lt.New()
	winter(t, d, 1, nil)
	for version := 2; version <= 150; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Failed, 1)
	}
	if steps, releases := len(d.Pair("a", lt.App).Steps), len(d.Releases(d.App(lt.App))); steps > 65 || releases > 11 {
		t.Fatalf("%d steps and %d releases are kept", steps, releases)
	}
	d.Submit(lt.Act(api.Rollback, "a"))
	equal(t, "the rollback's release", d.Pair("a", lt.App).Newest().Release, lt.Release(1))
}
