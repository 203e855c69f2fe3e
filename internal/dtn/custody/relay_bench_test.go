package custody

import (
	"context"
	"encoding/binary"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/disk/blobs"
	"lodestar/internal/disk/pebblekv"
	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/keys"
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

// startRelay runs a relay on a real loop and disk, until stop is called.
func startRelay(dir string) (relay *Node, stop func()) {
	fleet := spec.Fleet{
		Ground:   spec.Site{Name: "ground", Node: ground},
		Relays:   []spec.Relay{{Site: spec.Site{Name: "relay", Node: 2}, Storage: 1 << 40}},
		Clusters: []spec.Cluster{{Site: spec.Site{Name: "cluster", Node: 10}}},
	}
	authority := keys.SeededAuthority(1)
	charter := authority.Charter(fleet, new(contact.Plan).Encode())
	l := realloop.New(realloop.Config{Now: time.Now, Speed: 1, Log: slog.New(slog.DiscardHandler)})
	kv := must(pebblekv.Open(l, filepath.Join(dir, "kv"), pebblekv.Options{Small: true, OnDamage: func(err error) { panic(err) }}))
	pieces := must(blobs.Open(filepath.Join(dir, "blobs"), l))
	relay = New(Config{Self: 2, Charter: charter, Trust: keys.NewRing(authority.Private(fleet.Relays[0].Site), charter), Loop: l, KV: kv, Blobs: pieces, Links: closedLinks{}})
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		l.Run(ctx)
		close(stopped)
	}()
	return relay, func() {
		cancel()
		<-stopped
		must(0, kv.Close())
		must(0, pieces.Close())
	}
}

// feed has a relay take custody of so many bundles, each a whole patch, and
// returns once it has accepted the last.
func feed(relay *Node, count, size int) {
	const batch, ahead = 128, 16
	room := make(chan struct{}, ahead)
	block := wire.Encode(pieceBlock{Class: link.Routine, Bound: []bound{{Cluster: 10}}})
	data := make([]byte, size)
	accepted := func() int { return relay.ground.accepts.count() }
	for first := 0; first < count; first += batch {
		var bundles [][]byte
		for number := first; number < min(first+batch, count); number++ {
			binary.BigEndian.PutUint64(data, uint64(number))
			b := bundle.Bundle{Destination: bundle.IPN(relay.self.Node, pieceService), Source: bundle.IPN(ground, pieceService), Created: 1, Lifetime: bundle.Forever, Flags: bundle.NoFragment}
			b.SetCustody(bundle.Custody{Number: uint64(number), Series: 1, Custodian: bundle.IPN(ground, adminService)})
			b.SetBlock(pieceBlockType, block)
			b.Payload = message.NewPieceTree(int64(size), make([]digest.Sum, 1)).Piece(0, data).Encode()
			bundles = append(bundles, b.Encode())
		}
		room <- struct{}{}
		relay.loop.Post(func() {
			for _, encoded := range bundles {
				linkUser{relay}.Receive(ground, encoded)
			}
			var await func()
			await = func() {
				if accepted() < first+len(bundles) {
					relay.loop.After(time.Millisecond, await)
				} else {
					<-room
				}
			}
			await()
		})
	}
	for range ahead {
		room <- struct{}{}
	}
}

func BenchmarkRelayAcceptsCustody(b *testing.B) {
	for name, size := range map[string]int{"1kB": 1000, "piece": message.PieceSize} {
		b.Run(name, func(b *testing.B) {
			relay, stop := startRelay(b.TempDir())
			b.SetBytes(int64(size))
			b.ResetTimer()
			feed(relay, b.N, size)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bundles/s")
			b.StopTimer()
			stop()
		})
	}
}

func BenchmarkRelayRestartsWithAMillionBundles(b *testing.B) {
	const count = 1_000_000
	dir := b.TempDir()
	relay, stop := startRelay(dir)
	feed(relay, count, 1000)
	stop()
	for b.Loop() {
		relay, stop = startRelay(dir)
		b.StopTimer()
		stop()
		if held := len(relay.sites[10].owed); held != count {
			b.Fatalf("the relay has custody of %d bundles", held)
		}
		b.StartTimer()
	}
}
