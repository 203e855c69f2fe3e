package tlsnet

import (
	"testing"

	"lodestar/internal/platform/lan"
)

func TestAnOversizedMessageCostsOnlyItself(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	controller, agent := s.start(lan.Replica(0)), s.start(lan.Machine(0))
	s.loop.Await(func() bool { return len(agent.up) == 1 })
	agent.Send(lan.Replica(0), lan.Raft, make([]byte, lan.MaxMessage+1))
	agent.Send(lan.Replica(0), lan.Raft, []byte("next"))
	if s.loop.Await(func() bool { return len(controller.received) > 0 }); string(controller.received[0]) != "next" {
		t.Fatalf("got %.20q", controller.received[0])
	}
}
