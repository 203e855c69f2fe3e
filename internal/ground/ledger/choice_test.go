package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// hearChoice reports that the newest generation runs a deploy's release. Release 4.0 names none.
func hearChoice(d *lt.Fixture, origin uint64, earlier ...message.Outcome) {
	generation := newest(d, "a").Generation
	outcomes := append(earlier, message.Outcome{Generation: generation, State: message.Running, Origin: origin})
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: generation, State: message.Running, Outcomes: outcomes}}})
}

func TestAReportNamesWhatTheClusterChoseAndLeavesItsIntentAsItWas(t *testing.T) {
	t.Parallel()
	for _, origin := range []uint64{0, 1, 2} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, pause, deploy 3, rollback")
		before := newest(d, "a")
		equal(t, "the ground's target", before.Otherwise.Release, lt.Release(1))
		hearChoice(d, origin)
		equal(t, "what the step runs", d.Pair("a", lt.App).Newest().Origin, origin)
		equal(t, "the intent's hash", newest(d, "a").Hash(), before.Hash())
	}
}

func TestAGroundThatMayGoBackStoresNoTargetForAChoice(t *testing.T) {
	t.Parallel()
	d := lt.NewAt(level.Previous)
	play(t, d, "deploy 1, runs, deploy 2, pause, deploy 3, rollback")
	hearChoice(d, 2)
	step := d.Pair("a", lt.App).Newest()
	equal(t, "it is left to the cluster", step.LastGood && step.Origin == 0 && step.Release.IsZero(), true)
}

func TestAChoiceThatNoReportNamesKeepsTheFilesOfEveryReleaseThatMayRun(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Previous, level.Top} {
		d, box := lt.NewAt(at), message.Box{App: lt.App, Name: "out"}
		for i, line := range []string{"deploy 1", "deploy 2 at 5", "deploy 3"} {
			deploy := order(d, line)
			deploy.Spec.Outbox = map[string]spec.Box{box.Name: {Keep: min(i, 1)}}
			d.Submit(deploy)
		}
		play(t, d, "rollback")
		hearChoice(d, 0, message.Outcome{Generation: 1, State: message.Running}, message.Outcome{Generation: 3, State: message.Running})
		for n := range 3 {
			label := message.Crate{Release: lt.Release(n), Box: box, Terms: spec.Box{Keep: 1}, Order: int64(n + 1), Files: 1, Bytes: 1}
			d.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: "a", Body: ledger.Crate{Label: label}}})
		}
		equal(t, "the files kept", len(slices.Collect(d.Crates("a", box, 0))), 3)
	}
}

func TestBesideThePreviousReleaseLastGoodUndoesNoRollbackOnItsWay(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{
		"deploy 1, runs, deploy 2":                           "last good",
		"deploy 1, runs, deploy 2, fails, rollback":          "last good",
		"deploy 1, runs, deploy 2, runs, rollback":           "generation 1",
		"deploy 1, runs, deploy 2, runs, rollback, deploy 3": "refused",
	} {
		d := lt.NewAt(level.Previous)
		play(t, d, script)
		equal(t, script, choice(d, d.Submit(order(d, "rollback last-good"))), want)
		equal(t, "it lists what is undone", newest(d, "a").Cancels, false)
	}
}

func TestGoingBackIsRefusedWhereARemovalLeavesNoRightAnswer(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]string{
		{"deploy 1, runs, remove, deploy 2, pause, deploy 3", "cancel", "the removal before it, generation 2"},
		{"deploy 1, runs, deploy 2, remove", "rollback last-good", "whether generation 2 of"},
	} {
		d := lt.New()
		play(t, d, c[0])
		refused(t, d.Submit(order(d, c[1])), api.Conflict, c[2])
	}
}

func TestAChoiceGoesBackPastNoRemovalThatTheClusterHasCarriedOut(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs")
	d.Hear("a", message.Report{Hold: "docking", Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}})
	play(t, d, "remove, deploy 2, deploy 3, rollback")
	target := newest(d, "a").Otherwise
	equal(t, "the target", target.Release, lt.Release(2))
	equal(t, "it is only a last resort", target.Generation, 0)
}

func TestAListOfWhatIsUndoneDropsNothing(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2 at 100, deploy 3, cancel"+strings.Repeat(", deploy 4, cancel", 127))
	equal(t, "the first is still undone", newest(d, "a").TakesBack(3), true)
	play(t, d, "deploy 4")
	refused(t, d.Submit(order(d, "cancel")), api.Conflict, "roll back with --to")
}

func TestAChoiceTakesTheRightsOfEachReleaseThatItMayStart(t *testing.T) {
	t.Parallel()
	deployer := api.Caller{Name: "dee", Grants: []api.Grant{{Role: api.Deployer}}}
	for privileged := range 3 {
		d := lt.New()
		for i, line := range []string{"deploy 1", "deploy 2 at 5", "deploy 3"} {
			deploy := order(d, line)
			if i == privileged {
				deploy.Spec.User = "root"
			}
			d.Submit(deploy)
		}
		result := d.Do(ledger.Command{Caller: &deployer, Submit: &ledger.Submit{Submission: order(d, "rollback")}})
		equal(t, "it is refused", result.Refusal != nil, privileged < 2)
	}
}

func TestADeployThatIsTakenBackLendsNoLeaveToBreakAFreeze(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2 required")
	urgent := order(d, "deploy 3 at 5")
	urgent.BreakFreeze = true
	d.Submit(urgent)
	passes := func() bool { return d.Pair("a", lt.App).PassesCalendar(d.Pair("a", lt.App).Steps[1]) }
	equal(t, "before the cancellation", passes(), true)
	play(t, d, "cancel")
	equal(t, "after it", passes(), false)
}

func TestAChoiceKeepsTheSettingsOfAHotfixThatThePreviousReleaseRan(t *testing.T) {
	t.Parallel()
	d, deploy := lt.New(), lt.Deploy(2, "a")
	play(t, d, "deploy 1, runs")
	deploy.Hotfix = &api.Hotfix{}
	saved(t, d.Submit(deploy), 3)
	d.Report("a", 2, message.Running, 1)
	for range 2 {
		play(t, d, "rollback last-good")
		hearChoice(d, 1)
		equal(t, "the settings that it has", d.Pair("a", lt.App).Newest().Settings, 2)
	}
}

func TestAChoiceThatThePreviousReleaseReportedOutlastsALossOfDisks(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2 probation, pause, deploy 3, cancel")
	status := message.AppStatus{App: lt.App, Generation: 4, State: message.Running, Good: 2, Release: lt.Release(2).Short()}
	d.Hear("a", message.Report{Apps: []message.AppStatus{status}, Held: []digest.Short{status.Release}})
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	equal(t, "the release that it is sent", d.Pair("a", lt.App).Newest().Release, lt.Release(2))
}
