package ondisk

import (
	"context"
	"fmt"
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

// Agents that fetch one large release form a tree, in the order in which they
// ask a controller, and pass chunks down it as they arrive. The tree is only
// advice: an agent that gets nothing from its elders goes to the controllers.
const (
	swarmFrom   = 16 << 20
	swarmRoots  = 2
	swarmFanout = 2
	swarmLife   = 10 * time.Minute
	joinTimeout = time.Second
)

// swarms is a controller's memory of who asked for what.
type swarms struct {
	mu  sync.Mutex
	all map[digest.Sum]*swarm
}

type swarm struct {
	members  []int
	lastJoin time.Time
}

// join returns a machine's parent and grandparent, if it has them.
func (s *swarms) join(id digest.Sum, machine int) (elders []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.all, func(_ digest.Sum, w *swarm) bool { return time.Since(w.lastJoin) > swarmLife })
	if s.all == nil {
		s.all = map[digest.Sum]*swarm{}
	}
	if s.all[id] == nil {
		s.all[id] = &swarm{}
	}
	w := s.all[id]
	w.lastJoin = time.Now()
	if !slices.Contains(w.members, machine) {
		w.members = append(w.members, machine)
	}
	for place := slices.Index(w.members, machine); place >= swarmRoots && len(elders) < 2; {
		place = (place - swarmRoots) / swarmFanout
		elders = append(elders, w.members[place])
	}
	return elders
}

// joinSwarm returns the agents to try before the controllers.
func (d *Depot) joinSwarm(ctx context.Context, m *release.Manifest) (peers []lan.Peer) {
	self, id := d.config.Self, m.ID()
	if !self.Machine || m.SizeAt(d.store.Missing(m)) < swarmFrom {
		return nil
	}
	for i := range lan.Replicas {
		tracker := lan.Replica((int(id[0]) + i) % lan.Replicas)
		answer, err := d.call(ctx, joinTimeout, tracker, http.MethodPost, fmt.Sprintf("swarms/%s/%d", id, self.Index), 1024)
		if err != nil {
			continue
		}
		elders, _ := wire.Decode[[]int](answer)
		for _, machine := range elders {
			if machine >= 0 {
				peers = append(peers, lan.Machine(machine))
			}
		}
		break
	}
	return peers
}
