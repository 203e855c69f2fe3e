package agent

import (
	"bytes"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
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

func TestAnOlderControllerOfARaisedSiteHearsOfNoAppAndIsNotObeyed(t *testing.T) {
	for program, shown := range map[level.Level]bool{level.First: false, level.Top: true} {
		b := newBench(t)
		b.run(1)
		var sent [][]byte
		b.agent.config.Net = sentNet{b.agent.config.Net, &sent}
		receive := func(m order.ToAgent) {
			(*handler)(b.agent).Receive(lan.Replica(1), order.Encode(m))
			b.Run(time.Second)
		}
		receive(order.ToAgent{Hello: &order.Hello{Role: order.Leader, Fence: order.Fence{Epoch: 1}, Seq: 1, Level: level.Top, Program: level.Top}})
		// Its installed charter has a lower level.
		sent = nil
		receive(order.ToAgent{Hello: &order.Hello{Role: order.Leader, Fence: order.Fence{Epoch: 2}, Seq: 1, Level: level.Second, Program: program}})
		b.events(Event{ID: b.agent.slot("web").instance.id, Healthy: true})
		receive(order.ToAgent{Order: &order.Order{App: "web", Seq: 2, Generation: 2, Stop: true}})
		receive(order.ToAgent{Order: &order.Order{App: spec.SelfApp, Seq: 3}})
		said := bytes.Join(sent, nil)
		if heard, obeyed := bytes.Contains(said, []byte("web")), b.agent.slot("web").Version == nil; heard != shown || obeyed != shown {
			t.Errorf("a program of level %v has heard of the app: %v, and has stopped it: %v", program, heard, obeyed)
		}
		if !bytes.Contains(said, []byte(spec.SelfApp)) {
			t.Errorf("a program of level %v is not answered about the upgrade", program)
		}
	}
}
