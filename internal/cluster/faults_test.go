package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestReconnectionDisturbsNothing(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	s := installed(t, 3)
	host := s.host(0)
	for _, c := range s.controllers {
		c.PowerOff()
	}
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
	t.Parallel()
	s := installed(t, 5)
	s.powerCut()
	s.startAll()
	s.Run(time.Minute)
	s.expectRunning("a a a")
	equal(t, "hooks", len(s.hooks), 1)
}

func TestLeaderDiesAtEachStepOfARollout(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	s := installed(t, 4)
	s.deploy(intent(2, "b"))
	a := s.leader().apps[web]
	s.await("permit", func() bool { return a.Record.Hook != nil && a.Slots[a.Record.Hook.Machine].HookPermitted != 0 })
	host := s.machines[a.Record.Hook.Machine]
	host.Pause()
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "unknown")
	s.deploy(intent(3, "c"))
	s.expectWaiting(3, message.ForHook)
	host.Resume()
	s.expect(3, message.Running)
	equal(t, "the hooks that ran", fmt.Sprint(len(s.hooks), s.hooks[1].Generation), "2 3")
}

func TestAgentThatFreezesBeforeAStartWakesAGenerationLater(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.deploy(intent(2, "b"))
	a, host := s.leader().apps[web], s.host(0)
	before := a.Slots[host.index].Permitted
	s.await("permit", func() bool { return a.Slots[host.index].Permitted != before })
	host.Pause()
	s.expect(2, message.Running)
	s.install(intent(3, "c"))
	host.Resume()
	s.Run(time.Hour)
	s.expectRunning("c c c")
}

func TestMachineThatFreezesBeforeARestartWakesAGenerationLater(t *testing.T) {
	t.Parallel()
	for _, freezesAfter := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
		s := installed(t, 4)
		host, crashing := s.host(0), s.instances(web)[0].ID
		host.Partition()
		s.Run(time.Minute)
		host.exit(crashing, 0, "exit status 1")
		s.Run(freezesAfter)
		host.Pause()
		s.install(intent(2, "b"))
		host.Resume()
		s.Run(2 * time.Second) // its sessions take a moment to return
		host.Heal()
		s.Run(time.Hour)
		s.expectRunning("b b b")
	}
}

func TestRestartWithNoControllerChecksItsFilesAfterItsWait(t *testing.T) {
	t.Parallel()
	s := installed(t, 1)
	host, crashing := s.host(0), s.instances(web)[0].ID
	host.Partition()
	s.Run(time.Minute)
	host.exit(crashing, 0, "exit status 1")
	s.Run(5 * time.Second)
	host.damage(releaseOf("a"))
	s.Run(time.Hour)
	equal(t, "starts", len(s.starts), 1)
	host.Heal()
	s.Run(time.Hour)
	s.expectRunning("a")
}

func TestTimeSpentWaitingForAPermitIsNotHeldAgainstARelease(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b"))
	s.await("the first new instance", func() bool { return len(s.starts) == 4 })
	s.machines[s.starts[3].machine].exit(s.starts[3].ID, 0, "signal: killed")
	for _, c := range s.controllers {
		c.Kill()
	}
	s.Run(time.Hour)
	s.startAll()
	s.expect(2, message.Running)
}

func TestHookOutlivesItsAgentButNotItsMachine(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b"))
	s.await("a stop", func() bool { return s.running() == "a a" })
	s.machines[0].powerOff()
	s.deploy(intent(3, "c", "HOOK=slow"))
	s.machines[0].Host.Start()
	s.expect(3, message.Running)
	equal(t, "it started", slices.ContainsFunc(s.starts, func(p *program) bool { return p.Release == releaseOf("b") }), false)
	equal(t, "starts, of which one is the good release's during the hook", len(s.starts), 7)
}

func TestMachineThatDiedUnderAHookDoesNotBringTheOldReleaseBack(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	next := intent(2, "b", "HOOK=slow")
	next.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(next)
	s.Run(time.Minute)
	host := s.machines[s.hooks[1].machine]
	host.powerOff()
	s.Run(time.Hour)
	equal(t, "the lost replica is replaced meanwhile", s.running(), "a a a")
	contains(t, s.status().Note, "may still be running the hook")
	s.ask(message.Request{ID: 1, Action: message.Retire, Machine: host.index})
	s.expect(2, message.Running)
	contains(t, s.outcomes[2].Note, "unknown")
	s.ask(message.Request{ID: 2, Action: message.Enlist, Machine: host.index})
	s.deploy(intent(3, "c", "HOOK=slow"))
	host.Host.Start()
	s.Run(5 * time.Minute)
	s.expectRunning("b b b")
}

func TestMachineThatMissedARemovalDoesNotBringTheAppBack(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.machines[0].powerOff()
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	for _, m := range s.machines[1:] {
		s.Run(10 * time.Minute)
		m.powerOff()
	}
	s.Run(time.Minute)
	s.deploy(intent(3, "c", "HOOK=slow"))
	s.Run(time.Minute)
	s.machines[0].Host.Start()
	s.await("the hook", func() bool { return len(s.hooks) == 2 })
	s.Run(time.Minute)
	s.expectRunning("")
}

func TestHookHasATimeLimit(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	slow := intent(2, "b", "HOOK=slow")
	slow.Spec.Hooks.Timeout = spec.Duration(time.Minute)
	s.deploy(slow)
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "still running after 1m")
}

func TestMachineWithAFullDiskIsPassedOver(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	s := installed(t, 4)
	s.host(0).hung = true
	s.install(intent(2, "b"))
	s.expectRunning("b b b")
}

func TestRevertToALostReleaseStillSettles(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	s.Run(time.Minute)
	for _, m := range s.members {
		m.damage(releaseOf("a"))
	}
	s.expect(2, message.Failed)
	contains(t, s.status().Note, "cannot take the release")
	for _, c := range s.controllers {
		clear(c.damaged)
		c.changed()
	}
	s.Run(time.Minute)
	equal(t, "the loss is reported", fmt.Sprint(s.report.Damage), fmt.Sprint([]message.Damage{{Release: releaseOf("a")}}))
	s.build(releaseOf("a"))
	s.Run(5 * time.Minute)
	s.expectRunning("a a a")
}

func TestDamageIsRepairedNearbyBeforeItIsReported(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// TestDrawnFaults relies on the site's standing checks, and then on convergence.
func TestDrawnFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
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
			if s.Run(3 * time.Hour); len(s.report.Problems) > 0 {
				contains(t, s.report.Problems[0], "with an empty disk") // nothing else may need the ground
				s.answer(message.Floor{Generation: last - 1})
			}
			s.install(intent(last, "z"))
			s.expectRunning("z z z")
		})
	}
}

func (s *rig) strike(victim, fault int, lasting time.Duration) {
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

func TestDisplacedVersionNeverRestartsUnderTheNextOnesNumber(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	s.await("the trial", func() bool { return s.running() == "a a b" })
	s.deploy(intent(3, "c", "HOOK=slow"))
	s.Run(time.Minute)
	before := len(s.starts)
	for _, p := range s.instances(web) {
		s.machines[p.machine].exit(p.ID, 0, "exit status 1")
	}
	s.expect(3, message.Running)
	for _, p := range s.starts[before:] {
		if p.Release == releaseOf("b") && p.Generation == 3 {
			t.Fatalf("machine %d started generation 2's release as generation 3", p.machine)
		}
	}
}

func TestFailedFirstInstallNeverRestartsUnderTheNextOnesNumber(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.deploy(intent(1, "a", "APP=sick"))
	s.await("the trial", func() bool { return s.running() == "a" })
	s.machines[0].exit(s.instances(web)[0].ID, 0, "exit status 1")
	s.Run(time.Minute)
	back := intent(2, "b", "HOOK=slow")
	back.Rollback = true
	s.deploy(back)
	s.expect(2, message.RollingOut)
	s.Run(time.Minute)
	for _, p := range s.instances(web) {
		s.machines[p.machine].exit(p.ID, 0, "exit status 1")
	}
	s.expect(2, message.Running)
	for _, p := range s.starts {
		if p.Release == releaseOf("a") && p.Generation == 2 {
			t.Fatal("generation 1's release started as generation 2")
		}
	}
}
