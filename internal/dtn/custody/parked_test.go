package custody

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

// Cluster 10 is out of reach for six days, and wants more than relay 2 holds.
func TestASilentClusterLeavesItsNeighbourRoom(t *testing.T) {
	t.Parallel()
	const returns = 6 * minutesADay
	shared := repeated(360, 36, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 11, start: 400, end: 410})
	for name, windows := range map[string][]window{
		"by plan":            repeated(360, 12, window{a: 2, b: 10, start: returns, end: returns + 10}),
		"behind a dead link": repeated(360, 36, window{a: 2, b: 3, start: 20, end: 30}, window{a: 3, b: 10, start: 40, end: 50}),
	} {
		for _, priority := range []message.Priority{message.Urgent, message.Routine, message.Bulk} {
			t.Run(name+"/"+priority.String(), func(t *testing.T) {
				net := newNetwork(t, 40*mb, allMetered(shared, windows))
				net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from+to == 5 && net.Now() < minutes(returns) }
				large, fix := net.patch(60*mb), net.patch(6*mb)
				net.ship(10, net.job("a", priority, large))
				net.runUntil(2 * minutesADay)
				net.ship(11, net.job("b", priority, fix))
				net.mustArrive(11, fix, 3*minutesADay)
				net.runUntil(returns)
				if got := net.count(2, func(Arrived) bool { return true }); got > 40*mb+fix.Size {
					t.Errorf("the trunk carried %d bytes meanwhile", got)
				}
				net.mustArrive(10, large, returns+2*minutesADay)
			})
		}
	}
}

func TestARelayIsFreedOfAShipThatHasMovedOn(t *testing.T) {
	t.Parallel()
	stays := repeated(60, 4, window{a: 1, b: 2, start: 1, end: 11}, window{a: 1, b: 3, start: 1, end: 11}, window{a: 2, b: 11, start: 20, end: 30})
	net := newNetwork(t, ample, append(slices.Clone(stays), window{a: 2, b: 10, start: 200, end: 210}))
	patch := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.runUntil(50)
	pinned := net.nodes[2].hold.Pinned
	net.recharter(func(c *message.Charter) {
		c.Plan = planOf(t, append(stays, window{a: 3, b: 10, start: 90, end: 100})).Encode()
	})
	if net.mustArrive(10, patch, 100); pinned == 0 || net.nodes[2].hold.Pinned != 0 {
		t.Fatalf("custody went from %d to %d bytes", pinned, net.nodes[2].hold.Pinned)
	}
}

func TestNoCustodyIsTakenForARetiredCluster(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 10, start: 60, end: 70}})
	net.recharter(func(c *message.Charter) {
		without(10)(c)
		c.Retired = []contact.Node{10}
	})
	net.runUntil(5)
	piece, relay := message.Piece{Size: message.PieceSize, Data: []byte{1}}, net.nodes[2]
	if _, err := relay.receivePiece(piece.Encode(), transfer.PieceBlock{Class: link.Routine, Bound: []pieces.Bound{{Cluster: 10}}}, func(bool) {}); err != nil {
		t.Fatal(err)
	}
	if net.Run(time.Second); relay.hold.Pinned != 0 {
		t.Fatalf("the relay has custody of %d bytes", relay.hold.Pinned)
	}
}

// The share of each is less than a piece, so no piece can move to show that it is back.
func TestOneOfManyParkedClustersIsServedOnItsReturn(t *testing.T) {
	t.Parallel()
	const returns = 4 * minutesADay
	windows := append(repeated(360, 32, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 11, start: 40, end: 50}),
		repeated(360, 16, window{a: 2, b: 10, start: returns, end: returns + 10})...)
	for away := contact.Node(12); away < 18; away++ {
		windows = append(windows, window{a: 2, b: away, start: 30 * minutesADay, end: 30*minutesADay + 10})
	}
	net := newNetwork(t, 4*mb, allMetered(windows))
	patch := net.patch(2 * mb)
	for _, cluster := range []contact.Node{10, 12, 13, 14, 15, 16, 17} {
		net.ship(cluster, net.job("a", message.Urgent, patch), net.job("b", message.Urgent, net.patch(mb)))
	}
	net.runUntil(2 * minutesADay)
	fix := net.patch(3 * mb)
	net.ship(11, net.job("c", message.Urgent, fix))
	net.mustArrive(11, fix, returns)
	net.mustArrive(10, patch, returns+minutesADay)
}
