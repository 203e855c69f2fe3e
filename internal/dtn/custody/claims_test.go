package custody

import (
	"math"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

func TestARecallInMidTransferLeavesNoCustodyBehind(t *testing.T) {
	t.Parallel()
	for k := range 12 {
		net := newNetwork(t, ample, chain())
		kept := net.job("b", message.Bulk, net.patch(mb))
		net.ship(10, net.job("a", message.Routine, net.patch(40*mb)), kept)
		net.Run(3*time.Minute + time.Duration(k)*time.Second/2)
		net.nodes[ground].changedEverywhere()
		net.Run(2 * time.Second)
		net.ship(10, kept, net.job("c", message.Bulk, net.patch(mb+1)))
		net.runUntil(30)
		if pinned := net.nodes[relayNode].hold.Pinned; pinned > 2*mb+8*pieces.Overhead+1 {
			t.Fatalf("the relay has custody of %d bytes", pinned)
		}
	}
}

func TestClaimsThatNoShipmentListsDoNotFillARelayForGood(t *testing.T) {
	t.Parallel()
	for _, cluster := range []contact.Node{10, 99} {
		net := newNetwork(t, 20*mb, repeated(120, 16, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 70}))
		relay := net.nodes[relayNode]
		forged := transfer.PieceBlock{Class: link.Urgent, Bound: []pieces.Bound{{Cluster: cluster, Stamp: message.Stamp{Epoch: math.MaxUint64}}}}
		for k := range relay.fleet.Self.Capacity() / (message.PieceSize + pieces.Overhead) {
			piece := message.Piece{Size: message.PieceSize - k, Data: []byte{1}}
			if _, err := relay.receivePiece(piece.Encode(), forged, func(bool) {}); err != nil {
				t.Fatal(err)
			}
			net.Run(time.Millisecond)
		}
		patch := net.patch(5 * mb)
		net.ship(10, net.job("a", message.Routine, patch))
		if net.runUntil(10 * 60); net.has(10, patch) {
			t.Fatal("the claims did not fill the relay")
		}
		net.mustArrive(10, patch, 18*60)
	}
}
