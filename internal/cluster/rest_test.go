package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// answerAsToAnOlderProgram leaves the site with the record that such a program would.
func (s *rig) answerAsToAnOlderProgram() {
	s.t.Helper()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	epoch := max(s.epochRequest.Epoch, s.report.Epoch) + 1
	floors := []message.Floor{{App: message.Rest, Generation: epoch, Reported: epoch}}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: epoch, Keepers: s.report.Keepers, Floors: floors})
	s.Run(time.Hour)
}

// declaredWithOnlyItsUpgrade has lost all its disks but one machine's, which has generation 1, though 2 has run.
func declaredWithOnlyItsUpgrade(t *testing.T) *rig {
	s := newSite(t, 1, 4)
	s.install(intent(1, "a"))
	old := s.machines[0].Disk().Snapshot()
	s.install(intent(2, "b"))
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.machines[0].Disk().Restore(old)
	s.startAll()
	s.build(releaseOf("a"))
	s.answerAsToAnOlderProgram()
	return s
}

func (s *rig) answerInFull() {
	floors := []message.Floor{{App: web, Generation: 2, Reported: 2, Settled: 2}, {App: spec.SelfApp, Generation: 9}}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.epochRequest.Epoch + 1, Floors: floors}.Seal(level.Top))
	s.Run(time.Hour)
}

func TestAfterAnOlderProgramsDeclarationOnlyTheUpgradeRunsUntilTheGroundHasAnswered(t *testing.T) {
	t.Parallel()
	s := declaredWithOnlyItsUpgrade(t)
	s.deploy(intent(2, "b"))
	s.restartLeader()
	s.Run(time.Hour)
	s.expectRunning("")
	contains(t, fmt.Sprint(s.report.Problems), "told only of its upgrade")
	equal(t, "who asks", s.epochRequest.Program, level.Top)

	upgrade := unhooked(intent(1, "lodestar"))
	upgrade.App, upgrade.Spec.Runtime = spec.SelfApp, spec.Self
	s.deploy(upgrade)
	s.await("the upgrade", func() bool { return s.statusOf(spec.SelfApp).State == message.Running })

	s.answerAsToAnOlderProgram() // one that led meanwhile has closed the doubt
	s.expectRunning("")
	s.answerInFull()
	s.expectRunning("b b b")
	equal(t, "the hooks, problems and losses", fmt.Sprint(len(s.hooks), s.report.Problems, s.losses()), "2 []")
	equal(t, "the apps that are listed", len(s.report.Apps), 2)
	equal(t, "the upgrade's floor", s.leader().keeper.App(spec.SelfApp).Floor.Generation, 0)
}

func TestTheCrewNeedNotWaitForTheRest(t *testing.T) {
	t.Parallel()
	s := declaredWithOnlyItsUpgrade(t)
	clear(s.settled)
	equal(t, "the crew's word", s.crew(func(c *Controller, done func(error)) { c.StartAnyway("no link", done) }), nil)
	s.Run(time.Hour)
	s.expectRunning("a a a")
}

func TestAnOlderProgramsDoubtBarsOtherAppsOnlyFromTheFourthLevel(t *testing.T) {
	t.Parallel()
	for at, want := range map[level.Level]string{level.Third: "a a a", level.Fourth: "a a"} {
		s := installed(t, 3)
		s.leader().SetLevel(at)
		s.leader().keeper.Record(known.Value{Site: &known.Site{Doubt: known.Doubt{Time: 1, Nonce: 1, WentBack: true}}}, func() {})
		s.Run(time.Minute)
		s.machines[0].powerOff()
		s.machines[0].Host.Start()
		s.Run(time.Hour)
		s.expectRunning(want)
		s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
		s.Run(time.Hour)
		s.expectRunning("a a a")
	}
}

func TestAHoldThatAnIntentBringsStopsNoRepeatedUpgradeHalfWay(t *testing.T) {
	t.Parallel()
	s := declaredWithOnlyItsUpgrade(t)
	upgrade := unhooked(intent(1, "lodestar"))
	upgrade.App, upgrade.Spec.Runtime = spec.SelfApp, spec.Self
	s.deploy(upgrade)
	s.await("the upgrade to begin", func() bool { return s.leader().apps[spec.SelfApp].Record.Phase.InProgress() })
	held := intent(2, "b")
	held.Held = []message.Hold{{Reason: "a storm", Seen: message.Change{Epoch: 1, Revision: 9}}}
	s.send(held)
	s.Run(time.Hour)
	equal(t, "the upgrade", s.statusOf(spec.SelfApp).State, message.Running)
	s.send(held)
	s.Run(time.Hour)
	equal(t, "the hold, once the ground has repeated it", s.report.Hold, "a storm")
}

func TestAHeldAppsIntentIsKeptWhileTheUpgradeFinishes(t *testing.T) {
	t.Parallel()
	s := declaredWithOnlyItsUpgrade(t)
	upgrade, held := unhooked(intent(1, "lodestar")), intent(2, "b")
	upgrade.App, upgrade.Spec.Runtime, upgrade.Spec.Rollout.MinHealthy = spec.SelfApp, spec.Self, spec.Duration(time.Minute)
	s.deploy(upgrade)
	s.await("its beginning", func() bool { return s.leader().keeper.App(spec.SelfApp).Begun.Generation == 1 })
	held.Held = []message.Hold{{Reason: "docking", Seen: message.Change{Epoch: 1, Revision: 7}}}
	s.deploy(held)
	s.await("the upgrade", func() bool { return s.statusOf(spec.SelfApp).State == message.Running })
	floors := []message.Floor{{App: web, Generation: 2, Reported: 2, Settled: 2}}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.epochRequest.Epoch + 1, Floors: floors, Gone: held.Held})
	s.expectWaiting(2, message.ForCrew)
	s.holdAll("")
	s.expect(2, message.Running)
}
