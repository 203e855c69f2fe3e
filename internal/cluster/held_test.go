package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func holding(next message.Intent) message.Intent {
	next.Spec.Rollout.OnFailure, next.Spec.Hooks.Timeout = spec.Hold, spec.Duration(time.Hour)
	return next
}

func (s *rig) startsOf(release string) (count int) {
	for _, p := range s.starts {
		count += oneIf(p.Env["RELEASE"] == release)
	}
	return count
}

func TestUnderHoldNoOldReleaseStartsWhileTheNextHookRuns(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(holding(stateful(1, 1)))
	s.deploy(holding(stateful(2, 1, "APP=crash")))
	s.expect(2, message.Failed)
	s.install(holding(stateful(3, 1, "HOOK=slow")))
	equal(t, "the starts of the first release", s.startsOf("1"), 1)
}

func TestUnderHoldAReleaseWhoseHookFailedNeverStarts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(holding(stateful(1, 1, "APP=crash")))
	s.expect(1, message.Failed)
	s.deploy(holding(stateful(2, 1, "HOOK=fail")))
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	equal(t, "the starts of the second release", s.startsOf("2"), 0)
}

// heldTwice serves release 2, whose failure was held, under generation 3, whose hook has failed.
func heldTwice(t *testing.T) *rig {
	s := newSite(t, 1, 3)
	s.install(holding(stateful(1, 1)))
	s.deploy(holding(stateful(2, 1, "APP=sick")))
	s.expect(2, message.Failed)
	s.deploy(holding(stateful(3, 1, "HOOK=fail")))
	s.expect(3, message.Failed)
	s.expectRunning("2")
	return s
}

func TestUnderHoldAnEarlierHeldReleaseRestartsAsItself(t *testing.T) {
	t.Parallel()
	crash := func(s *rig) { s.crashInstance(s.instances(web)[0]) }
	for name, strike := range map[string]func(*rig){
		"a crash":     crash,
		"a power cut": func(s *rig) { s.powerCut(); s.startAll() },
		"a lost log":  func(s *rig) { s.wipeControllers(); crash(s) },
		"a request to restart": func(s *rig) {
			s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
			s.Run(time.Minute)
			crash(s)
		},
		"a third failure": func(s *rig) {
			s.deploy(holding(stateful(4, 1, "HOOK=fail")))
			s.expect(4, message.Failed)
			crash(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := heldTwice(t)
			before := s.startsOf("2")
			strike(s)
			s.Run(time.Hour)
			s.expectRunning("2")
			equal(t, "it has started again, and the first has not", s.startsOf("2") > before && s.startsOf("1") == 1, true)
		})
	}
}

func TestAHeldReleaseStartsNoMoreOnceItHasBeenReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(holding(stateless(1, 1)))
	sick := holding(stateless(2, 1))
	sick.Spec.Env["APP"] = "sick"
	s.deploy(sick)
	s.expect(2, message.Failed)
	s.machines[0].powerOff()
	s.Run(time.Minute)
	before := s.startsOf("2")
	s.install(holding(stateless(3, 1)))
	s.deploy(holding(stateful(4, 1, "HOOK=fail")))
	s.expect(4, message.Failed)
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "its starts", s.startsOf("2"), before)
}

func TestUnderAHeldFailureAReplicaThatWasReplacedStopsWhenItReturns(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*fakeRuntime){"a reboot": (*fakeRuntime).powerOff, "its agent": func(m *fakeRuntime) { m.Kill() }} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 5)
			s.install(holding(stateless(1, 2)))
			leave(s.machines[0])
			s.Run(time.Hour)
			next := holding(stateless(2, 2))
			next.Spec.Rollout.MinHealthy, next.Spec.Rollout.Deadline = spec.Duration(time.Hour), spec.Duration(2*time.Hour)
			s.deploy(next)
			for range 3 {
				s.await("the new instance", func() bool { return len(s.instancesOf("2")) == 1 })
				s.Run(5 * time.Second)
				s.crashInstance(s.instancesOf("2")[0])
				s.Run(2 * time.Second)
			}
			s.expect(2, message.Failed)
			s.Run(2 * time.Hour) // the failed one is then proven
			before := s.startsOf("1")
			s.machines[0].Host.Start()
			s.Run(time.Hour)
			s.expectRunning("1 2")
			equal(t, "the old release's starts, and what runs there", s.startsOf("1")-before+len(s.machines[0].programs), 0)
		})
	}
}

func TestAHeldFailureLeavesAReturningReplicaThatIsStillNeeded(t *testing.T) {
	t.Parallel()
	crashing := func(next message.Intent) message.Intent {
		next.Spec.Env["APP"] = "crash"
		return holding(unhooked(next))
	}
	for name, c := range map[string]struct {
		first, next message.Intent
		leave       func(*fakeRuntime)
	}{
		"it was never replaced":     {stateless(1, 3), crashing(stateless(2, 3)), (*fakeRuntime).powerOff},
		"it is a home":              {stateful(1, 2), crashing(stateful(2, 2)), (*fakeRuntime).powerOff},
		"the upgrade moves the app": {stateless(1, 1), onMachines(crashing(stateless(2, 1)), "true"), (*fakeRuntime).powerOff},
		"it alone serves":           {stateless(1, 1), crashing(stateless(2, 1)), func(m *fakeRuntime) { m.Kill() }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(c.first)
			c.leave(s.machines[0])
			s.Run(10 * time.Second)
			s.deploy(c.next)
			s.expect(2, message.Failed)
			s.Run(time.Minute)
			s.machines[0].Host.Start()
			s.Run(time.Hour)
			equal(t, "the first old instance's machine", s.instancesOf("1")[0].machine, 0)
		})
	}
}

func TestABrokenReleaseTakesNoGoodInstancesPlaceUnderAHeldFailure(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*rig){
		"it looks healthy between crashes": func(s *rig) {
			s.machines[0].Kill()
			s.Run(10 * time.Second)
			next := holding(unhooked(stateless(2, 1)))
			next.Spec.Rollout.MinHealthy, next.Spec.Rollout.Deadline = spec.Duration(time.Hour), spec.Duration(2*time.Hour)
			s.deploy(next)
			for range 3 {
				s.await("the new instance", func() bool { return len(s.instancesOf("2")) == 1 })
				s.Run(5 * time.Second)
				s.crashInstance(s.instancesOf("2")[0])
				s.Run(2 * time.Second)
			}
			s.Run(10 * time.Minute)
		},
		"an earlier one was moving the app": func(s *rig) {
			next := onMachines(holding(unhooked(stateless(3, 1))), "true")
			next.Spec.Env["APP"] = "crash"
			s.deploy(next)
			s.expect(3, message.Failed)
			s.machines[0].powerOff()
			s.Run(10 * time.Second)
			next = holding(stateless(4, 1))
			next.Spec.Env["HOOK"] = "fail"
			s.deploy(next)
			s.Run(10 * time.Minute)
		},
		"the good one only rebooted": func(s *rig) {
			s.machines[0].powerOff()
			s.Run(10 * time.Second)
			next := holding(unhooked(stateless(2, 1)))
			next.Spec.Env["APP"] = "crash"
			s.deploy(next)
			s.Run(90 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(holding(stateless(1, 1)))
			history(s)
			equal(t, "the state", s.status().State, message.Failed)
			s.machines[0].Host.Start()
			s.Run(10 * time.Minute)
			equal(t, "the good instances", len(s.instancesOf("1")), 1)
		})
	}
}

func TestAReplacedReplicaStopsThoughTheHeldFailureHasItsRelease(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]time.Duration{"it returns at once": 0, "it returns later": time.Minute} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			first := holding(unhooked(intent(1, "a", "HOOK=fail")))
			first.Spec.Replicas = 1
			s.install(first)
			s.machines[0].powerOff()
			s.Run(time.Hour)
			next := holding(intent(2, "a", "HOOK=fail"))
			next.Spec.Replicas = 1
			s.deploy(next)
			s.expect(2, message.Failed)
			s.Run(after)
			s.machines[0].Host.Start()
			s.Run(time.Hour)
			s.expectRunning("a")
		})
	}
}

func TestAHeldFailureKeepsItsCauseBesideAnEarlierReleasesCrash(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(holding(stateful(1, 1)))
	s.deploy(holding(stateful(2, 1, "APP=crash")))
	s.expect(2, message.Failed)
	s.deploy(holding(stateful(3, 1, "HOOK=fail")))
	s.expect(3, message.Failed)
	s.Run(2 * time.Hour)
	contains(t, s.status().Note, "the hook on machine 0: exit status 3")
}

func TestAReplacedReplicaStopsUnderAHeldFailureThoughNoReleaseHasBeenGood(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(holding(sickly(1, 1)))
	s.expect(1, message.Failed)
	s.machines[0].powerOff()
	s.Run(time.Hour)
	s.deploy(holding(sickly(2, 1)))
	s.expect(2, message.Failed)
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	s.expectRunning("2")
	equal(t, "the first release's starts", s.startsOf("1"), 1)
}

func sickly(generation uint64, replicas spec.Replicas) message.Intent {
	next := unhooked(stateless(generation, replicas))
	next.Spec.Env["APP"] = "sick"
	return next
}

func TestAReplicaOfTheFailedReleaseThatWasReplacedStopsWhenItReturns(t *testing.T) {
	t.Parallel()
	for want, history := range map[string]func(*rig){
		"2 2": func(*rig) {},
		"1 2": func(s *rig) { s.install(stateless(1, 2)) },
	} {
		t.Run(want, func(t *testing.T) {
			s := newSite(t, 1, 4)
			history(s)
			next := holding(sickly(2, 2))
			next.Spec.Rollout.Deadline = spec.Duration(time.Hour)
			s.deploy(next)
			s.Run(time.Minute)
			m := s.machines[s.instancesOf("2")[0].machine]
			m.powerOff()
			s.expect(2, message.Failed)
			s.expectRunning(want)
			m.Host.Start()
			s.Run(time.Hour)
			s.expectRunning(want)
			equal(t, "the programs on the machine that returned", len(m.programs), 0)
		})
	}
}

func TestAHeldFailureKeepsItsOwnInstancesThroughAReboot(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*rig){
		"a first install": func(*rig) {},
		"an upgrade":      func(s *rig) { s.install(stateless(1, 2)) },
		"fewer replicas":  func(s *rig) { s.install(stateless(1, 4)) },
		"fewer replicas than an earlier failure left": func(s *rig) {
			s.deploy(holding(sickly(1, 4)))
			s.expect(1, message.Failed)
			for _, p := range s.instances(web) {
				p.healthy = true
				s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: true})
			}
			s.Run(time.Minute)
		},
		"a move off drained machines": func(s *rig) {
			s.install(stateless(1, 2))
			s.assign(message.Drain, 0)
			s.assign(message.Drain, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 4)
			history(s)
			next := holding(sickly(2, 2))
			next.Spec.Rollout.MaxUnavailable = 2
			s.deploy(next)
			s.expect(2, message.Failed)
			before := s.running()
			equal(t, "the failed instances", len(s.instancesOf("2")), 2)
			m := s.machines[s.instancesOf("2")[0].machine]
			m.powerOff()
			s.Run(time.Hour)
			m.Host.Start()
			s.Run(time.Hour)
			s.expectRunning(before)
		})
	}
}

func TestAFailureThatIsHeldStopsNoInstanceThatRunsAsItComes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.assign(message.Drain, 0)
	s.install(stateless(1, 1))
	s.assign(message.Enlist, 0)
	s.machines[1].Kill()
	s.Run(time.Hour)
	next := holding(stateless(2, 1))
	next.Spec.Env["HOOK"], next.Spec.Hooks.Timeout = "slow", spec.Duration(time.Minute)
	s.After(10*time.Second, s.machines[1].Host.Start)
	s.deploy(next)
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	equal(t, "the programs on the machine that has taken over", len(s.machines[0].programs), 1)
}

func TestAHeldFailureShowsTheEarlierReleaseThatItLeavesServing(t *testing.T) {
	t.Parallel()
	s := heldTwice(t)
	p := s.instances(web)[0]
	s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: true})
	s.Run(time.Hour)
	equal(t, "the release", s.status().Release, releaseOf("2").Short())
	equal(t, "its healthy instances", s.status().Healthy, 1)
}

func TestAnOldInstancesReturnStopsNoFailedOneThatWasNeverAway(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateless(1, 2))
	s.machines[0].Kill()
	s.Run(time.Hour)
	s.machines[2].data[web+" is spoilt"] = true
	s.deploy(holding(unhooked(stateless(2, 2))))
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	slots := s.leader().apps[web].Slots
	equal(t, "whether the failed release is on both machines", slots[1].Version == slots[2].Version && slots[2].Failure != nil, true)
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "the failed machine's version", slots[2].Version, slots[1].Version)
}

func TestAFailedReleasesReplicaThatWasReplacedAfterItsProofStaysStopped(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateless(1, 3))
	s.machines[3].data[web+" is spoilt"] = true
	s.deploy(holding(unhooked(stateless(2, 3))))
	s.await("a second instance of the new release", func() bool { return s.startsOf("2") == 2 })
	s.machines[0].powerOff()
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	held := 0
	for _, slot := range s.leader().present(s.leader().apps[web]) {
		held += oneIf(slot.Version != 0)
	}
	equal(t, "the instances that are held", held, 3)
	running := s.running()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "the returned machine's version", s.leader().apps[web].Slots[0].Version, 0)
	s.expectRunning(running)
}
