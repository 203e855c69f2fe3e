package ledger_test

import (
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// heldAndUpgraded has an app, a hold, an upgrade that runs, and a later one that waits.
func heldAndUpgraded(at level.Level) *lt.Fixture {
	d := lt.NewAt(at)
	d.Submit(lt.Deploy(1, "a"))
	for version := 2; version <= 3; version++ {
		upgrade := lt.Deploy(version, "a")
		upgrade.App, upgrade.Spec.Runtime = spec.SelfApp, spec.Self
		d.Submit(upgrade)
	}
	d.Hear("a", message.Report{Hold: "docking", Controls: message.Change{Epoch: 1, Revision: 1}, Apps: []message.AppStatus{
		{App: spec.SelfApp, Generation: 1, State: message.Running}, {App: lt.App, Generation: 1, State: message.Running},
	}})
	return d
}

// answerForProgram is the newest that stands after a program has asked about one doubt.
func answerForProgram(d *lt.Fixture, program level.Level, term uint64) message.Epoch {
	heard := epochRequest(d, 100, 1).EpochRequest
	heard.Body.Program, heard.Stamp.Term = program, term
	d.Do(d.EpochRequestCommand(heard))
	site := d.Site("a")
	return ledger.Answer(d.Ledger, site, site.Offers[len(site.Offers)-1])
}

func floorsOf(answer message.Epoch) map[string]uint64 {
	floors := map[string]uint64{}
	for _, floor := range answer.Floors {
		floors[floor.App] = floor.Generation
	}
	return floors
}

func TestASiteThatAsksAgainFromTheImageOfAnAnsweredDiskHasGoneBack(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	ask := func(nonce, disk, epoch uint64) message.Epoch {
		command := epochRequest(d, nonce, epoch)
		command.EpochRequest.Body.Disk, command.EpochRequest.Body.Epoch = disk, epoch
		d.Do(command)
		site := d.Site("a")
		return d.Epoch(site, site.Offers[len(site.Offers)-1])
	}
	equal(t, "at first", ask(1, 7, 0).WentBack, false)
	answer := ask(3, 7, 0)
	equal(t, "after a restart", answer.WentBack, false)
	d.Hear("a", message.Report{Epoch: answer.Epoch})
	equal(t, "at a later override", ask(5, 7, answer.Epoch).WentBack, false)
	equal(t, "from the image", ask(7, 7, 0).WentBack, true)
	equal(t, "from a new disk", ask(9, 8, 0).WentBack, false)
}

func TestAnOlderProgramIsToldOnlyOfTheUpgradeThatRan(t *testing.T) {
	t.Parallel()
	for at, older := range map[level.Level]level.Level{level.Third: level.First, level.Fourth: level.First, level.Fifth: level.Fourth} {
		d := heldAndUpgraded(at)
		answer := answerForProgram(d, older, 1)
		equal(t, "the holds that an older program reads", len(answer.Unseal().Holds), 0)
		equal(t, "its floors", floorsOf(answer), map[string]uint64{spec.SelfApp: 1, message.Rest: answer.Epoch})

		answer = answerForProgram(d, level.Top, 2)
		equal(t, "the nonce that an older program reads", answer.Nonce, 0)
		equal(t, "the upgraded program's floors", floorsOf(answer.Unseal()), map[string]uint64{spec.SelfApp: 2, lt.App: 1})
		equal(t, "its hold", answer.Unseal().Holds[""], "docking")
		answerForProgram(d, level.Top, 3)
		equal(t, "the answers, after a repeat", len(d.Site("a").Offers), 2)
	}
}
