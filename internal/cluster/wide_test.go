package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func onAll(generation uint64, release string) message.Intent {
	next := intent(generation, release)
	next.Spec.Replicas, next.Spec.Rollout.MinHealthy = spec.All, spec.Duration(time.Second)
	return next
}

// inARound has a wide app a quarter of the way from release a to b.
func inARound(t *testing.T, machines int) *rig {
	s := newSite(t, 1, machines)
	s.install(onAll(1, "a"))
	s.fewest = machines
	s.deployAll(onAll(2, "b"))
	s.await("a round", func() bool { return s.startsOf("b") >= machines/4 && s.leader().apps[web].pacer.round != nil })
	return s
}

func TestAWideRolloutTakesMostTurnsWithNoWholeStep(t *testing.T) {
	t.Parallel()
	const machines = 120
	s, steps := inARound(t, machines), map[time.Duration]bool{}
	s.await("its end", func() bool {
		steps[s.leader().apps[web].pacer.stepped] = true
		return s.startsOf("b") == machines
	})
	if len(steps) > machines/10 {
		t.Errorf("it took %d whole steps", len(steps))
	}
}

func TestARoundKeepsToItsBudgetThroughAnyNews(t *testing.T) {
	t.Parallel()
	const machines = wideFrom + 8
	for name, test := range map[string]struct {
		news   func(*rig)
		fewest int
	}{
		"none":                  {func(*rig) {}, machines - 1},
		"a new leader":          {func(s *rig) { s.leader().Kill() }, machines - 1},
		"an agent's restart":    {func(s *rig) { s.restartAgent(s.machines[machines-1]) }, machines - 1},
		"an old instance's end": {func(s *rig) { s.crashInstance(s.instancesOf("a")[5]) }, machines - 2},
	} {
		s := inARound(t, machines)
		test.news(s)
		s.Run(10 * time.Minute)
		s.expect(2, message.Running)
		equal(t, name+": the starts", s.startsOf("b"), machines)
		equal(t, fmt.Sprintf("%s: whether %d healthy are enough", name, s.fewest), s.fewest >= test.fewest, true)
	}
}

func TestAHoldEndsARound(t *testing.T) {
	t.Parallel()
	s := inARound(t, wideFrom)
	s.holdWeb("docking")
	before := s.startsOf("b")
	s.Run(10 * time.Minute)
	equal(t, "whether it went on", s.startsOf("b") > before+1, false)
	s.holdWeb("")
	s.Run(10 * time.Minute)
	s.expect(2, message.Running)
}

func TestAFailureInARoundIsReverted(t *testing.T) {
	t.Parallel()
	s := inARound(t, wideFrom)
	s.await("the failure", func() bool {
		for _, p := range s.instancesOf("b") {
			s.crashInstance(p)
		}
		return s.status().Reverting || s.status().State == message.Failed
	})
	s.Run(10 * time.Minute)
	s.expect(2, message.Failed)
	equal(t, "the instances of the good release", len(s.instancesOf("a")), wideFrom)
}
