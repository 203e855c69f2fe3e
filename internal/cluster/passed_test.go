package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

func TestGenerationsPassedOverByALeaderThatDiesAreSuperseded(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	s.Run(10 * time.Second)
	s.send(intent(3, "c"))
	s.send(intent(4, "d"))
	leader := s.leader()
	s.build(releaseOf("d"))
	s.await("the keepers' record of generation 4", func() bool { return s.machines[0].agent.Known(web).Begun.Generation == 4 })
	equal(t, "the log's generation", leader.apps[web].Record.Generation, 2)
	leader.Kill()
	s.expect(4, message.Running)
	equal(t, "outcomes", fmt.Sprint(s.outcomes[2].State, s.outcomes[3].State), fmt.Sprint(message.Superseded, message.Superseded))
}

func TestRollbackBegunByALeaderThatDiesMeetsNoNeedForWhatItUndid(t *testing.T) {
	t.Parallel()
	for _, waited := range []bool{false, true} {
		s := installed(t, 3)
		second, back, user := intent(2, "b"), intent(3, "a"), intent(1, "user")
		second.Keep, back.Rollback, back.Origin = []digest.Short{releaseOf("a").Short()}, true, 1
		user.App, user.Spec.Needs = "user", map[string]uint64{web: 2}
		s.install(second)
		leader := s.leader()
		if waited {
			back.NotBefore = leader.now() + 60
		}
		s.tell(message.KindIntent, back)
		s.await("the keepers' record of the rollback", func() bool { return s.machines[0].agent.Known(web).Begun.Generation == 3 })
		leader.Kill()
		s.expect(3, message.Running)
		s.deploy(user)
		s.Run(time.Hour)
		equal(t, "the generation of the app that needs the second", s.statusOf("user").Generation, 0)
	}
}
