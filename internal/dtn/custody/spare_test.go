package custody

import (
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func TestASmallPatchOutlastsALongLinksLateStart(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 2, start: 1, end: 21, delay: mars}, window{a: 2, b: 10, start: 60, end: 70}))
	net.drop = func(from, _ contact.Node, _ bundle.Bundle) bool { return from == ground && net.Now() < minutes(9) }
	patch := net.patch(2 * mb)
	net.ship(10, net.job("a", message.Urgent, patch))
	net.mustArrive(10, patch, 70)
}

// The urgent patch is booked by relay 2, which then dies. Bulk work fills the trunk to relay 3.
func TestAnUrgentPatchIsCopiedAheadOfBulkOnceRelaysHaveFailed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ restarted, metered, want bool }{{restarted: true, want: true}, {restarted: true, metered: true}, {}} {
		net := newNetwork(t, 1<<40, repeated(300, 4,
			window{a: 1, b: 2, start: 1, end: 11}, window{a: 1, b: 3, start: 20, end: 30, metered: c.metered},
			window{a: 2, b: 10, start: 60, end: 70}, window{a: 3, b: 10, start: 90, end: 100}, window{a: 3, b: 11, start: 90, end: 200}))
		if net.runUntil(250); c.restarted {
			net.hosts[2].Kill()
			net.hosts[2].Start()
		}
		fix := net.patch(2 * mb)
		net.ship(10, net.job("a", message.Urgent, fix))
		net.ship(11, net.job("b", message.Bulk, net.patch(200*mb)))
		net.runUntil(340)
		net.hosts[2].Kill()
		if net.runUntil(400); net.has(10, fix) != c.want {
			t.Errorf("%+v: arrived %v", c, !c.want)
		}
	}
}

// The trunk to relay 2 fails unheard. Relay 3 would say so only once its window to cluster 11 could no longer be met.
func TestASmallUrgentPatchIsCopiedToAFarRelayOnACalmDay(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(300, 3,
		window{a: 1, b: 2, start: 1, end: 11, delay: mars}, window{a: 2, b: 10, start: 40, end: 50}, window{a: 2, b: 3, start: 50, end: 55},
		window{a: 1, b: 3, start: 60, end: 90, delay: mars}, window{a: 3, b: 11, start: 85, end: 100}, window{a: 3, b: 12, start: 120, end: 160}))
	net.drop = func(_, to contact.Node, _ bundle.Bundle) bool { return to == 2 && net.Now() < minutes(12) }
	fix := net.patch(7000)
	for _, cluster := range []contact.Node{10, 11} {
		net.ship(cluster, net.job("a", message.Urgent, fix))
	}
	net.runUntil(30)
	net.ship(12, net.job("b", message.Routine, net.patch(150*mb)))
	net.mustArrive(11, fix, 100)
}
