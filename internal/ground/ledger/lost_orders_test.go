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

func TestAnOrderToBeginAfterARestoreIsRefusedOrPausesNothing(t *testing.T) {
	t.Parallel()
	for _, verb := range []api.Verb{api.BreakFreeze, api.Waive} {
		for name, unblock := range map[string]func(*lt.Fixture){
			"a report":     func(d *lt.Fixture) { hearWaiting(d, 1, 1, message.Waiting{Generation: 3}) },
			"a resumption": func(d *lt.Fixture) { steer(d, api.Resume, 3) },
		} {
			d := lt.New()
			play(t, d, "deploy 1, runs, deploy 2 required, deploy 3, vouch")
			if steer(d, verb, 3).Refusal == nil || newest(d, "a").Paused {
				t.Errorf("%s is taken, or pauses, though a pause may have been lost", verb)
			}
			if unblock(d); steer(d, verb, 3).Refusal != nil || newest(d, "a").Paused {
				t.Errorf("%s is refused, or pauses, after %s", verb, name)
			}
		}
	}
}

func TestAnEditOfTheCalendarKeepsTheFreezesThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	edit := func(lift uint64) uint64 {
		freezing := api.Freezing{Targets: lt.On("a"), Lift: lift}
		if lift == 0 {
			freezing.Until = d.Now.Add(time.Hour)
		}
		return d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &freezing}).Number
	}
	known := edit(0)
	cluster := d.Site("a").Calendar()
	lost := message.Freeze{ID: known + 1, Until: d.Now.Add(time.Hour).Unix()}
	cluster.Version, cluster.Freezes = lost.ID, append(cluster.Freezes, lost)
	play(t, d, "vouch")
	added := edit(0)
	edit(known)
	if cluster = cluster.Merge(d.Site("a").Calendar()); cluster.Has(known) || !cluster.Has(lost.ID) || !cluster.Has(added) {
		t.Errorf("the cluster has %+v", cluster)
	}
	d.Hear("a", message.Report{Heard: d.Reformed(), Calendar: cluster})
	edit(lost.ID)
	if cluster = cluster.Merge(d.Site("a").Calendar()); cluster.Has(lost.ID) || !cluster.Has(added) {
		t.Errorf("once that is lifted, it has %+v", cluster)
	}
}

func TestASuccessFromBeforeARestoreOpensNoWaveUntilItIsBorneOut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hear  func(*lt.Fixture)
		opens bool
	}{
		"is silent":              {func(*lt.Fixture) {}, false},
		"was rolled back":        {func(d *lt.Fixture) { d.Report("a", 2, message.Running, 7) }, false},
		"has a rollback waiting": {func(d *lt.Fixture) { hearWaiting(d, 1, 1, message.Waiting{Generation: 2}) }, false},
		"still runs it":          {func(d *lt.Fixture) { d.Report("a", 1, message.Running, 1) }, true},
	} {
		d, deploy := lt.New(), lt.Deploy(1, "a", "b", "c")
		deploy.Waves = &api.Waves{First: []api.Targets{lt.On("a", "b")}}
		d.Submit(deploy)
		d.Report("a", 1, message.Running, 1)
		vouch(d)
		d.Report("b", 1, message.Running, 1)
		c.hear(d)
		equal(t, "whether the wave opens if the canary "+name, !d.Pair("c", lt.App).Newest().Queued, c.opens)
	}
}

func TestASetHasNoClaimToAGenerationThatWasLost(t *testing.T) {
	t.Parallel()
	for generation, want := range map[uint64]int{1: 1, 2: 0} {
		d := lt.New()
		play(t, d, "deploy 1, runs")
		d.Do(ledger.Command{Caller: &lt.Admin, Claims: &api.Claims{Claims: []api.Claim{{App: lt.App, Set: "s", File: "nav.yaml", Targets: lt.On("a")}}}})
		vouch(d)
		d.Report("a", generation, message.Running, int(generation))
		equal(t, "the clusters that may be pruned", len(d.ClaimsTo(lt.App)[0].Clusters), want)
	}
}

func TestACancellationGoesBackPastNoLostFailure(t *testing.T) {
	t.Parallel()
	for state, want := range map[message.State]string{message.Failed: "refused", message.Running: "last good"} {
		d := lt.New()
		play(t, d, "deploy 1, runs, vouch")
		d.Report("a", 2, state, 2)
		play(t, d, "deploy 3 at 50")
		equal(t, "a cancellation", choice(d, d.Submit(order(d, "cancel"))), want)
	}
}

func TestAChangeEndsNoPauseThatWasLost(t *testing.T) {
	t.Parallel()
	for revision, paused := range map[uint32]bool{0: false, 1: true} {
		d := lt.New()
		change(d, member("db", 1, onA))
		change(d, member("db", 2, onA), member(lt.App, 1, onA, "db"))
		vouch(d)
		d.Hear("a", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1, Revision: revision}}}}})
		change(d, member("db", 1, onA))
		equal(t, "whether it is paused", newest(d, "a").Paused, paused)
	}
}

func TestUndoingRemovesAnInstallOnceAReportHasShownThatNoneWasLost(t *testing.T) {
	t.Parallel()
	for forgotten, want := range map[uint64]api.Action{0: api.Remove, 3: api.Rollback} {
		d := lt.New()
		vouch(d)
		number := change(d, member(lt.App, 1, onA)).Number
		d.Hear("a", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{{App: lt.App, Generation: newest(d, "a").Generation, State: message.Running, Forgotten: forgotten}}})
		if undoing, refusal := d.Undoing(lt.Admin, api.Undo{Change: number}, ""); refusal != nil || undoing[0].Action != want {
			t.Errorf("with generation %d lost, it is undone by %+v: %v", forgotten, undoing, refusal)
		}
	}
}

func TestAStagedPurgeOfTheBackupGoesToNoClusterThatMayHaveLostItsPause(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		d := lt.New()
		play(t, d, "deploy 1, runs, remove purge at 5, vouch")
		mayPurge := func() bool {
			return slices.ContainsFunc(d.Offered(d.Pair("a", lt.App)), func(step *ledger.Step) bool { return step.Purge && !step.HeldBack() })
		}
		if equal(t, "whether it is sent before a report", mayPurge(), false); wiped {
			answerTo(d)
		}
		d.Report("a", 1, message.Running, 1)
		equal(t, "whether it is sent after one", mayPurge(), !wiped)
	}
}

// answerTo has a ask for an epoch.
func answerTo(d *lt.Fixture) message.Epoch {
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 7}}))
	return d.Epoch(d.Site("a"), d.Site("a").Offers[0])
}

func TestWhatTheCrewDidOutlivesAVouchingAndAForgetfulReport(t *testing.T) {
	t.Parallel()
	held := func() *lt.Fixture {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2")
		d.Hear("a", message.Report{Hold: "docking", Controls: message.Change{Epoch: 1, Revision: 5}, Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Failed}}})
		return d
	}
	d := held()
	vouch(d)
	equal(t, "the hold after a vouching", answerTo(d).Holds[""], "docking")

	d = held()
	forgetful := message.Report{Epoch: 2, Controls: message.Change{Epoch: 2, Revision: 1}, Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Running}}}
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: forgetful}})
	answer := answerTo(d)
	equal(t, "the hold after a takeover", answer.Earlier.Holds[""], "docking")
	equal(t, "the generation that had failed", answer.Floors[0].State, message.Failed)
}

func TestARestoredGroundPrunesNothingBeforeAReport(t *testing.T) {
	t.Parallel()
	d, prune := lt.New(), ledger.Submit{Submission: lt.Act(api.Remove, "a")}
	play(t, d, "deploy 1, runs, vouch")
	restored := ledger.Remarks{Suspension: ledger.Suspension{Epoch: d.Reformed()}}
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: lt.Fleet(), Remarks: restored}})
	refused(t, change(d, prune), api.Conflict, "has not reported")
	d.Report("a", 1, message.Running, 1)
	equal(t, "the refusal after a report", change(d, prune).Refusal, nil)
}

func TestNoRetirementFromBeforeAVouchingIsGivenBack(t *testing.T) {
	t.Parallel()
	d, report := lt.New(), message.Report{Controls: message.Change{Epoch: 1, Revision: 5}}
	report.Retired.Add(1)
	d.Hear("a", report)
	vouch(d)
	equal(t, "whether it is retired", answerTo(d).Retired.Has(1), false)
}
