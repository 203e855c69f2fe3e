package agent

import (
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

type crampedRuntime struct {
	benchRuntime
	room *error
}

func (r crampedRuntime) CheckRoom(done func(error)) { done(*r.room) }

func TestAnInstanceIsNotStoppedForOneThatCouldNotStart(t *testing.T) {
	b, room := newBench(t), error(syscall.ENOSPC)
	b.agent.config.Runtimes[spec.Process] = crampedRuntime{benchRuntime{bench: b}, &room}
	if b.run(1); !slices.Contains(b.steps, "start") {
		t.Fatal("with nothing to lose, no start was tried")
	}
	if b.run(2); slices.Contains(b.steps, "exit") {
		t.Fatal("the instance was stopped")
	}
	room = nil
	if b.Run(5 * time.Minute); !slices.Contains(b.steps, "exit") {
		t.Fatal("with room again, the instance stays")
	}
}

// crampedDepot has room for so many releases.
type crampedDepot struct {
	*bench
	room   int
	held   map[digest.Sum]bool
	urgent digest.Short
}

func (d *crampedDepot) Has(id digest.Sum) bool        { return d.held[id] }
func (d *crampedDepot) Hurry(digest.Short)            {}
func (d *crampedDepot) IsUrgent(id digest.Short) bool { return id == d.urgent }

func (d *crampedDepot) Retain(ids []digest.Sum) {
	maps.DeleteFunc(d.held, func(id digest.Sum, _ bool) bool { return !slices.Contains(ids, id) })
}

func (d *crampedDepot) Fetch(id digest.Sum, done func(error)) {
	d.agent.loop.After(time.Second, func() {
		if len(d.held) >= d.room {
			done(syscall.ENOSPC)
			return
		}
		d.held[id] = true
		done(nil)
	})
}

func TestOnlyUrgentWorkTakesTheRoomOfOtherApps(t *testing.T) {
	good, previous, bulk, next := digest.Of(nil), digest.Sum{1}, digest.Sum{2}, digest.Sum{3}
	for name, c := range map[string]struct{ goesBack, hurried bool }{"routine": {}, "a rollback": {goesBack: true}, "an urgent deploy": {hurried: true}} {
		b := newBench(t)
		store := &crampedDepot{bench: b, room: 3, held: map[digest.Sum]bool{good: true, previous: true}}
		if c.hurried {
			store.urgent = next.Short()
		}
		b.agent.config.Depot = store
		web, atlas, radar := b.agent.slot("web"), b.agent.slot("atlas"), b.agent.slot("radar")
		web.Previous = previous
		b.run(1)
		atlas.obey(order.Order{Fetch: &order.Fetch{Release: bulk, Runtime: spec.Process}})
		b.Run(5 * time.Second)
		radar.obey(order.Order{Fetch: &order.Fetch{Release: next, Runtime: spec.Process}, GoesBack: c.goesBack})
		b.Run(5 * time.Second)
		urgent, waiting := c.goesBack || c.hurried, radar
		if urgent {
			waiting = atlas
		}
		if radar.status().Fetched != urgent || store.held[previous] == urgent || store.held[bulk] == urgent || waiting.status().FetchStuck == "" {
			t.Errorf("%s: the depot has %v, and %s says %q", name, store.held, waiting.app, waiting.status().FetchStuck)
		}
		if b.Run(2 * lastRetry); !atlas.status().Fetched {
			t.Errorf("%s: the bulk release has not come back", name)
		}
	}
}

func TestAReleaseThatIsCalledOffDuringItsFetchIsNotKept(t *testing.T) {
	b := newBench(t)
	store := &crampedDepot{bench: b, room: 2, held: map[digest.Sum]bool{}}
	b.agent.config.Depot = store
	b.agent.slot("atlas").obey(order.Order{Fetch: &order.Fetch{Release: digest.Sum{1}, Runtime: spec.Process}})
	b.Run(time.Second / 2)
	b.agent.slot("atlas").obey(order.Order{Stop: true})
	if b.Run(time.Minute); len(store.held) > 0 {
		t.Errorf("the depot has %v", store.held)
	}
}
