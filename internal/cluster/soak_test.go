package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func soaking(generation uint64, release string) message.Intent {
	next := unhooked(intent(generation, release))
	next.Spec.Rollout.MinHealthy, next.Spec.Rollout.Deadline = spec.Duration(10*time.Minute), spec.Duration(time.Hour)
	return next
}

func (s *rig) rollBackTo(release string) {
	back := soaking(9, release)
	back.Rollback = true
	s.deploy(back)
}

func TestGoingBackDoesNotWaitOutMinHealthyBetweenReplicas(t *testing.T) {
	t.Parallel()
	for name, goBack := range map[string]func(*rig){
		"a rollback":            func(s *rig) { s.expect(2, message.Running); s.rollBackTo("a") },
		"past two releases":     func(s *rig) { s.expect(2, message.Running); s.install(soaking(3, "c")); s.rollBackTo("a") },
		"the crew's revert":     func(s *rig) { s.expect(2, message.Running); s.revert() },
		"before the last proof": func(s *rig) { s.rollBackTo("a") },
		"a failure": func(s *rig) {
			last := s.starts[len(s.starts)-1].machine
			for range 3 {
				s.Run(10 * time.Second)
				s.crashInstance(s.instances(web)[last])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(soaking(1, "a"))
			s.deploy(soaking(2, "b"))
			s.await("the last replica's turn", func() bool { return s.running() == "b b b" })
			s.Run(time.Minute)
			s.fewest = 3
			goBack(s)
			s.Run(time.Minute)
			s.expectRunning("a a a")
			equal(t, "the fewest that served, and whether it settled before its proofs", fmt.Sprint(s.fewest, !s.leader().apps[web].Record.Phase.InProgress()), "2 false")
			s.Run(12 * time.Minute)
			equal(t, "whether it has settled", s.status().State.Settled(), true)
		})
	}
}

func TestARollbackToAReleaseThatNeverServedHereIsProvenInFull(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(soaking(2, "b"))
	s.rollBackTo("a")
	s.Run(9 * time.Minute)
	s.expectRunning("a b b")
}

func TestARollbackThatCannotStartTakesOneReplica(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(soaking(1, "a"))
	s.install(soaking(2, "b"))
	for _, m := range s.machines {
		m.data[web+" is spoilt"] = true
	}
	s.rollBackTo("a")
	s.expect(9, message.Failed)
	equal(t, "the healthy instances", s.status().Healthy, 2)
}
