package ledger_test

import (
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func raiseAll(d *lt.Fixture) *api.Error {
	charter := lt.Charter(level.Top)
	return d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: lt.Fleet(), Charter: &charter}}).Refusal
}

func TestASpecThatASiteWouldMisreadIsRefusedUntilItIsRaised(t *testing.T) {
	t.Parallel()
	d, later := lt.NewAt(level.Previous), lt.Deploy(1, "a")
	if refusal := d.CheckLevels(later, []string{"a"}); refusal != nil {
		t.Fatal(refusal)
	}
	later.Spec.Runtime = "later"
	if refusal := d.CheckLevels(later, []string{"a"}); refusal == nil || !strings.Contains(refusal.Message, "spec.runtime needs level 5, and a has level 4") {
		t.Fatal(refusal)
	}
	if refusal := raiseAll(d); refusal != nil || d.CheckLevels(later, []string{"a"}) != nil {
		t.Fatalf("after the raise (%v): %v", refusal, d.CheckLevels(later, []string{"a"}))
	}
	later.Spec.Runtime, later.Spec.Rollout.Probation = spec.Self, spec.Duration(1)
	if later.App = spec.SelfApp; d.CheckLevels(later, []string{"a"}) == nil {
		t.Error("an upgrade that a wiped node would misread was accepted")
	}
}

func TestARaisedSiteCannotGoBackToAnEarlierProgram(t *testing.T) {
	t.Parallel()
	d := lt.NewAt(level.Previous)
	submit := func(submission api.Submission) ledger.Result {
		submission.App = spec.SelfApp
		return d.Submit(submission)
	}
	runs := func(generation uint64) {
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: spec.SelfApp, Generation: generation, State: message.Running}}})
	}
	runs(submit(lt.Deploy(1, "a", "b")).Number)
	upgrade := submit(lt.Deploy(2, "a")).Number
	if raiseAll(d) == nil {
		t.Fatal("a site was raised while its program was changing")
	}
	runs(upgrade)
	d.Hear("b", message.Report{Apps: []message.AppStatus{{App: spec.SelfApp, Generation: submit(lt.Act(api.Remove, "b")).Number, State: message.Removed}}})
	if refusal := raiseAll(d); refusal != nil {
		t.Fatal(refusal)
	}
	for _, action := range []api.Action{api.Rollback, api.Remove} {
		if refusal := submit(lt.Act(action, "a")).Refusal; refusal == nil || !strings.Contains(refusal.Message, "cannot go back") {
			t.Errorf("%s: %v", action, refusal)
		}
	}
	submit(lt.Deploy(3, "a", "b"))
	for _, allowed := range []api.Submission{lt.Act(api.Rollback, "a"), lt.Act(api.Remove, "b")} {
		if refusal := submit(allowed).Refusal; refusal != nil {
			t.Errorf("%s to a program that has the level: %v", allowed.Action, refusal)
		}
	}
}

func TestAClearEpochRequestIsAnsweredInTheClearWithoutSpecs(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		at                level.Level
		encrypted, public bool
	}{{level.Second, true, false}, {level.Second, false, true}} {
		d := lt.NewAt(c.at)
		d.Report("a", d.Submit(lt.Deploy(1, "a")).Number, message.Running, 1)
		d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}, Clear: !c.encrypted}})
		if epoch := d.Epoch(d.Site("a"), d.Site("a").Offers[0]); epoch.Public != c.public || (epoch.Floors[0].Good == nil) != c.public {
			t.Errorf("%+v: %+v", c, epoch)
		}
	}
}

func TestALedgerThatHasLostARaiseRemovesNoUpgrade(t *testing.T) {
	t.Parallel()
	for _, knowsUpgrade := range []bool{true, false} {
		d, upgrade, removal := lt.NewAt(level.Previous), lt.Deploy(1, "a"), lt.Act(api.Remove, "a")
		if upgrade.App, removal.App = spec.SelfApp, spec.SelfApp; knowsUpgrade {
			d.Submit(upgrade)
		}
		d.NewEpoch(d.State, 1000, wire.Encode(ledger.Vouching{By: lt.Admin.Name}))
		hear := func(raised level.Level) {
			runs := message.AppStatus{App: spec.SelfApp, Generation: 1, State: message.Running, Release: lt.Release(1).Short()}
			d.Hear("a", message.Report{Heard: d.Reformed(), Raised: raised, Apps: []message.AppStatus{runs}})
		}
		hear(level.Previous)
		if refusal := d.CheckLevels(removal, []string{"a"}); refusal != nil {
			t.Errorf("a cluster that was never raised: %v", refusal)
		}
		hear(level.Top)
		if d.CheckLevels(removal, []string{"a"}) == nil || d.CheckLevels(lt.Act(api.Remove, "a"), []string{"a"}) != nil {
			t.Error("of a raised cluster's removals, just the upgrade's must be refused")
		}
		if refusal := raiseAll(d); refusal != nil {
			t.Fatal(refusal)
		}
		if refusal := d.Submit(removal).Refusal; refusal == nil || !strings.Contains(refusal.Message, "cannot go back") {
			t.Errorf("raised again (the backup has the upgrade: %v): %v", knowsUpgrade, refusal)
		}
	}
}
