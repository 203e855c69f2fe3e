package custody

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/platform/disk/blobs"
	"lodestar/internal/platform/disk/pebblekv"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/loop/realloop"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// closedLinks never opens a contact.
type closedLinks struct{ link.Links }

func (closedLinks) Start(link.User)                            {}
func (closedLinks) SetPlan(*contact.Plan)                      {}
func (closedLinks) SetActive(bool)                             {}
func (closedLinks) TrustedNow() time.Time                      { return time.Now() }
func (closedLinks) Survey(contact.Node) (contact.Survey, bool) { return contact.Survey{}, false }
func (closedLinks) Disputed() bool                             { return false }
func (closedLinks) Now() time.Time                             { return time.Now() }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const relayNode contact.Node = 2

// The benchmarks' relay serves some clusters, whose contacts never come.
const firstCluster, benchClusters = 10, 8

// runLoop runs a loop until stop is called.
func runLoop(l *realloop.Loop) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func newLoop() *realloop.Loop { return realloop.New(realloop.Config{Log: slog.Default()}) }

// await returns once a condition holds on a loop.
func await(l loop.Loop, condition func() bool) {
	for holds := make(chan bool); ; time.Sleep(time.Millisecond) {
		if l.Post(func() { holds <- condition() }); <-holds {
			return
		}
	}
}

func benchFleet() (spec.Fleet, keys.Authority) {
	fleet := spec.Fleet{
		Ground: spec.Site{Name: "ground", Node: ground},
		Relays: []spec.Relay{{Site: spec.Site{Name: "relay", Node: relayNode}, Storage: 1 << 40}},
	}
	for i := range contact.Node(benchClusters) {
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: fmt.Sprint("cluster", i), Node: firstCluster + i}})
	}
	return fleet, keys.SeededAuthority(1)
}

// startSite runs a node on a real loop and disk, until stop is called.
func startSite(site spec.Site, dir string, plan *contact.Plan, links func(loop.Loop) link.Links) (node *Node, stop func()) {
	fleet, authority := benchFleet()
	l := newLoop()
	charter := authority.Charter(fleet, plan.Encode())
	kv := must(pebblekv.Open(l, filepath.Join(dir, "kv"), pebblekv.Options{Small: true, OnDamage: func(err error) { panic(err) }}))
	pieces := must(blobs.Open(filepath.Join(dir, "blobs"), l))
	node = New(Config{
		Self: site.Node, Charter: charter, Trust: keys.NewRing(authority.Private(site), charter),
		Loop: l, KV: kv, Blobs: pieces, Links: links(l),
	})
	stopLoop := runLoop(l)
	return node, func() {
		stopLoop()
		must(0, kv.Close())
		must(0, pieces.Close())
	}
}

func startLoneRelay(dir string) (relay *Node, stop func()) {
	fleet, _ := benchFleet()
	return startSite(fleet.Relays[0].Site, dir, new(contact.Plan), func(loop.Loop) link.Links { return closedLinks{} })
}

func pieceBundle(number int, piece message.Piece, to pieces.Bound) []byte {
	b := bundle.Bundle{
		Destination: bundle.IPN(relayNode, transfer.PieceService), Source: bundle.IPN(ground, transfer.PieceService),
		Created: 1, Sequence: uint64(number), Lifetime: bundle.Forever, Flags: bundle.NoFragment, CRC: bundle.CRC16,
	}
	b.SetCustody(bundle.Custody{Number: uint64(number), Series: 1, Custodian: bundle.IPN(ground, transfer.AdminService)})
	b.SetBlock(transfer.PieceBlockType, wire.Encode(transfer.PieceBlock{Class: link.Routine, Bound: []pieces.Bound{to}}))
	b.Payload = piece.Encode()
	return b.Encode()
}

func boundBy(shipment int) pieces.Bound {
	return pieces.Bound{Cluster: contact.Node(firstCluster + shipment%benchClusters), Stamp: message.Stamp{Epoch: 1, Term: 1, Count: uint64(shipment)}}
}

// wholePatch is a bundle that holds a patch of its own, which is the most work
// for a relay. Each shipment accounts for a hundred.
func wholePatch(number int, data []byte) []byte {
	return pieceBundle(number, onlyPiece(number, data), boundBy(number/100))
}

func onlyPiece(number int, data []byte) message.Piece {
	binary.BigEndian.PutUint64(data, uint64(number))
	return message.Piece{Size: int64(len(data)), Data: data}
}

// awaitCustody returns once so many patches have come, and the last is synced.
func awaitCustody(relay *Node, patches int) {
	await(relay.loop, func() bool { return relay.hold.Len() == patches && relay.hold.Idle() })
}

// feed hands a relay so many bundles.
func feed(relay *Node, count int, bundle func(number int) []byte) {
	const batch, ahead = 128, 16
	room := make(chan struct{}, ahead)
	for first := 0; first < count; first += batch {
		var bundles [][]byte
		for number := first; number < min(first+batch, count); number++ {
			bundles = append(bundles, bundle(number))
		}
		room <- struct{}{}
		relay.loop.Post(func() {
			for _, encoded := range bundles {
				linkUser{relay}.Receive(ground, encoded)
			}
			<-room
		})
	}
}

func feedWholePatches(relay *Node, count, size int) {
	data := make([]byte, size)
	feed(relay, count, func(number int) []byte { return wholePatch(number, data) })
	awaitCustody(relay, count)
}

// feedShipments hands a relay patches of many pieces, and the shipments that list
// them. To fit a disk, each piece has only its first kilobyte.
func feedShipments(relay *Node, patches, pieces int) {
	var tree *message.PieceTree
	data, shipments := make([]byte, 1000), make([]message.Shipment, benchClusters)
	feed(relay, patches*pieces, func(number int) []byte {
		patch, size := number/pieces, int64(pieces)*message.PieceSize
		if number%pieces == 0 {
			binary.BigEndian.PutUint64(data, uint64(patch))
			tree = message.NewPieceTree(size, slices.Repeat([]digest.Sum{message.PieceHash(data)}, pieces))
			jobs := &shipments[patch%benchClusters].Jobs
			*jobs = append(*jobs, message.Job{App: fmt.Sprint("app", patch), Priority: message.Routine, Patches: []message.Patch{{ID: tree.PatchID(), Size: size}}})
		}
		return pieceBundle(number, tree.Piece(number%pieces, data), boundBy(patch))
	})
	postShipments(relay, shipments, patches)
	awaitCustody(relay, patches)
}

// postShipments hands a relay one for each cluster, newer than any of so many patches' bounds.
func postShipments(relay *Node, shipments []message.Shipment, patches int) {
	fleet, authority := benchFleet()
	ring := keys.NewRing(authority.Private(fleet.Ground), authority.Charter(fleet, new(contact.Plan).Encode()))
	for i, shipment := range shipments {
		to := boundBy(patches*benchClusters + i)
		slot := message.Slot{Kind: message.KindShipment, From: ground, To: to.Cluster}
		signed := message.Sign(message.Notice{Slot: slot, Stamp: to.Stamp, Body: wire.Encode(shipment)}, ring)
		relay.loop.Post(func() { must(relay.flood.Receive(signed, relay.fleet.Ground)) })
	}
}

// source is a ground that sends numbered bundles as fast as its link takes them.
type source struct {
	links       link.Links
	data        []byte
	sent, count int
	lost        []uint64
}

func (s *source) Next(peer contact.Node, worst link.Class) (link.Outgoing, bool) {
	switch {
	case worst < link.Routine:
	case len(s.lost) > 0:
		tag := s.lost[0]
		s.lost = s.lost[1:]
		return s.Again(peer, tag)
	case s.sent < s.count:
		s.sent++
		return s.Again(peer, uint64(s.sent))
	}
	return link.Outgoing{}, false
}

func (s *source) Again(_ contact.Node, tag uint64) (link.Outgoing, bool) {
	return link.Outgoing{Tag: tag, Class: link.Routine, Bytes: wholePatch(int(tag-1), s.data)}, true
}

func (s *source) Lost(peer contact.Node, tag uint64) {
	s.lost = append(s.lost, tag)
	s.links.Wake(peer)
}

func (*source) Receive(contact.Node, []byte)          {}
func (*source) Sent(contact.Node, uint64, time.Time)  {}
func (*source) Revised(contact.Node, contact.Contact) {}
func (*source) Opened(contact.Node, contact.Contact)  {}
func (*source) Closed(contact.Node)                   {}

var bundleSizes = []int{1000, message.PieceSize}

func timeBundles(b *testing.B, size int, carry func()) {
	b.SetBytes(int64(size))
	b.ResetTimer()
	carry()
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bundles/s")
}

func BenchmarkRelayAcceptsCustody(b *testing.B) {
	for _, size := range bundleSizes {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			relay, stop := startLoneRelay(b.TempDir())
			defer stop()
			timeBundles(b, size, func() { feedWholePatches(relay, b.N, size) })
		})
	}
}

// A restart lasts until the relay's loop has done all that starting gave it.
// Patches of 50 pieces are about the mean of deep-ops, and those of one the worst.
func BenchmarkRelayRestartsWithAMillionBundles(b *testing.B) {
	const count = 1_000_000
	for _, each := range []int{50, 1} {
		b.Run(fmt.Sprint(count/each, "patches"), func(b *testing.B) {
			dir := b.TempDir()
			relay, stop := startLoneRelay(dir)
			if each == 1 {
				feedWholePatches(relay, count, 1000)
			} else {
				feedShipments(relay, count/each, each)
			}
			stop()
			pinned := relay.hold.Pinned
			for b.Loop() {
				b.StopTimer()
				debug.FreeOSMemory() // a new process has no heap to reuse
				b.StartTimer()
				relay, stop := startLoneRelay(dir)
				awaitCustody(relay, count/each)
				b.StopTimer()
				if stop(); relay.hold.Pinned != pinned || pinned < count*pieces.Overhead {
					b.Fatalf("the relay had custody of %d bytes, and has %d", pinned, relay.hold.Pinned)
				}
				b.StartTimer()
			}
		})
	}
}
