package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// restartAgent is what each trial of Lodestar itself does to a machine, twice.
func (s *rig) restartAgent(m *fakeRuntime) {
	m.firstCheck = time.Second
	m.Kill()
	s.Run(time.Second)
	m.Host.Start()
	s.Run(time.Second / 2)
}

func TestRestartsOfAgentsGiveAnUnprovenVersionNoFurtherMachine(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{3, 5} {
		s := installed(t, machines)
		s.deploy(intent(2, "b", "APP=sick"))
		s.await("the first new instance", func() bool { return len(s.starts) == 4 })
		for _, m := range s.machines {
			s.Run(5 * time.Second)
			s.restartAgent(m)
		}
		s.Run(20 * time.Second)
		unproven := slices.DeleteFunc(slices.Clone(s.starts), func(p *program) bool { return p.Release != releaseOf("b") })
		equal(t, fmt.Sprint("its starts on ", machines, " machines"), len(unproven), 1)
		s.expect(2, message.Failed)
		s.expectRunning("a a a")
		equal(t, "the fewest healthy", s.fewest, 2)
	}
}

func TestAnInstanceIsNotReplacedOutOfTurnBeforeItsNewAgentHasCheckedIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b"))
	s.await("the second new instance", func() bool { return len(s.starts) == 5 })
	for _, p := range s.instances(web) {
		if p.Release == releaseOf("a") {
			s.restartAgent(s.machines[p.machine])
		}
	}
	s.Run(2 * time.Second)
	equal(t, "starts", len(s.starts), 5)
	s.expect(2, message.Running)
	s.expectRunning("b b b")
}

func TestAnInstanceWhoseAgentWasLongAwayIsNotReplacedOutOfTurn(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	next := intent(2, "b")
	next.Spec.Rollout.MinHealthy = spec.Duration(5 * time.Minute)
	s.deploy(next)
	s.await("the second new instance", func() bool { return len(s.starts) == 5 })
	last := s.machines[s.instancesOf("a")[0].machine]
	last.Kill()
	s.Run(time.Minute)
	last.firstCheck = time.Second
	last.Host.Start()
	s.Run(2 * time.Minute)
	equal(t, "starts", len(s.starts), 5)
	s.expect(2, message.Running)
}
