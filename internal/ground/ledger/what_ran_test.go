package ledger_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARollbackPassesOverWhatWasReportedBarred(t *testing.T) {
	t.Parallel()
	for _, reason := range []message.Reason{message.ForFreeze, message.ForWindow, message.ForCrew, message.ForGroup} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, deploy 3")
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Waiting: []message.Waiting{{Generation: 2, Reason: reason}}}}})
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 3, State: message.Running, Outcomes: []message.Outcome{{Generation: 2, State: message.Superseded}}}}})
		equal(t, "the rollback", choice(d, d.Submit(order(d, "rollback"))), "generation 1")
	}
}

func TestACancellationRevivesNothingThatWasCutShort(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, deploy 3")
	outcomes := []message.Outcome{{Generation: 2, State: message.Running, OnProbation: true}, {Generation: 3, State: message.Failed}}
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 3, State: message.Failed, Good: 1, Release: lt.Release(1).Short(), Outcomes: outcomes}}})
	play(t, d, "deploy 4 at 5")
	equal(t, "the cancellation", choice(d, d.Submit(order(d, "cancel"))), "generation 1")
}

func TestAReturnToLastGoodIsNotTakenToHaveUndoneAChange(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onA), member(lt.App, 1, onA, "db")), 1)
	play(t, d, "runs")
	saved(t, change(d, member("db", 2, onA), member(lt.App, 2, onA, "db")), 2)
	play(t, d, "runs, deploy 3, fails, rollback last-good")
	_, refusal := d.Undoing(lt.Admin, api.Undo{Change: 2}, "")
	refused(t, ledger.Result{Refusal: refusal}, api.Conflict, "roll each app back")
}

func TestARollbackThatOvertakesADeployOfTheRunningReleaseRefusesIt(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"rollback", "deploy 3 required"} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, runs")
		deploy := order(d, "deploy 9")
		deploy.Running = true
		deploy, _ = d.Reuse(deploy, onA)
		play(t, d, meanwhile)
		refused(t, d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: deploy, Running: true}}), api.Conflict, "give --release")
	}
}

func TestAFixOfAPromotedReleaseReplacesNoNewerCode(t *testing.T) {
	t.Parallel()
	for _, builtOn := range []uint64{0, 3} {
		d, fix := lt.New(), hotfix(lt.Deploy(3, "a", "b"), 11)
		for i, deploy := range []api.Submission{lt.Deploy(1, "a"), lt.Deploy(2, "a"), lt.Deploy(1, "b")} {
			d.Report(deploy.Targets.Clusters[0], d.Submit(deploy).Number, message.Running, 1+i%2)
		}
		fix.Hotfix.BuiltOn = builtOn
		saved(t, d.Submit(fix), 5)
		equal(t, "whether it replaces version 2", slices.Contains(intentAt(d, "a", 4).Hotfix.Replaces, lt.Release(2).Short()), false)
	}
}

func TestAClusterThatGainsAProcessorNeedsItsImageDerivedAgain(t *testing.T) {
	t.Parallel()
	d, deploy := lt.New(), lt.Deploy(1, "a")
	deploy.Sources = map[string]digest.Sum{"a": lt.Release(100)}
	for _, architectures := range []spec.Architectures{1, 3} {
		d.Hear("a", message.Report{Architectures: architectures})
		equal(t, "before the deploy", d.Pair("a", lt.App) == nil || d.Widened(d.Pair("a", lt.App)), true)
		d.Submit(deploy)
		equal(t, "after it", d.Widened(d.Pair("a", lt.App)), false)
	}
}

func TestARollbackPassesOverADeployThatWasCancelledTooLate(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, rollback last-good, deploy 3, cancel")
	d.Report("a", 2, message.Running)
	d.Report("a", 4, message.Running)
	play(t, d, "runs, deploy 4, runs")
	equal(t, "the rollback", choice(d, d.Submit(order(d, "rollback"))), "generation 2")
}

func TestOnlyTheClusterKnowsWhetherADeployOutranAFreeze(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2")
	d.Now = d.Now.Add(10 * time.Second)
	d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), Until: d.Now.Add(time.Hour)}})
	play(t, d, "deploy 3")
	equal(t, "the rollback", choice(d, d.Submit(order(d, "rollback"))), "last good")
}

func TestARollbackWithNothingKnownToReturnToStartsNothingThatWasHeldBack(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{"deploy 1, deploy 2": "generation 1", "deploy 1, pause, deploy 2": "refused"} {
		d := lt.New()
		d.Hear("a", message.Report{Hold: "a spacewalk"})
		play(t, d, script)
		equal(t, script, choice(d, d.Submit(order(d, "rollback"))), want)
	}
}

func TestAPausedDeployThatACancellationSupersedesCannotSeemToResume(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, pause, deploy 3 at 5, cancel")
	refused(t, steer(d, api.Resume, 2, "a"), api.Conflict, "submit it again")
}

func TestADeployMayHaveRunSinceItWasReportedWaiting(t *testing.T) {
	t.Parallel()
	for _, reason := range []message.Reason{message.ForCrew, message.ForGroup} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2")
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Waiting: []message.Waiting{{Generation: 2, Reason: reason}}}}})
		play(t, d, "deploy 3")
		equal(t, "the rollback", choice(d, d.Submit(order(d, "rollback"))), "last good")
	}
}

func TestAPromotionToOtherProcessorsDoesNotPassForItsSource(t *testing.T) {
	t.Parallel()
	d, deploy := lt.New(), lt.Deploy(1, "a")
	deploy.Sources = map[string]digest.Sum{"a": lt.Release(100)}
	d.Hear("a", message.Report{Architectures: 1})
	d.Hear("b", message.Report{Architectures: 1})
	d.Hear("c", message.Report{Architectures: 2})
	d.Submit(deploy)
	promoted, refusal := d.Reuse(api.Submission{Action: api.Deploy, App: lt.App, ReleaseOf: 1}, []string{"b", "c"})
	equal(t, "whether it is refused", refusal != nil, false)
	equal(t, "the like cluster's source", promoted.Sources["b"], lt.Release(100))
	equal(t, "the other's", promoted.Sources["c"], digest.Sum{})
}
