package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

func (s *rig) holdWeb(reason string) {
	s.t.Helper()
	equal(s.t, "the crew's answer", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold(web, reason, done) }), nil)
}

func TestAHookThatWasClaimedBeforeAHoldWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig){
		"nothing":      func(*rig) {},
		"a new leader": func(s *rig) { s.leader().Kill() },
		"a power cut":  func(s *rig) { s.powerCut(); s.startAll() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(stateless(1, 1))
			m := s.host(0)
			s.deploy(stateless(2, 1))
			s.await("the claim", func() bool { return s.leader().apps[web].Record.Hook != nil })
			m.Pause()
			s.holdWeb("docking")
			m.Resume()
			s.Run(time.Minute)
			meanwhile(s)
			s.Run(2 * time.Minute)
			equal(t, "the hooks until the hold ends", len(s.hooks), 1)
			s.expectRunning("1")
			s.holdWeb("")
			s.expect(2, message.Running)
			equal(t, "the machines of the hook and the instance", fmt.Sprint(s.hooks[1].machine, s.host(0).index), fmt.Sprint(m.index, m.index))
		})
	}
}

func TestAHookThatRunsWhenAHoldComesIsLeftToEnd(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	next := intent(2, "b", "HOOK=slow")
	next.Spec.Hooks.Timeout *= 100
	s.deploy(next)
	s.await("the hook", func() bool { return len(s.hooks) == 2 })
	s.holdWeb("docking")
	s.Run(time.Hour)
	equal(t, "its outcome", s.leader().apps[web].Slots[s.hooks[1].machine].Hook.State, order.HookSucceeded)
	s.expectRunning("a a a")
}

func TestARunThatAHoldCalledOffStaysWithItsData(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	m := s.machines[s.workOf(job(1, "*/10 * * * *"))]
	run := func() message.RunState { return s.leader().apps[web].Known.Run.Runs.State }
	s.await("a claim", func() bool { return run() == message.RunOpen })
	m.Pause()
	s.holdWeb("docking")
	m.Resume()
	s.await("its end", func() bool { return run() == message.RunDeclined })
	s.holdWeb("")
	s.await("the run", func() bool { return run() == message.RunSucceeded })
	equal(t, "its machine", s.leader().apps[web].Known.Run.Claim.Machine, m.index)
}

func TestAHookStaysWithItsDataThoughTheHoldEndsBeforeItIsDeclined(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateless(1, 1))
	m := s.host(0)
	s.deploy(stateless(2, 1))
	a := s.leader().apps[web]
	s.await("the claim", func() bool { return a.Record.Hook != nil })
	m.Pause()
	s.holdWeb("docking")
	m.Resume()
	slot := a.Slots[m.index]
	ordered := slot.Sent
	s.await("its calling off", func() bool { return slot.Sent > ordered })
	m.Pause()
	s.holdWeb("")
	m.Resume()
	s.expect(2, message.Running)
	equal(t, "the machines of the hook and the instance", fmt.Sprint(s.hooks[1].machine, s.host(0).index), fmt.Sprint(m.index, m.index))
}

func TestANewLeaderKnowsThatAHoldCalledAHookOff(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateless(1, 1))
	m, leader := s.host(0), s.leader()
	s.deploy(stateless(2, 1))
	a := leader.apps[web]
	s.await("the claim", func() bool { return a.Record.Hook != nil })
	m.Pause()
	s.holdWeb("docking")
	m.Resume()
	ordered := a.Slots[m.index].Sent
	s.await("its calling off", func() bool { return a.Slots[m.index].Sent > ordered })
	m.Pause()
	s.holdWeb("")
	leader.Kill()
	m.Resume()
	s.expect(2, message.Running)
	equal(t, "the machines of the hook and the instance", fmt.Sprint(s.hooks[1].machine, s.host(0).index), fmt.Sprint(m.index, m.index))
}
