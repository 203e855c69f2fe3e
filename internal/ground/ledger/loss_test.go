package ledger_test

import (
	"maps"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func step(d *lt.Fixture, cluster string, generation uint64) ledger.Step {
	found, _ := d.Step(cluster, lt.App, generation)
	return found
}

// wentBack has run generation 1 on a, and has forgotten generation 2.
func wentBack(at level.Level) (d *lt.Fixture, forgotten message.AppStatus) {
	d = lt.NewAt(at)
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	old := maps.Clone(d.State)
	d.Submit(lt.Deploy(2, "a"))
	forgotten = message.AppStatus{App: lt.App, Generation: 2, Intent: step(d, "a", 2).Hash, State: message.Running}
	d.State = old
	d.Load(old)
	return d, forgotten
}

func TestAReportThatKnowsMoreMakesEveryCounterJumpOnce(t *testing.T) {
	t.Parallel()
	for name, report := range map[string]message.Report{
		"a generation that began": {Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Running}}},
		"one that waits":          {Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Waiting: []message.Waiting{{Generation: 2}}}}},
		"an app":                  {Apps: []message.AppStatus{{App: "other", Generation: 2, State: message.Running}}},
		"an answer":               {Answers: []uint64{2}},
	} {
		t.Run(name, func(t *testing.T) {
			d, _ := wentBack(level.Top)
			d.Hear("a", report)
			d.Load(d.State)
			d.Hear("a", report)
			saved(t, d.Submit(lt.Deploy(3, "b")), 1_000_003)
		})
	}
}

func TestTwoIntentsWithOneNumberAreToldApart(t *testing.T) {
	t.Parallel()
	d, forgotten := wentBack(level.Top)
	saved(t, d.Submit(lt.Deploy(3, "a")), 2)
	d.Hear("a", message.Report{Apps: []message.AppStatus{forgotten}})
	equal(t, "clashed", step(d, "a", 2).Clashed, true)
	saved(t, d.Submit(lt.Deploy(3, "a")), 1_000_003)
}

func TestTheOutcomeOfAForgottenIntentIsNotTakenForAnothers(t *testing.T) {
	t.Parallel()
	d, _ := wentBack(level.Top)
	d.Submit(lt.Deploy(3, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{
		App: lt.App, Generation: 3, State: message.RollingOut, Outcomes: []message.Outcome{{Generation: 2, State: message.Running}},
	}}})
	equal(t, "lost", step(d, "a", 2).Lost, true)
}

func TestOnlyAGenerationThatCannotHaveRunIsCalledSuperseded(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Submit(lt.Deploy(2, "a"))
		if restored {
			d.NewEpoch(d.State, 5, wire.Encode(ledger.Vouching{By: "ada"}))
		}
		d.Report("a", 2, message.Running, 2)
		equal(t, "lost", step(d, "a", 1).Lost, restored)
	}
}

func TestAConfirmedPurgeMayLeaveTheReports(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	purge := lt.Act(api.Remove, "a")
	purge.Purge = true
	d.Submit(purge)
	d.Hear("a", message.Report{})
	equal(t, "unsent before its outcome", unsent(d, "a"), []uint64{2})
	d.Report("a", 2, message.Removed)
	d.Hear("a", message.Report{})
	d.Load(d.State)
	equal(t, "unsent afterwards", unsent(d, "a"), nil)
	shown := d.Pair("a", lt.App).Shown
	equal(t, "shown as current", shown.Status.State == message.Removed && shown.Moment == nil, true)
	d.Report("a", 1, message.Running, 1)
	equal(t, "unsent to a cluster that went back", unsent(d, "a"), []uint64{2})
}

func TestAnOverrideIsAuditedOnceAndConfirmed(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for range 2 {
		d.Hear("a", message.Report{Override: message.Override{Time: 7, Reason: "the rack burnt"}})
	}
	receipt, _ := d.Receipt(d.Site("a"))
	equal(t, "confirmed", receipt.Override, 7)
	equal(t, "audited", actions(d), []string{"override"})
}

func TestAnOutcomeOrAWaitOfALostIntentIsNotItsSuccessors(t *testing.T) {
	t.Parallel()
	d, lost := wentBack(level.Top)
	d.Submit(lt.Deploy(3, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Waiting: []message.Waiting{{Generation: 2, Intent: lost.Intent}}}}})
	equal(t, "it is taken to have arrived", d.Pair("a", lt.App).Confirmed(step(d, "a", 2)), false)

	d.Submit(lt.Deploy(4, "a"))
	status := message.AppStatus{App: lt.App, Generation: 3, State: message.RollingOut, Outcomes: []message.Outcome{{Generation: 2, State: message.Running, Intent: lost.Intent}}}
	for range 2 {
		d.Hear("a", message.Report{Apps: []message.AppStatus{status}})
		equal(t, "its state", step(d, "a", 2).Outcome.State, message.Superseded)
		equal(t, "clashed", step(d, "a", 2).Clashed, true)
	}
}

func TestAnOutcomeThatTheLedgerConfirmedAndForgotIsUnknown(t *testing.T) {
	t.Parallel()
	for confirmed, lost := range map[uint64]bool{0: false, 1 << 20: true} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		d.Submit(lt.Deploy(2, "a"))
		d.Submit(lt.Deploy(3, "a"))
		d.Hear("a", message.Report{Confirmed: confirmed, Apps: []message.AppStatus{{App: lt.App, Generation: 3, State: message.Running}}})
		equal(t, "lost", step(d, "a", 2).Lost, lost)
	}
}

func TestAnAnswerThatAClusterHasNotUsedLosesNoOutcome(t *testing.T) {
	t.Parallel()
	for gaps, lost := range map[uint64]bool{7: false, 9: true, 0: true} {
		d := lt.New()
		hear := func(epoch, gaps, generation uint64) {
			d.Now = d.Now.Add(time.Hour)
			d.Hear("a", message.Report{Epoch: epoch, Gaps: gaps, Apps: []message.AppStatus{{App: lt.App, Generation: generation, State: message.Running}}})
			d.Now = d.Now.Add(time.Hour)
		}
		d.Submit(lt.Deploy(1, "a"))
		hear(1, 0, 1)
		d.Do(epochRequest(d, 1, 1))
		hear(2, 7, 1)
		d.Submit(lt.Deploy(2, "a"))
		d.Submit(lt.Deploy(3, "a"))
		d.Do(epochRequest(d, 2, 2))
		hear(3, gaps, 3)
		equal(t, "lost", step(d, "a", 2).Lost, lost)
	}
}
