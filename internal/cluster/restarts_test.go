package cluster

import (
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// hookOver leaves generation 3's hook running while a machine tries generation 2.
func hookOver(t *testing.T, machines int, trial message.Intent) (*rig, message.Intent) {
	s := newSite(t, 1, machines)
	s.install(intent(1, "a"))
	s.deploy(trial)
	s.await("the trial", func() bool { return len(s.starts) == machines+1 })
	next := intent(3, "c", "HOOK=slow")
	next.Rollback, next.Spec.Hooks.OnUnknown = true, spec.Continue
	s.deploy(next)
	s.await("the hook", func() bool { return len(s.hooks) == 3 })
	s.Run(time.Second)
	return s, next
}

func (s *rig) expectNoStart(release string, generation uint64) {
	s.t.Helper()
	for _, p := range s.starts {
		if p.Release == releaseOf(release) && p.Generation == generation {
			s.t.Fatalf("machine %d started %s as generation %d", p.machine, release, generation)
		}
	}
}

func TestPowerCutUnderAHookNeverBringsBackTheDisplacedVersion(t *testing.T) {
	t.Parallel()
	// A lost log takes the waiting intent with it, until the ground sends that again.
	for lost, want := range map[bool]string{false: "c c c", true: "a a a"} {
		s, next := hookOver(t, 3, intent(2, "b", "APP=sick"))
		s.powerCut()
		for _, c := range s.controllers[:3*oneIf(lost)] {
			c.wipe()
		}
		for _, m := range s.members[1:] {
			m.Start()
		}
		s.Run(time.Hour)
		s.expectRunning(want)
		s.install(next)
		s.expectNoStart("b", 3)
	}
}

func TestPowerCutInMidRolloutWithOneControllerDeadAfterIt(t *testing.T) {
	t.Parallel()
	for setting, want := range map[string]string{"APP=well": "b b b", "APP=sick": "a a a"} {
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

func TestDisplacedVersionStaysDownOnceTheHookIsOver(t *testing.T) {
	t.Parallel()
	s, _ := hookOver(t, 1, intent(2, "b", "APP=sick"))
	s.powerCut()
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 3, Settled: 1})
	s.Run(time.Hour)
	s.expectNoStart("b", 3)
}

func TestAPermitThatAHookOvertakesIsVoid(t *testing.T) {
	t.Parallel()
	for lag := 30 * time.Millisecond; lag < 60*time.Millisecond; lag += time.Millisecond {
		s := newSite(t, 1, 1)
		s.install(intent(1, "a"))
		s.deploy(intent(2, "b", "APP=sick"))
		s.await("the trial", func() bool { return s.running() == "b" })
		next := intent(3, "b", "APP=well")
		next.Rollback = true
		s.machines[0].exit(s.instances(web)[0].ID, 0, "exit status 1")
		s.Run(time.Second + lag)
		s.install(next)
		for _, p := range s.starts {
			if p.Env["APP"] == "sick" && p.Generation == 3 {
				t.Fatalf("at a lag of %v, generation 2's version started as generation 3", lag)
			}
		}
	}
}

func TestAnOldLogDoesNotRestartADisplacedVersion(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	s.deploy(intent(2, "b", "APP=sick"))
	s.await("the trial", func() bool { return s.running() == "b" })
	disks := []world.Snapshot{s.controllers[1].Disk().Snapshot(), s.controllers[2].Disk().Snapshot()}
	next := intent(3, "c", "HOOK=slow")
	next.Rollback = true
	s.deploy(next)
	s.await("the hook", func() bool { return len(s.hooks) == 3 })
	s.powerCut()
	for i, disk := range disks {
		s.controllers[1+i].Disk().Restore(disk)
	}
	for _, m := range s.members[1:] {
		m.Start()
	}
	s.Run(time.Hour)
	s.expectNoStart("b", 3)
}

func TestTheGoodVersionRestartsUnderTheNewestNumberSeen(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	s.Run(time.Minute)
	host := s.machines[0]
	old := host.Disk().Snapshot()
	s.deploy(intent(2, "b", "HOOK=slow"))
	s.await("the hook", func() bool { return len(s.hooks) == 2 })
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 1})
	host.powerOff()
	host.Disk().Restore(old)
	s.startAll()
	s.Run(time.Hour)
	s.expectRunning("a")
	equal(t, "the number that it restarted under", s.starts[len(s.starts)-1].Generation, 2)
}

func TestPowerCutAtTheInstantOfAStartForgetsNoNumber(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSite(t, seed, 1)
		s.install(intent(1, "a"))
		next := intent(2, "b")
		if seed%2 == 0 {
			next.Spec.Hooks = spec.Hooks{}
		}
		s.deploy(next)
		s.await("a start", func() bool { return len(s.starts)+len(s.hooks) == 3 })
		s.powerCut()
		for _, c := range s.controllers {
			c.wipe()
		}
		s.startAll()
		s.answer(message.Floor{Generation: 2, Settled: 1})
		s.Run(time.Hour)
		equal(t, "the number that it restarted under", s.starts[len(s.starts)-1].Generation, 2)
	}
}

func TestStuckRolloutKeepsNoSurplusOfTheGoodRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	single := func(generation uint64, release string) message.Intent {
		one := intent(generation, release)
		one.Spec.Replicas, one.Spec.Hooks = 1, spec.Hooks{}
		return one
	}
	s.install(single(1, "a"))
	first := s.host(0)
	first.Partition()
	s.Run(10 * time.Minute)
	s.expectRunning("a a")
	for _, m := range s.machines {
		m.full = true
	}
	s.deploy(single(2, "b"))
	s.Run(time.Minute)
	first.Heal()
	s.Run(time.Hour)
	s.expectRunning("a")
}
