package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestANoteHidesNeitherACrashNorACause(t *testing.T) {
	t.Parallel()
	spoil := func(s *rig, p *program) {
		host := s.machines[p.machine]
		host.data[web+" is spoilt"] = true
		host.exit(p.ID, 0, "signal: killed")
		s.Run(3 * time.Minute)
	}
	t.Run("stuck", func(t *testing.T) {
		s := installed(t, 3)
		next := intent(2, "b")
		next.Spec.Machines = map[string]string{"no": "such"}
		s.deploy(next)
		s.await("the blocker", func() bool { return s.status().Stuck })
		spoil(s, s.instances(web)[0])
		contains(t, s.status().Note, "is not drained; machine 0: ")
	})
	t.Run("held", func(t *testing.T) {
		s := installed(t, 3)
		s.machines[2].data[web+" is spoilt"] = true
		next := intent(2, "b")
		next.Spec.Rollout.OnFailure = spec.Hold
		s.deploy(next)
		s.expect(2, message.Failed)
		spoil(s, s.instances(web)[0])
		contains(t, s.status().Note, "the generation failed first: the instance on machine 2")
	})
	t.Run("reverting", func(t *testing.T) {
		s := installed(t, 3)
		s.deploy(intent(2, "b", "APP=spoil"))
		s.await("the revert", func() bool { return s.status().Reverting })
		s.expect(2, message.Failed)
		equal(t, "reverting, once it has settled", s.status().Reverting, false)
	})
}
