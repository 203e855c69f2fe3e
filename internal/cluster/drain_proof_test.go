package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestADrainedInstanceStaysUntilItsReplacementIsProven(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	one := intent(1, "a")
	one.Spec.Replicas, one.Spec.Rollout.MinHealthy = 1, spec.Duration(2*time.Minute)
	s.install(one)
	equal(t, "its machine", s.where(web), "[0]")
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Drain, Machine: 0})
	s.Run(time.Minute)
	equal(t, "the machines during the proof", s.where(web), "[0 1]")
	equal(t, "the answer", s.answers[1].ID, 0)
	s.await("an answer", func() bool { return s.answers[1].ID != 0 })
	equal(t, "machines and problem", s.where(web)+s.answers[1].Problem, "[1]")
}

func TestADrainedInstanceStaysUntilThenUnderAHookToo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	two, next := intent(1, "a"), intent(2, "b", "HOOK=slow")
	two.Spec.Replicas, two.Spec.Rollout.MinHealthy, next.Spec.Replicas = 2, spec.Duration(2*time.Minute), 2
	s.install(two)
	s.deploy(next)
	s.Run(5 * time.Minute)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Drain, Machine: 1})
	s.Run(time.Minute)
	equal(t, "the instances during the proof", len(s.instances(web)), 3)
	s.Run(2 * time.Minute)
	equal(t, "the instances after it", len(s.instances(web)), 2)
}
