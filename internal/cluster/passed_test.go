package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestGenerationsPassedOverByALeaderThatDiesAreSuperseded(t *testing.T) {
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	s.Run(10 * time.Second)
	s.send(intent(3, "c"))
	s.send(intent(4, "d"))
	leader := s.leader()
	s.build(releaseOf("d"))
	s.await("the keepers' record of generation 4", func() bool { return s.machines[0].agent.Known(web).Begun.Generation == 4 })
	equal(t, "the log's generation", leader.apps[web].record.Generation, 2)
	leader.Kill()
	s.expect(4, message.Running)
	equal(t, "outcomes", fmt.Sprint(s.outcomes[2].State, s.outcomes[3].State), fmt.Sprint(message.Superseded, message.Superseded))
}
