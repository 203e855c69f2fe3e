package cluster

import (
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// answer gives the plea a new epoch.
func (s *site) answer(floor message.Floor) {
	s.t.Helper()
	s.await("plea", func() bool { return s.plea.Nonce != 0 })
	floor.App = web
	epoch := message.Epoch{Nonce: s.plea.Nonce, Epoch: max(s.plea.Epoch, s.report.Epoch) + 1, Floors: []message.Floor{floor}}
	s.tell(message.KindEpoch, epoch)
	s.await("new epoch", func() bool { return s.report.Epoch == epoch.Epoch })
	s.plea = message.Plea{}
}

func TestPowerCutWithOneControllerDeadForGood(t *testing.T) {
	s := installed(t, 4)
	s.powerCut()
	for _, m := range s.members[1:] {
		m.Start()
	}
	s.Run(time.Hour)
	s.expectRunning("a a a")
	equal(t, "the plea shows health", s.plea.Report.Apps[0].Healthy, 3)
	equal(t, "the plea names the dead", s.plea.Report.ControllersDown.Has(0), true)

	s.tell(message.KindEpoch, message.Epoch{Nonce: s.plea.Nonce + 1, Epoch: 9})
	s.Run(time.Hour)
	equal(t, "the epoch after a replayed answer", s.report.Epoch, 1)

	under := intent(3, "c")
	under.Spec.Hooks.OnUnknown = spec.Continue
	s.answer(message.Floor{Generation: 3, Settled: 1})
	s.deploy(intent(2, "b"))
	s.install(under)
	equal(t, "hooks at or below the floor", len(s.hooks), 1)
	s.install(intent(4, "d"))
	equal(t, "hooks above it", len(s.hooks), 2)
}

func TestAnswerToALonePleaIsNotUsedOnceTheOthersHaveGoneOn(t *testing.T) {
	s := installed(t, 3)
	s.controllers[0].SetSplit(true)
	s.await("plea", func() bool { return s.plea.Nonce != 0 })
	lone := s.plea.Nonce
	s.tell(message.KindEpoch, message.Epoch{Nonce: lone, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 1, Settled: 1}}})
	s.install(intent(2, "b"))
	s.Run(time.Minute)

	s.controllers[1].Kill()
	s.controllers[2].wipe()
	s.controllers[2].Start()
	s.controllers[0].SetSplit(false)
	s.Run(time.Hour)
	equal(t, "the epoch", s.controllers[0].Replica().Epoch, 1)
	equal(t, "it has pleaded again", s.plea.Nonce != lone, true)
	s.answer(message.Floor{Generation: 2, Settled: 2})
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	s.expectRunning("b b b")
	equal(t, "hooks", len(s.hooks), 2)
}

func TestControllersThatLostEverythingLearnFromTheMachines(t *testing.T) {
	s := installed(t, 4)
	broken := intent(2, "b", "APP=crash")
	s.deploy(broken)
	s.expect(2, message.Failed)
	s.Run(time.Minute)
	starts := len(s.starts)
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 1})
	s.deploy(broken)
	s.Run(time.Hour)
	s.expect(2, message.Failed)
	equal(t, "starts", len(s.starts), starts)
	equal(t, "the release came back from the machines", s.leader().Has(releaseOf("a")), true)
	s.deploy(intent(3, "c", "APP=crash"))
	s.expect(3, message.Failed)
	s.expectRunning("a a a")
}

func TestRolloutThatFailsAfterTheLogWasLostStillTurnsBack(t *testing.T) {
	s := installed(t, 4)
	broken := intent(2, "b", "APP=sick")
	broken.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(broken)
	s.Run(time.Minute)
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.deploy(broken)
	s.answer(message.Floor{Generation: 2, Settled: 1})
	s.build(broken.Release)
	s.expect(2, message.Failed)
	s.expectRunning("a a a")
}

func TestOnlyReplicaRemembersWhatToTurnBackTo(t *testing.T) {
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	broken := intent(3, "c", "APP=sick")
	broken.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(intent(2, "b"))
	s.Run(5 * time.Second)
	s.deploy(broken)
	s.await("the trial", func() bool { return s.running() == "c" })
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 3, Settled: 1})
	s.deploy(broken)
	s.expect(3, message.Failed)
	s.expectRunning("b")
}

func TestClusterThatLostEveryDiskTurnsBackToWhatTheGroundSaw(t *testing.T) {
	s := installed(t, 3)
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 1, Good: new(intent(1, "a"))})
	s.deploy(intent(2, "b"))
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "the controllers lost their log")
	equal(t, "what it asks for", s.report.Damage[0].Release, releaseOf("a"))
	s.build(releaseOf("a"))
	s.Run(5 * time.Minute)
	s.expectRunning("a a a")
}

func TestRemovalOutlivesTheLog(t *testing.T) {
	s := installed(t, 4)
	for _, m := range s.machines[:3] {
		m.powerOff()
	}
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.Run(time.Hour)
	s.expectRunning("")
}

func TestForgottenRequiredGenerationWaitsForAnOperator(t *testing.T) {
	s := installed(t, 3)
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 1})
	required := intent(2, "b")
	required.Required = true
	s.deploy(required)
	s.expectWaiting(2, message.ForDecision)
	s.expectRunning("a a a")
	s.install(intent(3, "c"))
}

func TestMachineWithAnOldDiskStartsNothingOld(t *testing.T) {
	s := installed(t, 3)
	host := s.host(0)
	old := host.Disk().Snapshot()
	s.install(intent(2, "b"))
	s.Run(time.Minute)
	s.powerCut()
	host.Disk().Restore(old)
	for _, m := range s.members[1:] { // with no leader, too
		m.Start()
	}
	s.Run(time.Hour)
	s.expectRunning("b b b")
}

func TestOtherMachinesKeepAnOnlyReplicaFromGoingBack(t *testing.T) {
	single := func(generation uint64, release string) message.Intent {
		one := intent(generation, release)
		one.Spec.Replicas = 1
		return one
	}
	for _, settled := range []bool{true, false} {
		s := newSite(t, 1, 5)
		s.install(single(1, "a"))
		s.Run(time.Minute)
		host := s.host(0)
		old := host.Disk().Snapshot()
		s.deploy(single(2, "b"))
		s.await("the new instance", func() bool { return s.running() == "b" })
		s.Run(time.Second + time.Duration(rank(settled))*time.Minute)
		s.powerCut()
		for _, c := range s.controllers {
			c.wipe()
		}
		host.Disk().Restore(old)
		host.put(releaseOf("a"))
		s.startAll()
		s.Run(time.Hour)
		equal(t, "the last start's generation", s.starts[len(s.starts)-1].Generation, 2)

		s.answer(message.Floor{Generation: 2, Settled: uint64(1 + rank(settled))})
		again := single(2, "b")
		again.Spec.Hooks.OnUnknown = spec.Continue
		s.install(again)
		s.expectRunning("b")
	}
}

func TestRestartTakesTheNumberOfAHookThatTheLogShowsAsRunning(t *testing.T) {
	s := installed(t, 3)
	s.deploy(intent(2, "b", "HOOK=slow"))
	s.Run(time.Minute)
	disks := []world.Snapshot{s.controllers[1].Disk().Snapshot(), s.controllers[2].Disk().Snapshot()}
	s.await("the first new instance", func() bool { return len(s.starts) == 4 })
	s.powerCut()
	for i, c := range s.controllers[1:] {
		c.Disk().Restore(disks[i])
		c.Start()
	}
	for index, m := range s.machines {
		if index != s.starts[3].machine && index != s.hooks[1].machine {
			m.Host.Start()
		}
	}
	s.Run(time.Hour)
	s.expectRunning("a a")
	equal(t, "the number that they restarted under", s.starts[4].Generation, 2)
}

func TestPowerCutInMidRolloutWithNoLeaderAfterIt(t *testing.T) {
	for setting, want := range map[string]string{"APP=well": "b b b", "APP=sick": "a a b"} {
		s := installed(t, 3)
		s.deploy(intent(2, "b", setting))
		s.await("the first new instance", func() bool { return len(s.starts) == 4 })
		s.Run(time.Second)
		s.powerCut()
		for _, m := range s.members[1:] {
			m.Start()
		}
		s.Run(10 * time.Minute)
		s.expectRunning(want)
	}
}

func TestControllersThatReviveAnOldEpochAskForANewOne(t *testing.T) {
	s := installed(t, 3)
	var old []world.Snapshot
	for _, c := range s.controllers {
		old = append(old, c.Disk().Snapshot())
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 1, Settled: 1})
	s.install(intent(2, "b"))
	passed := s.report.Epoch

	for index, c := range s.controllers {
		c.Kill()
		c.Disk().Restore(old[index])
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 2})
	s.deploy(intent(2, "b"))
	s.install(intent(3, "c"))
	s.expectRunning("c c c")
	equal(t, "the epoch is a new one", s.report.Epoch > passed, true)
	equal(t, "hooks", len(s.hooks), 3)
}
