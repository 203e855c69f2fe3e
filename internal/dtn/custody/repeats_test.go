package custody

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestIntentsForADeadOrDeafClusterDoNotCrossTheTrunkAtEveryContact(t *testing.T) {
	t.Parallel()
	const intents, size = 100, 2000
	for name, mute := range map[string]bool{"dead": true, "deaf": false} {
		net := newNetwork(t, ample, repeated(360, 24, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 20, end: 21}))
		again := map[string]bool{}
		net.drop = func(from, to contact.Node, b bundle.Bundle) bool {
			if from == ground && kindOf(b) == message.KindIntent && net.Now() > minutes(3*minutesADay) {
				again[string(b.Payload)] = true
			}
			return to == 10 || from == 10 && mute
		}
		for k := range intents {
			net.nodes[ground].Post(message.KindIntent, 10, fmt.Sprint(k), make([]byte, size))
		}
		if net.runUntil(6 * minutesADay); len(again) == 0 || len(again) > intents {
			t.Errorf("%s: in the second three days, %d of %d intents crossed again", name, len(again), intents)
		}
	}
}

func TestALongCharterIsNotSentBackAtEveryContact(t *testing.T) {
	t.Parallel()
	windows := repeated(60, 12, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 20, end: 21})
	net := newNetworkAt(t, level.Second, ample, windows)
	for k := range 20_000 {
		start := float64(10*minutesADay + 10*k)
		windows = append(windows, window{a: 1, b: 10, start: start + rand.New(rand.NewPCG(1, uint64(k))).Float64(), end: start + 5})
	}
	net.recharter(func(c *message.Charter) { c.Plan = planOf(t, windows).Encode() })
	back := map[string]bool{}
	net.drop = func(from, _ contact.Node, b bundle.Bundle) bool {
		if from == 10 && kindOf(b) == message.KindCharter {
			back[fmt.Sprint(net.Now()/time.Hour)] = true
		}
		return false
	}
	if net.runUntil(12 * 60); net.nodes[10].Charter().Version != 2 || len(back) > 3 {
		t.Fatalf("the cluster has charter %d, and sent it back in %d of 12 contacts", net.nodes[10].Charter().Version, len(back))
	}
}

func TestAWipedRelayRegainsTheCharterOverALinkThatNeverCloses(t *testing.T) {
	t.Parallel()
	eachLevel(t, func(t *testing.T, at level.Level) {
		net := newNetworkAt(t, at, ample, []window{{a: 1, b: 2, start: 1, end: 10 * minutesADay}})
		net.fleet.Relays[0].KeyVersion++
		net.recharter(func(c *message.Charter) { c.Members[1].Keys = net.authority.Members(net.fleet)[1].Keys })
		net.runUntil(120)
		net.hosts[ground].PowerOff() // it forgets that it sent the charter, and knows only that the relay has it
		net.hosts[ground].Start()
		net.runUntil(240)
		net.hosts[2].Disk().Wipe()
		net.hosts[2].Start()
		net.drop = func(from, _ contact.Node, b bundle.Bundle) bool {
			return from == 2 && kindOf(b) == message.KindInventory
		}
		if net.runUntil(480); net.nodes[2].Charter().Version != 2 {
			t.Fatalf("the relay has charter %d", net.nodes[2].Charter().Version)
		}
	})
}

// The pair's links bring nothing, so only the first replica hears, as behind a gateway.
func TestWhatOnlyTheLeaderHearsReachesItsSibling(t *testing.T) {
	t.Parallel()
	net := idleChain(t)
	_, nodes := groundPair(net)
	nodes[0].Activate(1, 1)
	if _, err := nodes[0].flood.Receive(net.signed(message.KindReport, 10, "", []byte("report")), nodes[0].fleet.Sites[2]); err != nil {
		t.Fatal(err)
	}
	if net.Run(time.Second); len(nodes[1].Carry(ground)) != 1 {
		t.Fatal("the sibling lacks the report")
	}
}
