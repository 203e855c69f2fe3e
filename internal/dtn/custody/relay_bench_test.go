package custody

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/disk/blobs"
	"lodestar/internal/disk/pebblekv"
	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/keys"
	"lodestar/internal/loop"
	"lodestar/internal/loop/realloop"
	"lodestar/internal/message"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// closedLinks never opens a contact.
type closedLinks struct{ link.Links }

func (closedLinks) Start(link.User)       {}
func (closedLinks) SetPlan(*contact.Plan) {}
func (closedLinks) SetActive(bool)        {}
func (closedLinks) Now() time.Time        { return time.Now() }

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

// startRelay runs a relay on a real loop and disk, until stop is called.
func startRelay(dir string, plan *contact.Plan, links func(loop.Loop) link.Links) (relay *Node, stop func()) {
	fleet, authority := benchFleet()
	l := newLoop()
	charter := authority.Charter(fleet, plan.Encode())
	kv := must(pebblekv.Open(l, filepath.Join(dir, "kv"), pebblekv.Options{Small: true, OnDamage: func(err error) { panic(err) }}))
	pieces := must(blobs.Open(filepath.Join(dir, "blobs"), l))
	relay = New(Config{
		Self: relayNode, Charter: charter, Trust: keys.NewRing(authority.Private(fleet.Relays[0].Site), charter),
		Loop: l, KV: kv, Blobs: pieces, Links: links(l),
	})
	stopLoop := runLoop(l)
	return relay, func() {
		stopLoop()
		must(0, kv.Close())
		must(0, pieces.Close())
	}
}

func startLoneRelay(dir string) (relay *Node, stop func()) {
	return startRelay(dir, new(contact.Plan), func(loop.Loop) link.Links { return closedLinks{} })
}

func pieceBundle(number int, piece message.Piece, to bound) []byte {
	b := bundle.Bundle{
		Destination: bundle.IPN(relayNode, pieceService), Source: bundle.IPN(ground, pieceService),
		Created: 1, Sequence: uint64(number), Lifetime: bundle.Forever, Flags: bundle.NoFragment, CRC: bundle.CRC16,
	}
	b.SetCustody(bundle.Custody{Number: uint64(number), Series: 1, Custodian: bundle.IPN(ground, adminService)})
	b.SetBlock(pieceBlockType, wire.Encode(pieceBlock{Class: link.Routine, Bound: []bound{to}}))
	b.Payload = piece.Encode()
	return b.Encode()
}

func boundBy(shipment int) bound {
	return bound{Cluster: contact.Node(firstCluster + shipment%benchClusters), Stamp: message.Stamp{Epoch: 1, Term: 1, Count: uint64(shipment)}}
}

// wholePatch is a bundle that holds a patch of its own, which is the most work
// for a relay. Each shipment accounts for a hundred.
func wholePatch(number int, data []byte) []byte {
	binary.BigEndian.PutUint64(data, uint64(number))
	return pieceBundle(number, message.Piece{Size: int64(len(data)), Data: data}, boundBy(number/100))
}

// awaitCustody returns once so many patches have come, and the last is synced.
func awaitCustody(relay *Node, patches int) {
	await(relay.loop, func() bool { return len(relay.hold.patches) == patches && !relay.hold.syncing })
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
	fleet, authority := benchFleet()
	ring := keys.NewRing(authority.Private(fleet.Ground), authority.Charter(fleet, new(contact.Plan).Encode()))
	for i, shipment := range shipments {
		to := boundBy(patches*benchClusters + i)
		slot := message.Slot{Kind: message.KindShipment, From: ground, To: to.Cluster}
		sealed := message.Seal(message.Notice{Slot: slot, Stamp: to.Stamp, Body: wire.Encode(shipment)}, ring)
		relay.loop.Post(func() { must(relay.receiveNotice(sealed, relay.ground)) })
	}
	awaitCustody(relay, patches)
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

func (*source) Receive(contact.Node, []byte)         {}
func (*source) Sent(contact.Node, uint64, time.Time) {}
func (*source) Opened(contact.Node, contact.Contact) {}
func (*source) Closed(contact.Node)                  {}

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

// The link is planned at 16 gigabits, so that the relay sets the pace.
func BenchmarkRelayAcceptsCustodyOverUDP(b *testing.B) {
	const rate = 2e9
	plan := must(contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{
		contact.Always(ground, relayNode, rate, 0), contact.Always(relayNode, ground, rate, 0),
	}}))
	for _, size := range bundleSizes {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			conns := map[contact.Node]udp.Conn{ground: must(udp.Listen("127.0.0.1:0")), relayNode: must(udp.Listen("127.0.0.1:0"))}
			open := func(l loop.Loop, self contact.Node) link.Links {
				links := udp.Open(l, link.Config{Self: self, Ground: ground, Plan: plan}, udp.Config{
					Conn: conns[self], Keys: func(contact.Node) ([32]byte, bool) { return [32]byte{1}, true },
					Addresses: func(peer contact.Node) []netip.AddrPort {
						return []netip.AddrPort{conns[peer].LocalAddr().(*net.UDPAddr).AddrPort()}
					},
				})
				b.Cleanup(func() { must(0, links.Close()) })
				return links
			}
			relay, stop := startRelay(b.TempDir(), plan, func(l loop.Loop) link.Links { return open(l, relayNode) })
			defer stop()
			l := newLoop()
			s := &source{links: open(l, ground), data: make([]byte, size), count: b.N}
			s.links.Start(s)
			s.links.SetActive(true)
			timeBundles(b, size, func() {
				defer runLoop(l)()
				awaitCustody(relay, b.N)
			})
			b.ReportMetric(float64(s.links.Stats(relayNode).Total())/float64(b.N*size), "sent/byte")
		})
	}
}

// A restart lasts until the relay's loop has done all that starting gave it.
// Patches of 50 pieces are about the mean of deep-ops, and those of one the worst.
func BenchmarkRelayRestartsWithAMillionBundles(b *testing.B) {
	const count = 1_000_000
	for _, pieces := range []int{50, 1} {
		b.Run(fmt.Sprint(count/pieces, "patches"), func(b *testing.B) {
			dir := b.TempDir()
			relay, stop := startLoneRelay(dir)
			if pieces == 1 {
				feedWholePatches(relay, count, 1000)
			} else {
				feedShipments(relay, count/pieces, pieces)
			}
			stop()
			pinned := relay.hold.pinned
			for b.Loop() {
				b.StopTimer()
				debug.FreeOSMemory() // a new process has no heap to reuse
				b.StartTimer()
				relay, stop := startLoneRelay(dir)
				awaitCustody(relay, count/pieces)
				b.StopTimer()
				if stop(); relay.hold.pinned != pinned || pinned < count*pieceOverhead {
					b.Fatalf("the relay had custody of %d bytes, and has %d", pinned, relay.hold.pinned)
				}
				b.StartTimer()
			}
		})
	}
}
