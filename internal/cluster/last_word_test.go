package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAProbationPassesOnlyOnAWordFromAfterItsEnd(t *testing.T) {
	t.Parallel()
	s, next := newSite(t, 1, 4), onProbation(2, "b", 1)
	next.Spec.Rollout.FailIf = nil
	s.pass(onProbation(1, "a", 1))
	s.install(next)
	judge := s.leader().apps[web].probation
	for judge.current().Status().Left > 30 {
		s.Run(time.Second)
	}
	s.Run(time.Duration(judge.current().Status().Left-1) * time.Second)
	host := s.host(0)
	host.Partition()
	host.crashAll()
	equal(t, "a wave opened", s.live(time.Minute), false)
	equal(t, "whether it is still on probation", s.leader().apps[web].Record.OnProbation(), true)
	host.Heal()
	s.await("the end of probation", func() bool { return !s.status().Probation.Open() })
	s.expect(2, message.Running)
}
