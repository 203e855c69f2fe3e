package custody

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Each window is full of other work, so no idle time repeats anything.
func TestADeadStretchInEveryWindowStopsNothing(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string]func(minute float64) bool{
		"start":              func(minute float64) bool { return minute < 3 },
		"all but the middle": func(minute float64) bool { return minute < 3 || minute > 6 },
		"all but the end":    func(minute float64) bool { return minute < 7 },
		"every other minute": func(minute float64) bool { return int(minute)%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			const windows = 60
			net := newNetwork(t, 1<<40, repeated(120, windows, window{a: 1, b: 10, start: 0, end: 10, delay: mars}))
			net.drop = func(from, _ contact.Node, _ bundle.Bundle) bool {
				return from == ground && dead(math.Mod(net.Now().Minutes(), 120))
			}
			fix := net.patch(3 * mb)
			net.ship(10, net.job("a", message.Urgent, fix), net.job("b", message.Bulk, net.patch(windows*60*mb)))
			net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("intent"))
			if !net.RunUntil(minutes(120*windows/2), func() bool { return net.has(10, fix) && net.got(10) != "" }) {
				t.Fatalf("the patch has arrived: %v; the intents: %q", net.has(10, fix), net.got(10))
			}
		})
	}
}

func TestIdleTimeRepeatsALargePatchOnALongLink(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 2, start: 1, end: 31, delay: mars}, window{a: 2, b: 10, start: 60, end: 90, delay: mars}))
	net.drop = func(_, _ contact.Node, _ bundle.Bundle) bool { return math.Mod(net.Now().Minutes(), 60) < 4 }
	patch := net.patch(40 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 112)
}

func TestAClusterThatIsNotHeardGoesOnReceiving(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 50*mb, repeated(120, 100, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 70}))
	net.drop = func(from, _ contact.Node, _ bundle.Bundle) bool { return from == 10 }
	var jobs []message.Job
	for k := range int64(20) {
		patch := net.patch(8*mb + k)
		jobs = append(jobs, net.job(fmt.Sprint(k), message.Routine, patch))
		net.ship(10, jobs...)
		net.mustArrive(10, patch, net.Now().Minutes()+240)
		net.Run(4 * time.Hour)
	}
}

func TestWhatWasPresumedDeliveredIsSentAgainIfItWasNot(t *testing.T) {
	t.Parallel()
	for _, urgent := range []bool{false, true} {
		const silence = 48 * 60
		net := newNetwork(t, 50*mb, repeated(120, 100, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 70}))
		net.drop = func(from, to contact.Node, _ bundle.Bundle) bool {
			return from+to == 12 && net.Now() < minutes(silence)
		}
		var jobs []message.Job
		for k := range int64(10) {
			jobs = append(jobs, net.job(fmt.Sprint(k), message.Routine, net.patch(8*mb+k)))
			net.ship(10, jobs...)
			net.Run(4 * time.Hour)
		}
		if net.runUntil(silence - 30); urgent {
			jobs = slices.Clone(jobs)
			jobs[0].Priority = message.Urgent
			net.ship(10, jobs...)
			net.mustArrive(10, jobs[0].Patches[0], silence+70)
		}
		for _, j := range jobs {
			net.mustArrive(10, j.Patches[0], silence+600)
		}
	}
}

func TestCustodyOfACachedPieceKeepsToItsShare(t *testing.T) {
	t.Parallel()
	const storage = 20 * mb
	net := newNetwork(t, storage, chain())
	relay := net.nodes[relayNode]
	for _, block := range []transfer.PieceBlock{{Class: link.Spare}, {Class: link.Bulk, Bound: []pieces.Bound{{Cluster: 10}}}} {
		for k := range relay.fleet.Self.Capacity() / (message.PieceSize + pieces.Overhead) {
			piece := message.Piece{Size: message.PieceSize - k, Data: []byte{1}}
			_, _ = relay.receivePiece(piece.Encode(), block, func(bool) {}) // the last are refused
		}
		net.Run(time.Second)
	}
	if pinned, limit := relay.hold.Pinned, relay.fleet.Self.Limit(message.Bulk); pinned > limit || pinned < limit-mb {
		t.Fatalf("bulk has custody of %d bytes, and its share is %d", pinned, limit)
	}
}

func TestALargeIntentWaitsItsTurnOnEveryHop(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 61}))
	fix := net.patch(5 * mb)
	net.nodes[ground].PostWithPriority(message.KindIntent, 10, "b", make([]byte, 3*mb), message.Bulk)
	net.ship(10, net.job("a", message.Urgent, fix))
	net.mustArrive(10, fix, 62)
	if net.runUntil(190); len(net.delivered[10]) == 0 {
		t.Fatal("the large intent never came")
	}
}

// The leader refuses each piece, and the other controllers would keep it.
func TestAFullLeaderDoesNotPauseItsLink(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	net.hosts[10].Disk().SetFull(true)
	patch := net.patch(30 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.runUntil(66)
	heard := map[int]bool{}
	for _, a := range net.arrived[10] {
		heard[a.Index] = true
	}
	if len(heard) != message.PieceCount(patch.Size) {
		t.Fatalf("%d of %d pieces were sent in six minutes", len(heard), message.PieceCount(patch.Size))
	}
}

// Relay 2 delivers nothing, and says that the cluster has it all. Spare copies are
// lost, so that none hides the lie.
func TestARelayThatLiesAboutDeliveryStopsNoOtherRoute(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 12,
		window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 100, end: 110},
		window{a: 1, b: 3, start: 40, end: 70}, window{a: 3, b: 10, start: 60, end: 70}))
	net.drop = func(from, to contact.Node, b bundle.Bundle) bool { return from+to == 12 || isSpare(b) }
	patch := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	node := net.nodes[ground]
	for net.Now() < 20*time.Hour && !net.has(10, patch) {
		net.nodes[2].fleet.Sites[10].Presume(patch.ID.Short(), span.Whole(message.PieceCount(patch.Size)), message.Urgent, node.Now())
		lie := net.nodes[2].fleet.Delivered()
		lie[0].InventoryAt = math.MaxInt64
		node.fleet.Presume(lie, node.Now())
		net.Run(time.Minute)
	}
	net.mustArrive(10, patch, 20*60)
}

func isSpare(b bundle.Bundle) bool {
	raw, ok := b.Block(transfer.PieceBlockType)
	block, err := wire.Decode[transfer.PieceBlock](raw)
	return ok && err == nil && block.Class == link.Spare
}
