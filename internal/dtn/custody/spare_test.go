package custody

import (
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/message"
)

func TestASmallPatchOutlastsALongLinksLateStart(t *testing.T) {
	net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 2, start: 1, end: 21, delay: mars}, window{a: 2, b: 10, start: 60, end: 70}))
	net.drop = func(from, _ contact.Node, _ bundle.Bundle) bool { return from == ground && net.Now() < minutes(9) }
	patch := net.patch(2 * mb)
	net.ship(10, net.job("a", message.Urgent, patch))
	net.mustArrive(10, patch, 70)
}

func TestASlowPieceIsTakenBackOnlyIfOthersPassIt(t *testing.T) {
	net := newNetwork(t, ample, chain())
	named := net.patch(2 * mb)
	net.ship(10, net.job("a", message.Urgent, named))
	n := net.nodes[ground]
	relay, p := n.sites[2], n.hold.patches[named.ID.Short()]
	spare := n.launch(relay, &flight{patch: p, class: link.Spare})
	spare.created = spare.created.Add(-5 * time.Minute)
	if n.expedite(relay); spare.over {
		t.Fatal("a spare copy was taken back while the link was sending it")
	}
	n.launch(relay, &flight{patch: p, index: 1, class: link.Bulk})
	if n.expedite(relay); !spare.over {
		t.Fatal("an urgent piece still waits behind bulk")
	}
}
