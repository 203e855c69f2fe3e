package ondisk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/lan"
	"lodestar/internal/release"
	"lodestar/internal/wire"
)

// Agents that fetch one large release line up behind the controllers, in the
// order in which they ask, and pass chunks on as they arrive. The line is only
// advice: an agent that gets nothing from those ahead goes to the controllers.
//
// In a chain each uplink carries one copy, but every hop delays by a few
// chunks. Below chainFrom those delays would cost more than a tree's second copy.
const (
	swarmFrom   = 16 << 20
	chainFrom   = 64 << 20
	swarmLife   = 10 * time.Minute
	joinTimeout = 500 * time.Millisecond
)

// swarms is a controller's memory of who asked for what.
type swarms struct {
	mu  sync.Mutex
	all map[digest.Sum]*swarm
}

type swarm struct {
	// members starts with the controllers.
	members  []lan.Peer
	fanout   int
	lastJoin time.Time
}

// join returns a machine's parent, and its grandparent if it has one.
func (s *swarms) join(id digest.Sum, machine int, lacking int64) (elders []lan.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.all, func(_ digest.Sum, w *swarm) bool { return time.Since(w.lastJoin) > swarmLife })
	if s.all == nil {
		s.all = map[digest.Sum]*swarm{}
	}
	w := s.all[id]
	if w == nil {
		w = &swarm{members: []lan.Peer{lan.Replica(0), lan.Replica(1), lan.Replica(2)}, fanout: 2}
		if s.all[id] = w; lacking >= chainFrom {
			w.fanout = 1
		}
	}
	w.lastJoin = time.Now()
	if !slices.Contains(w.members, lan.Machine(machine)) {
		w.members = append(w.members, lan.Machine(machine))
	}
	for place := slices.Index(w.members, lan.Machine(machine)); place >= lan.Replicas && len(elders) < 2; {
		place = (place - lan.Replicas) / w.fanout
		elders = append(elders, w.members[place])
	}
	return elders
}

// joinSwarm yields the members to try before any other, passing over frozen ones.
func (d *Depot) joinSwarm(ctx context.Context, m *release.Manifest) iter.Seq[lan.Peer] {
	return func(yield func(lan.Peer) bool) {
		for _, elder := range d.askElders(ctx, m) {
			_, err := d.call(ctx, joinTimeout, elder, http.MethodHead, "releases/"+m.ID().String(), 0)
			if (err == nil || errors.Is(err, errNotFound)) && !yield(elder) {
				return
			}
		}
	}
}

func (d *Depot) askElders(ctx context.Context, m *release.Manifest) []lan.Peer {
	self, id, lacking := d.config.Self, m.ID(), m.SizeAt(d.store.Missing(m))
	if !self.Machine || lacking < swarmFrom {
		return nil
	}
	for i := range lan.Replicas {
		tracker := lan.Replica((int(id[0]) + i) % lan.Replicas)
		answer, err := d.call(ctx, joinTimeout, tracker, http.MethodPost, fmt.Sprintf("swarms/%s/%d/%d", id, self.Index, lacking), 1024)
		if err != nil {
			continue
		}
		elders, _ := wire.Decode[[]lan.Peer](answer)
		return elders
	}
	return nil
}
