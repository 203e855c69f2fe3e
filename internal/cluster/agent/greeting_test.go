package agent

import (
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
)

// sentNet keeps what is sent.
type sentNet struct {
	lan.Net
	sent *[][]byte
}

func (n sentNet) Send(_ lan.Peer, _ lan.Channel, message []byte) { *n.sent = append(*n.sent, message) }

func TestAnOrderIsAcknowledgedThoughTheLastLeadersHadItsNumber(t *testing.T) {
	b := newBench(t)
	s := b.agent.slot("web")
	s.obey(order.Order{Seq: 7})
	b.Run(time.Second)
	b.agent.greet(1, order.Hello{Role: order.Leader, Fence: order.Fence{Epoch: 2}, Seq: 1})
	var sent [][]byte
	b.agent.config.Net = sentNet{b.agent.config.Net, &sent}
	s.obey(order.Order{Seq: 7})
	if b.Run(time.Second); len(sent) != 1 {
		t.Fatalf("%d answers were sent", len(sent))
	}
}
