package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestASiteThatFellBackToItsPackageOfThreeIsSentNoRestoreUntilItsUpgradeRuns(t *testing.T) {
	t.Parallel()
	runs := func(d *lt.Fixture, epoch uint64, version string, state message.State) {
		d.Hear("a", message.Report{Epoch: epoch, Version: version, Apps: []message.AppStatus{{App: spec.SelfApp, Generation: 1, State: state}}})
	}
	for name, end := range map[string]func(*lt.Fixture){
		"the upgrade leads": func(d *lt.Fixture) { runs(d, 2, "3.1.0", message.RollingOut) },
		"the upgrade fails": func(d *lt.Fixture) { runs(d, 2, "3.0.0", message.Failed) },
		"it is removed": func(d *lt.Fixture) {
			saved(t, d.Submit(api.Submission{Action: api.Remove, App: spec.SelfApp, Targets: lt.On("a")}), 2)
		},
	} {
		d, restored := lt.NewAt(level.Previous), lt.Deploy(1, "a")
		restored.Spec.Stateful, restored.Spec.Volumes = true, []spec.Volume{{Host: "/srv/db"}}
		restored.Spec.Restore = spec.Restore{From: "db/dumps", Command: []string{"load"}}
		saved(t, upgrade(d, 3, 1, "a"), 1)
		runs(d, 1, "3.1.0", message.Running)
		saved(t, d.Submit(restored), 1)
		saved(t, change(d, member("maps", 2, onA)), 1)
		offered := func(app string) int { return len(d.Offered(d.Pair("a", app))) }
		d.Hear("a", message.Report{Epoch: 2, Version: "3.0.0"})
		equal(t, "the intents with a restore, and without", []int{offered(lt.App), offered("maps")}, []int{0, 1})
		end(d)
		equal(t, "the intents once "+name, offered(lt.App), 1)
	}
}

func TestAWaveBehindAStandingCanaryOpensThoughThreeHasStoredThatAgain(t *testing.T) {
	t.Parallel()
	for _, passedMeanwhile := range []bool{false, true} {
		d, later := lt.New(), lt.Deploy(1, "b")
		saved(t, d.Submit(lt.Deploy(1, "a")), 1)
		later.Waves = &api.Waves{First: []api.Targets{lt.On("a")}, Standing: []string{"a"}}
		saved(t, d.Submit(later), 2)
		d.Pair("a", lt.App).Steps[0].Guards = nil
		if passedMeanwhile {
			d.Report("a", 1, message.Running, 1)
		}
		d.Do(ledger.Command{Guard: d.BehindStanding()})
		equal(t, "it waits", d.Pair("b", lt.App).Newest().Queued, !passedMeanwhile)
		d.Report("a", 1, message.Running, 1)
		equal(t, "it waits after the canary has passed", d.Pair("b", lt.App).Newest().Queued, false)
	}
}

func TestBelowLevelFourNoChangeIsUndoneToACommitThatMayYetFail(t *testing.T) {
	t.Parallel()
	const ran = message.Running
	onProbation := having("db", 10, ran, ran)
	onProbation.Outcomes[1].OnProbation = true
	for name, c := range map[string]struct {
		at      level.Level
		heard   []message.AppStatus
		refused bool
	}{
		"unreported":   {level.Third, []message.AppStatus{having("db", 10, ran), having(lt.App, 0, ran)}, true},
		"on probation": {level.Third, []message.AppStatus{onProbation, having(lt.App, 0, ran, ran)}, true},
		"passed":       {level.Third, []message.AppStatus{having("db", 10, ran, ran), having(lt.App, 0, ran, ran)}, false},
		"raised":       {level.Fourth, []message.AppStatus{having("db", 10, ran), having(lt.App, 0, ran)}, false},
	} {
		d := lt.NewAt(c.at)
		for version := 1; version <= 2; version++ {
			change(d, member("db", 10+version, onA), member(lt.App, version, onA, "db"))
		}
		hearOf(d, c.heard...)
		saved(t, change(d, member(lt.App, 3, onA, "db")), 3)
		_, refusal := d.Undoing(lt.Admin, api.Undo{Change: 3}, "")
		equal(t, name+": whether it is refused", refusal != nil, c.refused)
	}
}
