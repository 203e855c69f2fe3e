package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/message"
	"lodestar/internal/spec"
)

func TestReconnectionDisturbsNothing(t *testing.T) {
	s := installed(t, 5)
	host, applied := s.host(0), s.leader().Replica().Applied
	host.Partition()
	s.Run(90 * time.Second)
	equal(t, "shown down", s.report.Down.Has(host.index), true)
	host.Heal()
	s.Run(time.Hour)
	equal(t, "starts after a short absence", len(s.starts), 3)

	host.Partition()
	s.Run(10 * time.Minute)
	s.expectRunning("a a a a")
	host.Heal()
	s.Run(time.Hour)
	s.expectRunning("a a a")
	equal(t, "starts after a long absence", len(s.starts), 4)
	equal(t, "log entries for it all", s.leader().Replica().Applied, applied)
}

func TestAppsOutliveTheirAgentAndAllControllers(t *testing.T) {
	s := installed(t, 3)
	s.machines[0].Kill()
	s.machines[1].wipe()
	for _, c := range s.controllers {
		c.Kill()
	}
	s.Run(time.Hour)
	s.startAll()
	s.Run(time.Hour)
	s.expectRunning("a a a")
	equal(t, "starts", len(s.starts), 3)
	equal(t, "healthy", s.status().Healthy, 3)
}

func TestCrashedInstanceRestartsWithNoControllerInReach(t *testing.T) {
	s := installed(t, 3)
	host := s.host(0)
	host.Partition()
	s.Run(time.Minute)
	host.exit(s.instances(web)[0].ID, 0, "exit status 1")
	s.Run(time.Minute)
	equal(t, "starts", len(s.starts), 4)

	host.powerOff()
	host.Host.Start()
	s.Run(time.Hour)
	equal(t, "instances on a machine that booted alone", len(host.programs), 0)
}

func TestPowerCycleNeedsNoGround(t *testing.T) {
	s := installed(t, 5)
	s.powerCut()
	s.startAll()
	s.Run(time.Minute)
	s.expectRunning("a a a")
	equal(t, "hooks", len(s.hooks), 1)
}

func TestLeaderDiesAtEachStepOfARollout(t *testing.T) {
	for at := time.Duration(0); at < 40*time.Second; at += at/3 + 20*time.Millisecond {
		s := installed(t, 4)
		s.deploy(intent(2, "b"))
		s.Run(at)
		s.leader().Kill()
		s.expect(2, message.Running)
		equal(t, fmt.Sprint("hooks, starts and fewest healthy after a kill at ", at), fmt.Sprint(len(s.hooks), len(s.starts), s.fewest), "2 6 2")
	}
}

func TestAgentThatFreezesBeforeAHookNeverRunsItLate(t *testing.T) {
	s := installed(t, 4)
	frozen := intent(2, "b")
	frozen.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(frozen)
	a := s.leader().apps[web]
	s.await("permit", func() bool { return a.record.Hook != nil && a.slots[a.record.Hook.Machine].hookPermitted != 0 })
	host := s.machines[a.record.Hook.Machine]
	host.Pause()
	s.expect(2, message.Running)
	contains(t, s.outcomes[2].Note, "unknown")
	s.deploy(intent(3, "c"))
	s.expectWaiting(3, message.ForHook)
	host.Resume()
	s.expect(3, message.Running)
	equal(t, "the hooks that ran", fmt.Sprint(len(s.hooks), s.hooks[1].Generation), "2 3")
}

func TestAgentThatFreezesBeforeAStartWakesAGenerationLater(t *testing.T) {
	s := installed(t, 4)
	s.deploy(intent(2, "b"))
	a, host := s.leader().apps[web], s.host(0)
	before := a.slots[host.index].permitted
	s.await("permit", func() bool { return a.slots[host.index].permitted != before })
	host.Pause()
	s.expect(2, message.Running)
	s.install(intent(3, "c"))
	host.Resume()
	s.Run(time.Hour)
	s.expectRunning("c c c")
}

func TestHookOutlivesItsAgentButNotItsMachine(t *testing.T) {
	s := installed(t, 4)
	s.deploy(intent(2, "b", "HOOK=slow"))
	s.Run(time.Minute)
	host := s.machines[s.hooks[1].machine]
	host.Kill()
	host.Host.Start()
	s.expect(2, message.Running)

	s.deploy(intent(3, "c", "HOOK=slow"))
	s.Run(time.Minute)
	host = s.machines[s.hooks[2].machine]
	host.powerOff()
	host.wipe()
	host.Host.Start()
	s.expect(3, message.Failed)
	contains(t, s.outcomes[3].Note, "the hook's outcome is unknown")
	s.expectRunning("b b b")
}

func TestMachineThatRebootsDuringATrialRunsTheGoodRelease(t *testing.T) {
	for _, machines := range []int{3, 5} {
		s := installed(t, machines)
		s.deploy(intent(2, "b", "APP=sick"))
		s.Run(time.Minute)
		host := s.host(2)
		host.powerOff()
		s.Run(time.Minute)
		host.Host.Start()
		s.Run(time.Minute)
		s.expectRunning("a a b")
	}
}

func TestGenerationDisplacedBeforeItStartedNeverStarts(t *testing.T) {
	s := installed(t, 3)
	s.deploy(intent(2, "b"))
	s.await("a stop", func() bool { return s.running() == "a a" })
	s.machines[0].powerOff()
	s.deploy(intent(3, "c", "HOOK=slow"))
	s.machines[0].Host.Start()
	s.expect(3, message.Running)
	equal(t, "starts", len(s.starts), 6)
}

func TestMachineThatDiedUnderAHookDoesNotBringTheOldReleaseBack(t *testing.T) {
	s := installed(t, 4)
	next := intent(2, "b", "HOOK=slow")
	next.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(next)
	s.Run(time.Minute)
	host := s.machines[s.hooks[1].machine]
	host.powerOff()
	s.expect(2, message.Running)
	s.deploy(intent(3, "c", "HOOK=slow"))
	host.Host.Start()
	s.Run(5 * time.Minute)
	s.expectRunning("b b b")
}

func TestHookHasATimeLimit(t *testing.T) {
	s := installed(t, 3)
	slow := intent(2, "b", "HOOK=slow")
	slow.Spec.Hooks.Timeout = spec.Duration(time.Minute)
	s.deploy(slow)
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "still running after 1m")
}

func TestMachineWithAFullDiskIsPassedOver(t *testing.T) {
	s := installed(t, 4)
	s.host(0).full = true
	s.install(intent(2, "b"))
	s.expectRunning("b b b")
	equal(t, "fewest healthy", s.fewest >= 2, true)

	s.host(0).full = true
	s.deploy(intent(3, "c"))
	s.Run(time.Hour)
	contains(t, s.status().Note, "no space left")
	for _, m := range s.machines {
		m.full = false
	}
	s.expect(3, message.Running)
}

func TestMachineThatHangsIsPassedOver(t *testing.T) {
	s := installed(t, 4)
	s.host(0).hung = true
	s.install(intent(2, "b"))
	s.expectRunning("b b b")
}

func TestRevertToALostReleaseStillSettles(t *testing.T) {
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	s.Run(time.Minute)
	for _, m := range s.members {
		m.damage(releaseOf("a"))
	}
	s.expect(2, message.Failed)
	contains(t, s.status().Note, "cannot take the release")
}

func TestDamageIsRepairedNearbyBeforeItIsReported(t *testing.T) {
	s := installed(t, 3)
	for _, c := range s.controllers {
		c.damage(releaseOf("a"))
	}
	s.Run(time.Hour)
	equal(t, "damage and held", fmt.Sprint(len(s.report.Damage), len(s.report.Held)), "0 1")
	for _, m := range s.members {
		m.damage(releaseOf("a"))
	}
	s.Run(time.Minute)
	equal(t, "damage and held", fmt.Sprint(len(s.report.Damage), len(s.report.Held)), "1 0")
	s.expectRunning("a a a")
}

func TestWrongClocksChangeNothing(t *testing.T) {
	s := installed(t, 3)
	for i, skew := range []time.Duration{-60 * 365 * 24 * time.Hour, 365 * 24 * time.Hour} {
		for _, m := range s.members {
			m.Skew(skew)
		}
		s.powerCut()
		s.startAll()
		s.install(intent(uint64(2+i), "b"))
		s.expectRunning("b b b")
	}
}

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

// TestDrawnFaults relies on the site's standing checks, and then on convergence.
func TestDrawnFaults(t *testing.T) {
	for seed := range uint64(80) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSite(t, seed, 5)
			random := s.NewRand("faults")
			span := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(time.Second<<random.IntN(9))) }
			const last = 12
			for generation := uint64(1); generation < last; generation++ {
				next := intent(generation, fmt.Sprint(generation), []string{"APP=well", "APP=well", "APP=sick", "APP=crash"}[random.IntN(4)])
				s.deploy(next)
				for range 3 {
					s.Run(span() / 4)
					s.strike(random.IntN(len(s.members)), random.IntN(4), span())
				}
			}
			s.Run(3 * time.Hour)
			s.install(intent(last, "z"))
			s.expectRunning("z z z")
		})
	}
}

func (s *site) strike(victim, fault int, lasting time.Duration) {
	m := s.members[victim]
	machine := victim - len(s.controllers)
	switch {
	case fault == 0:
		m.Pause()
		s.After(lasting, m.Resume)
	case fault == 1:
		m.Partition()
		s.After(lasting, m.Heal)
	case fault == 2 && machine >= 0:
		s.machines[machine].powerOff()
		m.wipe()
		s.After(lasting, m.Start)
	default:
		m.Kill()
		s.After(lasting, m.Start)
	}
}
