package outbox

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// unlinked is the Link of a dock that never leads.
type unlinked struct{ Link }

func (unlinked) Handle(message.Kind, func(message.Notice, func())) {}

func TestControllersThatAreReplacedInTurnEachOnceReadyLoseNoCrate(t *testing.T) {
	t.Parallel()
	const count = 60
	w := world.New(1)
	site, depots := w.NewSite("site"), simdepot.NewCatalog(&scenario.Scenario{}).NewSite(0)
	var (
		hosts  [lan.Replicas]*world.Host
		docks  [lan.Replicas]*Dock
		stores [lan.Replicas]*simdepot.Crates
	)
	for place := range hosts {
		hosts[place] = site.Add(lan.Replica(place), func(p *world.Process) {
			store := depots.OpenCrates(p, lan.Replica(place), func(place int) int { return place })
			stores[place], docks[place] = store, NewDock(DockConfig{
				Loop: p, KV: p.KV(), Net: p.Net(), Place: place, Link: unlinked{},
				Store:  Store{Exists: !store.IsEmpty(), Open: func() (depot.Crates, error) { return store, nil }},
				Epoch:  func() uint64 { return 0 },
				Others: func() []int { return nil }, Purged: func(string) uint64 { return 0 }, Changed: func(bool) {}, Heard: func() {},
			})
		})
		hosts[place].Start()
	}
	w.Run(time.Second)
	docks[0].stock.open()
	for n := range count {
		label := message.Crate{Box: message.Box{App: "radar", Name: "sweeps"}, Order: int64(n + 1)}
		stores[0].Pack(label, []crate.File{simdepot.SizedFile(fmt.Sprint("sweep", n), int64(n), 1000)}, func(digest.Sum, error) {})
	}
	w.Run(time.Minute)
	for place, host := range hosts {
		host.Kill()
		host.Disk().Wipe()
		host.Start()
		for waited := 0; len(docks[place].sessions) < 2 || docks[place].Backlog() != ""; waited++ {
			if w.Run(time.Millisecond); waited > 100_000 {
				t.Fatalf("controller %d is never ready: %s", place, docks[place].Backlog())
			}
		}
		if has := len(stores[place].Releases()); has != count {
			t.Fatalf("controller %d is ready with %d crates of %d", place, has, count)
		}
	}
}
