package custody

import (
	"slices"
	"testing"

	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// The world finishes work off the loop in a drawn order.
func TestPiecesHashedOffTheLoopAreTakenInOrder(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	relay, want := net.nodes[relayNode], []int(nil)
	for number := range 100 {
		size := []int{message.PieceSize - number, hashAside + number, 1000 + number}[number%3]
		encoded := wholePatch(number, make([]byte, size))
		if number == 50 {
			encoded = pieceBundle(number, message.Piece{Size: 1, Data: make([]byte, hashAside)}, boundBy(0))
		} else {
			want = append(want, size)
		}
		linkUser{relay}.Receive(ground, encoded)
	}
	net.runUntil(0.1)
	var got []int
	for _, arrived := range net.arrived[relayNode] {
		got = append(got, arrived.Bytes)
	}
	if accepts := relay.peers[ground].channel.Accepts; !slices.Equal(got, want) || !slices.Equal(accepts, span.Whole(100).Without(50)) {
		t.Fatalf("it took pieces of %v bytes, and accepted %v", got, accepts)
	}
}
