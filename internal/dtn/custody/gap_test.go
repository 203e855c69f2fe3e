package custody

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func TestTheStatusBudgetFollowsTheWholeRoute(t *testing.T) {
	t.Parallel()
	const relay, cluster contact.Node = 2, 10
	quick := func(a, b contact.Node) window { return window{a: a, b: b, end: 600, delay: time.Second / 10} }
	far, paid := quick(ground, relay), quick(ground, relay)
	far.delay, paid.a, paid.b, paid.metered = time.Minute, relay, ground, true
	for name, c := range map[string]struct {
		trunk       window
		least, most int
	}{"quick": {quick(ground, relay), 290, 300}, "far": {far, 10, 30}, "metered": {paid, 10, 30}} {
		net := newNetwork(t, 1e9, []window{c.trunk, quick(relay, cluster)})
		net.runUntil(5)
		for i := range 300 {
			net.nodes[cluster].Post(message.KindReport, ground, "", fmt.Append(nil, i))
			net.Run(2 * time.Second)
		}
		if got := len(net.delivered[ground]); got < c.least || got > c.most {
			t.Errorf("over a %s trunk, %d of 300 reports arrived", name, got)
		}
	}
}

func TestTheAnswerToAnIntentDoesNotWaitOutTheStatusBudget(t *testing.T) {
	t.Parallel()
	const cluster contact.Node = 10
	for _, asked := range []bool{false, true} {
		net := newNetwork(t, 1e9, []window{{a: ground, b: cluster, end: 600, delay: time.Second / 10}})
		net.runUntil(5)
		// Each takes a tenth of a second of the link, so the burst is soon spent.
		report := func(i int) {
			net.nodes[cluster].Post(message.KindReport, ground, "", fmt.Append(make([]byte, testRate/10), i))
		}
		for i := 0; len(net.delivered[ground]) < 20; i++ {
			report(i)
			net.Run(time.Second)
		}
		if asked {
			net.nodes[ground].Post(message.KindIntent, cluster, "app/1", []byte("run"))
		}
		net.Run(time.Second)
		report(-1)
		if net.Run(10 * time.Second); (len(net.delivered[ground]) > 20) != asked {
			t.Errorf("with an intent %v, %d reports have arrived", asked, len(net.delivered[ground]))
		}
	}
}
