package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func unhooked(next message.Intent) message.Intent {
	next.Spec.Hooks.BeforeRollout = nil
	return next
}

func TestAnAppThatBecomesStatefulWaitsForAMachineThatRestarts(t *testing.T) {
	t.Parallel()
	for name, pair := range map[string][2]message.Intent{
		"with a hook":    {stateless(1, 1), stateful(2, 1)},
		"with none":      {stateless(1, 1), unhooked(stateful(2, 1))},
		"three replicas": {stateless(1, 3), unhooked(stateful(2, 3))},
	} {
		for fault, leave := range map[string]func(*rig){
			"its agent": func(s *rig) { s.machines[0].Kill() },
			"a reboot":  func(s *rig) { s.machines[0].powerOff(); s.Run(10 * time.Second) },
			"a new leader": func(s *rig) {
				s.machines[0].Kill()
				leader := s.leader()
				leader.Kill()
				leader.Start()
			},
		} {
			t.Run(name+", "+fault, func(t *testing.T) {
				s := newSite(t, 1, 5)
				s.install(pair[0])
				s.Run(time.Hour)
				before := s.data()
				leave(s)
				s.deploy(pair[1])
				s.Run(100 * time.Second)
				s.machines[0].Host.Start()
				s.expect(2, message.Running)
				s.Run(time.Hour)
				equal(t, "its data", s.data(), before)
			})
		}
	}
}

func TestAnAppBecomesStatefulElsewhereOnceItsMachineIsRetired(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	s.install(stateless(1, 1))
	s.machines[0].powerOff()
	s.Run(10 * time.Second)
	s.deploy(stateful(2, 1))
	s.Run(24 * time.Hour)
	contains(t, s.status().Note, "replica 0 waits for machine 0")
	s.assign(message.Retire, 0)
	s.expect(2, message.Running)
	equal(t, "the replica", s.replicas(), "1=0 ")
}

func TestAJobThatBecomesStatefulWaitsForAMachineThatRestarts(t *testing.T) {
	t.Parallel()
	for _, schedule := range schedules {
		s := newSite(t, 1, 5)
		home := s.workOf(job(1, schedule))
		s.machines[home].Kill()
		s.After(100*time.Second, s.machines[home].Host.Start)
		equal(t, "its machine", s.workOf(statefulJob(2, schedule)), home)
	}
}

func TestAHookWaitsForTheOnlyReplicaThatHasData(t *testing.T) {
	t.Parallel()
	for _, newLeader := range []bool{false, true} {
		s := newSite(t, 1, 5)
		s.install(stateful(1, 1))
		if s.machines[0].Kill(); newLeader {
			leader := s.leader()
			leader.Kill()
			leader.Start()
		}
		s.deploy(stateful(2, 2))
		s.Run(2 * time.Hour)
		equal(t, "the hooks while it is away", len(s.hooks), 1)
		contains(t, s.status().Note, "replica 0 waits for machine 0")
		s.machines[0].Host.Start()
		s.expect(2, message.Running)
		equal(t, "the hook's machine", s.hooks[1].machine, 0)
	}
}

func TestAHookTakesNoDataThatWasSetAsideForTheApps(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	s.machines[1].Kill()
	s.machines[2].Kill()
	s.deploy(stateful(2, 3))
	s.Run(4 * time.Minute)
	s.startAll()
	s.expect(2, message.Running)
	equal(t, "the hooks, and whether the last found data", fmt.Sprint(len(s.hooks), s.hooks[1].found != ""), "2 true")
}

func TestAJobStaysWithItsDataAfterAnAgentsRestartBetweenRuns(t *testing.T) {
	t.Parallel()
	for _, becomesStateful := range []bool{false, true} {
		s := newSite(t, 1, 3)
		next := job(1, "0 * * * *")
		home := s.workOf(next)
		s.Run(10 * time.Minute)
		s.machines[home].Kill()
		s.Run(time.Minute)
		s.machines[home].Host.Start()
		s.Run(time.Minute)
		next.Generation, next.Spec.Stateful = 2, becomesStateful
		equal(t, "its machine", s.workOf(next), home)
	}
}
