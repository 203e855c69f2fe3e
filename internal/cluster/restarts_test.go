package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// hookOver leaves generation 3's hook running on the machine that tries generation 2.
func hookOver(t *testing.T, machines int, trial message.Intent) (*site, message.Intent) {
	s := newSite(t, 1, machines)
	s.install(intent(1, "a"))
	s.deploy(trial)
	s.await("the trial", func() bool { return len(s.starts) == machines+1 })
	next := intent(3, "c", "HOOK=slow")
	next.Rollback, next.Spec.Hooks.OnUnknown = true, spec.Continue
	s.deploy(next)
	s.await("the hook", func() bool { return len(s.hooks) == 3 })
	equal(t, "the hook's machine", s.hooks[2].machine, s.starts[machines].machine)
	s.Run(time.Second)
	return s, next
}

func (s *site) expectNoStart(release string, generation uint64) {
	s.t.Helper()
	for _, p := range s.starts {
		if p.Release == releaseOf(release) && p.Generation == generation {
			s.t.Fatalf("machine %d started %s as generation %d", p.machine, release, generation)
		}
	}
}

func TestPowerCutUnderAHookBringsBackTheGoodReleaseAlone(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s, next := hookOver(t, 3, intent(2, "b", "APP=sick"))
		s.powerCut()
		for _, c := range s.controllers[:3*rank(lost)] {
			c.wipe()
		}
		for _, m := range s.members[1:] {
			m.Start()
		}
		s.Run(time.Hour)
		s.expectRunning("a a a")
		s.answer(message.Floor{Generation: 3, Settled: 1})
		s.install(next)
		s.expectNoStart("b", 3)
	}
}

func TestDisplacedVersionStaysDownOnceTheHookIsOver(t *testing.T) {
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

func TestARelearnedGoodVersionRestartsUnderTheNewestNumberSeen(t *testing.T) {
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
	s.expect(1, message.Running)
	host.powerOff()
	host.Disk().Restore(old)
	s.startAll()
	s.Run(time.Hour)
	s.expectRunning("a")
	equal(t, "the number that it restarted under", s.starts[len(s.starts)-1].Generation, 2)
}

// Older agents report no OrderedBy, and the log must stand in for it.
func TestAnOlderAgentsDisplacedVersionIsNoPioneer(t *testing.T) {
	version := func(id digest.Short) *order.Version { return &order.Version{ID: id} }
	settled := order.Settled{Generation: 1, State: message.Running, Good: 10}
	slots := []*slot{
		{Slot: order.Slot{Generation: 3, Settled: settled, Version: 20, Detail: version(20), Ran: true}},
		{Slot: order.Slot{Generation: 1, Settled: settled, Version: 10, Detail: version(10), Ran: true}},
	}
	r := &record{Generation: 3, Phase: hooking, Version: version(30), Good: version(10), Settled: 1}
	p := pastOf(&app{record: r}, slots)
	_, allowed := p.allows(slots[0])
	equal(t, "the displaced version may start", allowed, false)
	equal(t, "the pioneer", p.pioneer(slots), slots[1])

	slots[0].Generation = 2
	equal(t, "the pioneer, if the hook ran elsewhere", pastOf(&app{record: r}, slots).pioneer(slots), slots[0])
}

func TestPowerCutAtTheInstantOfAStartForgetsNoNumber(t *testing.T) {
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
		s.Run(time.Hour)
		equal(t, "the number that it restarted under", s.starts[len(s.starts)-1].Generation, 2)
	}
}
