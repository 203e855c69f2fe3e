package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAFetchTakesNoCopyWhileANewerOneMayBeOutOfReach(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := installed(t, 3)
		s.machines[2].powerOff()
		if newLeader {
			s.leader().Kill()
		}
		s.Run(time.Hour)
		answer := s.ask(message.Request{ID: 1, Action: message.Fetch, App: web, Machine: message.AnyMachine, Path: "rows"})
		contains(t, answer.Problem, "machines [2] are out of reach")
	}
}
