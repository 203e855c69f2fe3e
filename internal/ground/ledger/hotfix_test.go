package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// hotfix adds one to a submission: on the running release, or else with the release of some version.
func hotfix(submission api.Submission, version ...int) api.Submission {
	if submission.Hotfix = (&api.Hotfix{}); len(version) > 0 {
		submission.Hotfix.Release = lt.Release(version[0])
	}
	return submission
}

// upgrading has version 1 running on a and b, and version 2 on its way.
func upgrading() *lt.Fixture {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	d.Report("a", 1, message.Running, 1)
	d.Report("b", 1, message.Running, 1)
	d.Submit(lt.Deploy(2, "a", "b"))
	return d
}

func intentAt(d *lt.Fixture, cluster string, generation uint64) message.Intent {
	step, _ := d.Step(cluster, lt.App, generation)
	return d.Intent(d.Pair(cluster, lt.App), step)
}

// wantedState is the key space without what a refusal writes too.
func wantedState(d *lt.Fixture) lt.State {
	state := maps.Clone(d.State)
	maps.DeleteFunc(state, func(key string, _ []byte) bool {
		kind, _, _ := strings.Cut(key, "/")
		return slices.Contains([]string{"audit", "request", "meta", "decided"}, kind)
	})
	return state
}

func TestAHotfixSavesTwoGenerationsAndBothTravel(t *testing.T) {
	t.Parallel()
	d, deploy := upgrading(), hotfix(required(lt.Deploy(2, "a", "b", "c")))
	deploy.IfGeneration, deploy.Spec.Env = new(uint64(2)), map[string]string{"MODE": "shut"}
	saved(t, d.Submit(deploy), 4)
	first, second := intentAt(d, "a", 3), newest(d, "a")
	if first.Hotfix == nil || first.Required || first.Spec.Env["MODE"] != "shut" || second.Hotfix != nil || !second.Required {
		t.Errorf("they are %+v and %+v", first, second)
	}
	steps := d.Pair("a", lt.App).Steps
	equal(t, "priorities", []message.Priority{steps[2].Priority, steps[3].Priority}, []message.Priority{message.Urgent, message.Routine})
	equal(t, "the first's hash", steps[2].Hash, first.Hash())
	equal(t, "sent to a", unsent(d, "a"), []uint64{2, 3, 4})
	equal(t, "sent to a first install", unsent(d, "c"), []uint64{4})
	saved(t, d.Submit(hotfix(lt.Act(api.Rollback, "a"))), 6)
	equal(t, "sent after a rollback", unsent(d, "a"), []uint64{4, 5, 6})
	equal(t, "what that must follow", intentAt(d, "a", 5).After, 4)
	equal(t, "what it undoes", intentAt(d, "a", 5).Hotfix.Undone, []uint64{4, 3})
	equal(t, "where it leads", newest(d, "a").Origin, 2)
}

func TestAHotfixThatIsRefusedOrOnlyTriedLeavesNothing(t *testing.T) {
	t.Parallel()
	d := upgrading()
	before, used := wantedState(d), d.Site("a").Used()
	second := hotfix(lt.Act(api.Rollback, "a", "b"))
	second.To = 9
	refused(t, d.Submit(second), api.NotFound, "put no release")
	deployer := api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer}}}
	refused(t, d.SubmitAs(deployer, hotfix(lt.Deploy(2, "a")), lt.Size, lt.Added), api.Forbidden, "urgent")
	refused(t, d.SubmitAs(lt.Admin, hotfix(lt.Deploy(3, "a", "c")), lt.Quota-1, 1), api.OverQuota, "quota of c")
	var drafted []uint64
	if refusal := d.Rehearse(lt.Admin, []ledger.Submit{{Submission: hotfix(lt.Deploy(3, "a", "c"))}}, d.Now.Unix(), func(_ *ledger.Ledger, _ string, draft ledger.Draft) {
		drafted = append(drafted, draft.Generation.Number)
	}); refusal != nil {
		t.Fatal(refusal)
	}
	equal(t, "drafted", drafted, []uint64{3, 4})
	equal(t, "the key space", wantedState(d), before)
	equal(t, "in memory", []any{d.App(lt.App).Newest, unsent(d, "a"), d.Site("a").Used(), d.Pair("c", lt.App) == nil}, []any{uint64(2), []uint64{2}, used, true})
	saved(t, d.Submit(lt.Deploy(3, "a")), 3)

}

func TestAFixReplacesOnlyTheOldestRunningReleaseAndItsFixes(t *testing.T) {
	t.Parallel()
	d := upgrading()
	d.Report("b", 2, message.Running, 1, 2)
	saved(t, d.Submit(hotfix(lt.Deploy(3, "a", "b"), 11)), 4)
	misfits := func(cluster string, generation uint64) bool {
		step, _ := d.Step(cluster, lt.App, generation)
		return d.Pair(cluster, lt.App).Misfits(step)
	}
	equal(t, "misfits", []bool{misfits("a", 3), misfits("b", 3)}, []bool{false, true})
	for _, version := range []int{2, 11} {
		if !slices.Contains(newest(d, "a").Keep, lt.Release(version).Short()) {
			t.Errorf("the cluster may delete version %d", version)
		}
	}
	if fix, _ := d.Step("a", lt.App, 3); fix.Meets(2) || !fix.Meets(1) {
		t.Errorf("the fix lacks %v", fix.Lacks)
	}
	saved(t, d.Submit(hotfix(lt.Deploy(4, "a"), 4)), 6) // by mistake, the upgrade is given as the fix
	saved(t, d.Submit(hotfix(lt.Deploy(5, "a"), 12)), 8)
	equal(t, "replaced", intentAt(d, "a", 7).Hotfix.Replaces, []digest.Short{lt.Release(1).Short(), lt.Release(11).Short()})
	named := hotfix(lt.Deploy(5, "a", "b"), 13)
	named.Hotfix.BuiltOn = 2
	saved(t, d.Submit(named), 10)
	equal(t, "misfits of one built on the upgrade", []bool{misfits("a", 9), misfits("b", 9)}, []bool{false, false})
}

func TestARollbackUndoesBothOfAHotfixAndACancellationKeepsWhatRuns(t *testing.T) {
	t.Parallel()
	for action, want := range map[api.Action]digest.Sum{api.Rollback: lt.Release(2), api.Cancel: lt.Release(11)} {
		d := upgrading()
		saved(t, d.Submit(hotfix(lt.Deploy(3, "a"), 11)), 4)
		d.Report("a", 3, message.Running, 1, 11)
		saved(t, d.Submit(lt.Act(action, "a")), 5)
		equal(t, string(action), newest(d, "a").Release, want)
	}
}

func TestEachGenerationOfAHotfixHasItsOwnWaves(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		generation uint64
		state      message.State
		paused     []bool
	}{
		"the first succeeds":   {3, message.Running, []bool{false, true}},
		"the first fails":      {3, message.Failed, []bool{true, true}},
		"the first is skipped": {4, message.Running, []bool{false, false}},
		"the second fails":     {4, message.Failed, []bool{true, true}},
	} {
		d, deploy := upgrading(), hotfix(lt.Deploy(2, "a", "b"))
		deploy.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
		saved(t, d.Submit(deploy), 4)
		d.Report("a", c.generation, c.state, 2)
		equal(t, name, []bool{intentAt(d, "b", 3).Paused, intentAt(d, "b", 4).Paused}, c.paused)
	}
}

func TestTheGroundKnowsTheSettingsThatAHotfixLeftRunning(t *testing.T) {
	t.Parallel()
	d, deploy := upgrading(), hotfix(lt.Deploy(2, "a"))
	deploy.Spec.Command, deploy.Spec.Env = []string{"./new"}, map[string]string{"MODE": "shut"}
	saved(t, d.Submit(deploy), 4)
	d.Report("a", 3, message.Running, 1)
	good, _ := d.ReportedGood(d.Pair("a", lt.App))
	app := d.SpecAsOf(d.Pair("a", lt.App), good, 3)
	equal(t, "what runs", []any{good.Release, app.Command[0], app.Env["MODE"]}, []any{lt.Release(1), "./nav", "shut"})
}

func TestAHotfixBehindManyGenerationsTakesOnlyItsOwnQuota(t *testing.T) {
	t.Parallel()
	d := upgrading()
	for version := range 12 {
		d.SubmitAs(lt.Admin, lt.Deploy(3+version, "a"), lt.Size, 1)
	}
	before := d.Site("a").Used()
	saved(t, d.SubmitAs(lt.Admin, hotfix(lt.Deploy(20, "a")), lt.Size, 1), 16)
	equal(t, "the quota that it takes, with room to receive it", d.Site("a").Used()-before, 2)
}

func TestAReturnToAHotfixHasItsSettingsAndTheOldCommand(t *testing.T) {
	t.Parallel()
	for want, fix := range map[int][]int{1: nil, 11: {11}} {
		d, deploy := upgrading(), hotfix(lt.Deploy(2, "a"), fix...)
		deploy.Spec.Command, deploy.Spec.Env = []string{"./new"}, map[string]string{"MODE": "shut"}
		saved(t, d.Submit(deploy), 4)
		d.Report("a", 3, message.Running, want)
		named := lt.Act(api.Rollback, "a")
		named.To = 3
		for _, back := range []api.Submission{lt.Act(api.Cancel, "a"), lt.Act(api.Rollback, "a"), named} {
			if back.Action == api.Rollback {
				d.Submit(lt.Deploy(5, "a"))
			}
			if refusal := d.Submit(back).Refusal; refusal != nil {
				t.Fatal(refusal)
			}
			got := newest(d, "a")
			equal(t, string(back.Action), []any{got.Release, got.Spec.Command[0], got.Spec.Env["MODE"], got.Hash()}, []any{lt.Release(want), "./nav", "shut", d.Pair("a", lt.App).Newest().Hash})
		}
	}
}

func TestARollbackPastAFailedUpgradeKeepsTheHotfixThatRan(t *testing.T) {
	t.Parallel()
	d, deploy := upgrading(), hotfix(lt.Deploy(2, "a"))
	deploy.Spec.Env = map[string]string{"MODE": "shut"}
	d.Submit(deploy)
	d.Report("a", 3, message.Running, 1)
	d.Report("a", 4, message.Failed, 1)
	d.Submit(lt.Deploy(3, "a"))
	saved(t, d.Submit(lt.Act(api.Rollback, "a")), 6)
	equal(t, "it returns to", []any{newest(d, "a").Release, newest(d, "a").Spec.Env["MODE"]}, []any{lt.Release(1), "shut"})
}

func TestAFixDoesNotTakeBackAnUpgradeThatWasJustReported(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fix, second []int64 // what each adds to versions 1 and 2
		base        uint64
	}{
		"nearer to the old release":        {[]int64{2, 50}, []int64{50, 2}, 1},
		"no nearer to either, and no gain": {[]int64{90, 88}, []int64{90, 91}, 1},
		"built on the upgrade":             {[]int64{50, 2}, []int64{90, 60}, 2},
	} {
		d, bases := upgrading(), []digest.Sum{lt.Release(1), lt.Release(2)}
		d.Report("a", 2, message.Running, 1, 2)
		saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{
			Submission: hotfix(lt.Deploy(3, "a"), 11), Measure: ledger.Measure{Size: lt.Size, Bases: bases, Added: c.second},
			Further: map[digest.Short]ledger.Measure{lt.Release(11).Short(): {Size: lt.Size, Bases: bases, Added: c.fix}},
		}}), 4)
		fix, _ := d.Step("a", lt.App, 3)
		equal(t, name, []any{fix.Base, d.Pair("a", lt.App).Misfits(fix)}, []any{c.base, c.base == 1})
	}
}

// The fix is built on version 1, and its files are as far from that as from any other.
func TestAFixOfUnknownBaseReplacesNoNewerCode(t *testing.T) {
	t.Parallel()
	for builtOn := range uint64(2) {
		d, fix := upgrading(), hotfix(lt.Deploy(4, "a"), 11)
		d.Report("a", 2, message.Running, 2)
		d.Submit(lt.Deploy(3, "a"))
		fix.Hotfix.BuiltOn = builtOn
		equal(t, "whether it does", d.Submit(fix).Refusal == nil && slices.Contains(intentAt(d, "a", 4).Hotfix.Replaces, lt.Release(2).Short()), false)
	}
}

func TestAFixIsRefusedOnlyIfNothingTellsItsBase(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		added, patches []int64 // from versions 1 and 2
		builtOn, base  uint64
	}{
		"as far from both":       {[]int64{90, 90}, []int64{40, 35}, 0, 0},
		"said to be the older's": {[]int64{90, 90}, []int64{40, 35}, 1, 1},
		"said to be the newer's": {[]int64{90, 90}, []int64{40, 35}, 2, 2},
		"with the newer's files": {[]int64{90, 85}, []int64{40, 35}, 0, 2},
		"a small patch of that":  {[]int64{90, 90}, []int64{40, 5}, 0, 2},
	} {
		d, fix, bases := upgrading(), hotfix(lt.Deploy(4, "a"), 11), []digest.Sum{lt.Release(1), lt.Release(2)}
		d.Report("a", 2, message.Running, 2)
		d.Submit(lt.Deploy(3, "a"))
		fix.Hotfix.BuiltOn = c.builtOn
		result := d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{
			Submission: fix, Measure: ledger.Measure{Size: lt.Size},
			Further: map[digest.Short]ledger.Measure{lt.Release(11).Short(): {Size: lt.Size, Bases: bases, Added: c.added, Guesses: c.patches}},
		}})
		if c.base == 0 {
			refused(t, result, api.Conflict, "--built-on")
			continue
		}
		saved(t, result, 5)
		equal(t, name, slices.Contains(intentAt(d, "a", 4).Hotfix.Replaces, lt.Release(2).Short()), c.base == 2)
	}
}

func TestARollbackOfAStagedHotfixKeepsTheDeployOnItsWay(t *testing.T) {
	t.Parallel()
	d, deploy := upgrading(), hotfix(lt.Deploy(3, "a"))
	deploy.NotBefore = d.Now.Add(time.Hour)
	saved(t, d.Submit(deploy), 4)
	saved(t, d.Submit(lt.Act(api.Rollback, "a")), 5)
	equal(t, "what it returns to", newest(d, "a").Origin, 2)
}

func TestAHotfixKnowsWhatWasUndoneLongAgo(t *testing.T) {
	t.Parallel()
	d := upgrading()
	d.Report("a", 2, message.Running, 2)
	d.Submit(lt.Act(api.Rollback, "a"))
	for range 30 {
		d.Submit(lt.Deploy(3, "a"))
	}
	d.Submit(hotfix(lt.Deploy(3, "a")))
	equal(t, "whether generation 2 is undone", slices.Contains(intentAt(d, "a", 34).Hotfix.Undone, 2), true)
}
