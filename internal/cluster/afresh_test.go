package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// mendOnHook has a hook put right what keeps web from running, on every machine.
func (s *rig) mendOnHook(generation uint64) {
	s.await("the hook", func() bool { return s.hooks[len(s.hooks)-1].Generation == generation })
	s.Run(time.Second / 2)
	for _, m := range s.machines {
		delete(m.data, web+" is spoilt")
	}
}

func (s *rig) spoil() {
	for _, p := range s.instances(web) {
		s.machines[p.machine].data[web+" is spoilt"] = true
		s.machines[p.machine].exit(p.ID, 0, "exit status 1")
	}
}

// hang makes an instance fail its checks, for this agent and the next.
func (s *rig) hang(p *program) {
	p.healthy = false
	s.machines[p.machine].emit(agent.Event{ID: p.ID, Problem: "the health command: exit status 173"})
}

func TestAGenerationIsNotFailedForExitsFromBeforeIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.spoil()
	s.Run(time.Hour)
	s.deploy(intent(2, "a"))
	s.mendOnHook(2)
	began := s.Now()
	s.expect(2, message.Running)
	if s.Now()-began > time.Minute {
		t.Errorf("its starts waited %v, for the pauses that the old exits had earned", s.Now()-began)
	}
}

func TestAHeldFailureIsJudgedAfreshByTheNextGeneration(t *testing.T) {
	t.Parallel()
	for _, mended := range []bool{true, false} {
		s := installed(t, 3)
		for _, m := range s.machines {
			m.data[web+" is spoilt"] = true
		}
		next := intent(2, "b")
		next.Spec.Rollout.OnFailure = spec.Hold
		s.deploy(next)
		s.expect(2, message.Failed)
		s.Run(time.Hour)
		if s.deploy(intent(3, "b")); !mended {
			s.expect(3, message.Failed)
			continue
		}
		s.mendOnHook(3)
		s.expect(3, message.Running)
		s.expectRunning("b b b")
	}
}

func TestAnInstanceThatWasSickBeforeAGenerationIsStartedAgainForIt(t *testing.T) {
	t.Parallel()
	for _, sickFor := range []time.Duration{0, time.Hour} {
		s := installed(t, 3)
		next := intent(2, "b")
		next.Spec.Rollout.OnFailure = spec.Hold
		s.deploy(next)
		s.await("its first start", func() bool { return len(s.starts) == 4 })
		s.Run(2 * time.Second)
		s.hang(s.starts[3])
		s.Run(sickFor)
		s.deploy(intent(3, "b"))
		s.expect(3, message.Running)
	}
}

func TestAHungInstanceIsRestartedThoughItsAgentHasRestarted(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	hung := s.instances(web)[0]
	s.hang(hung)
	s.restartAgent(s.machines[hung.machine])
	s.await("its restart", func() bool { return s.machines[hung.machine].programs[hung.ID] == nil && s.status().Healthy == 3 })
}

func TestStatusSaysHowAProvenInstanceFailsItsCheck(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	hung := s.instances(web)[0]
	s.hang(hung)
	s.await("the news", func() bool { return s.status().Healthy == 2 })
	equal(t, "the note", s.status().Note, fmt.Sprintf("machine %d: the health command: exit status 173", hung.machine))
}

// Each leader numbers its orders anew, so an answer may be the very one that the last leader had.
func TestARolloutSettlesThoughItsLeaderChangesDuringAProof(t *testing.T) {
	t.Parallel()
	for changes := range 6 {
		s, first := newSite(t, 1, 3), intent(1, "a")
		first.Spec.Rollout.MinHealthy = spec.Duration(time.Hour)
		s.deploy(first)
		s.Run(time.Minute)
		for range changes {
			leader := s.leader()
			leader.Kill()
			s.Run(30 * time.Second)
			leader.Start()
			s.Run(time.Minute)
		}
		for _, slot := range s.leader().app(web).Slots {
			equal(t, fmt.Sprint("all orders are answered after ", changes, " changes"), slot.Acknowledged(), true)
		}
		s.expect(1, message.Running)
	}
}
