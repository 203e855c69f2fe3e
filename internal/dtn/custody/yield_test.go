package custody

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// postMany posts intents that take the test's links for two minutes.
func postMany(net *network, to contact.Node, priority message.Priority) (count int) {
	for count = range 1000 {
		net.nodes[ground].PostWithPriority(message.KindIntent, to, fmt.Sprint(count), fmt.Appendf(make([]byte, 12_000), "%d", count), priority)
	}
	return count + 1
}

func TestBetterWorkPassesManySmallIntentsOnEveryHop(t *testing.T) {
	t.Parallel()
	for _, better := range []message.Priority{message.Urgent, message.Routine} {
		net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 1.5}, {a: 1, b: 2, start: 20, end: 30}, {a: 2, b: 10, start: 60, end: 60.5}, {a: 2, b: 10, start: 70, end: 80}})
		fix := net.patch(mb)
		net.nodes[ground].PostWithPriority(message.KindIntent, 10, "fix", []byte("fix"), better)
		net.ship(10, net.job("fix", better, fix))
		count := postMany(net, 10, better+1)
		net.runUntil(2)
		if net.count(relayNode, func(Arrived) bool { return true }) < mb {
			t.Fatalf("%v pieces waited on the trunk", better)
		}
		net.mustArrive(10, fix, 61)
		if net.runUntil(61); !slices.Contains(net.delivered[10], "fix") {
			t.Fatalf("the %v intent waited", better)
		}
		if net.runUntil(80); len(net.delivered[10]) != count+1 {
			t.Fatalf("%d of %d intents came", len(net.delivered[10]), count+1)
		}
	}
}

func TestAFewSmallIntentsPassAnyPieceAndManyAreNotStarved(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 10, start: 1, end: 30}})
	net.ship(10, net.job("long", message.Urgent, net.patch(150*mb)))
	net.runUntil(2)
	net.nodes[ground].PostWithPriority(message.KindIntent, 10, "cancel", []byte("cancel"), message.Bulk)
	if net.runUntil(2.2); net.got(10) != "cancel" {
		t.Fatal("a lone intent waited for urgent pieces")
	}
	count := postMany(net, 10, message.Bulk)
	if net.runUntil(22); len(net.delivered[10]) != count+1 {
		t.Fatalf("%d of %d intents came beside urgent pieces", len(net.delivered[10]), count+1)
	}
}

func TestAnIntentThatUrgentWorkComesToNeedLeavesTheOthersBehind(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 30}, {a: 2, b: 10, start: 60, end: 60.5}})
	net.nodes[ground].PostWithPriority(message.KindIntent, 10, "needed", []byte("needed"), message.Bulk)
	net.runUntil(2)
	postMany(net, 10, message.Routine)
	net.runUntil(10)
	net.nodes[ground].PostWithPriority(message.KindIntent, 10, "needed", []byte("needed"), message.Urgent)
	if net.runUntil(61); !slices.Contains(net.delivered[10], "needed") {
		t.Fatal("it kept its old place at the relay")
	}
}
