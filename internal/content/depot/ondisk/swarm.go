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
	"sync/atomic"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/wire"
)

// Agents that fetch one large release line up behind the controllers, in the
// order in which they ask, and pass chunks on as they arrive. The line is only
// advice: an agent that gets nothing from those ahead goes to the controllers.
//
// Each controller heads one chain, so every uplink carries one copy. A hop
// delays by about one chunk.
const (
	swarmFrom = 4 << 20
	swarmLife = 10 * time.Minute
	// mostElders is how many of those ahead a machine may try, before it adds
	// to a controller's load.
	mostElders = 8
	// quietBeforeProbe is how long an elder may send nothing before it is asked
	// whether it is alive, and elderTimeout how long even if it is.
	quietBeforeProbe = time.Second
	elderTimeout     = 30 * time.Second
)

// linePatience is how long to wait for a place in line, and for an elder to
// show that it is alive. When a whole site asks at once, answers are slow, and
// the larger the release, the more it costs to go without. Taking a busy member
// for a frozen one adds a copy to a controller's load, and so makes the site busier.
func linePatience(lacking int64) time.Duration {
	const bytesPerSecond = 64 << 20
	return min(probeTimeout+time.Duration(lacking/bytesPerSecond)*time.Second, stallTimeout)
}

// swarms is a controller's memory of who asked for what.
type swarms struct {
	mu  sync.Mutex
	all map[digest.Sum]*swarm
}

type swarm struct {
	// members starts with the controllers.
	members  []lan.Peer
	lastJoin time.Time
}

// join returns a machine's parent, grandparent and so on.
func (s *swarms) join(id digest.Sum, machine int) (elders []lan.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.all, func(_ digest.Sum, w *swarm) bool { return time.Since(w.lastJoin) > swarmLife })
	if s.all == nil {
		s.all = map[digest.Sum]*swarm{}
	}
	w := s.all[id]
	if w == nil {
		w = &swarm{members: []lan.Peer{lan.Replica(0), lan.Replica(1), lan.Replica(2)}}
		s.all[id] = w
	}
	w.lastJoin = time.Now()
	if !slices.Contains(w.members, lan.Machine(machine)) {
		w.members = append(w.members, lan.Machine(machine))
	}
	for place := slices.Index(w.members, lan.Machine(machine)); place >= lan.Replicas && len(elders) < mostElders; {
		place -= lan.Replicas
		elders = append(elders, w.members[place])
	}
	return elders
}

// joinSwarm yields the members to try before any other, passing over frozen ones.
func (d *Depot) joinSwarm(ctx context.Context, m *release.Manifest) iter.Seq[lan.Peer] {
	return func(yield func(lan.Peer) bool) {
		id, lacking := m.ID(), m.SizeAt(d.store.Missing(m))
		if !d.config.Self.Machine || lacking < swarmFrom {
			return
		}
		exhaust := func(elders []lan.Peer) bool {
			for _, elder := range elders {
				if d.alive(ctx, linePatience(lacking), elder, id) && !yield(elder) {
					return false
				}
				d.config.Loop.Log().Info("passing over a member that is ahead in line", "release", id.Short(), "peer", elder)
			}
			return true
		}
		// Nobody in a swarm waits for a machine that has yet to join it, so the two lines make no circle.
		if ahead, ok := d.lines.Load(id); ok && !exhaust(eldersAfterDraft(ahead.([]lan.Peer))) {
			return
		}
		if exhaust(d.askElders(ctx, id, lacking)) {
			d.config.Loop.Log().Info("fetching out of line", "release", id.Short())
		}
	}
}

func (d *Depot) askElders(ctx context.Context, id digest.Sum, lacking int64) []lan.Peer {
	for i := range lan.Replicas {
		tracker := lan.Replica((int(id[0]) + i) % lan.Replicas)
		// No controller reads how much is lacking, but the route of release 1.0 needs it.
		answer, err := d.call(ctx, linePatience(lacking), tracker, http.MethodPost, fmt.Sprintf("swarms/%s/%d/%d", id, d.config.Self.Index, lacking), 1024)
		if err != nil {
			continue
		}
		elders, _ := wire.Decode[[]lan.Peer](answer)
		return elders
	}
	return nil
}

// eldersAfterDraft keeps a draft's followers in their order, as one chain for each controller. None has more than
// those ahead of it there. In the order of asking, one that lacked little would wait, with all behind it, for one that lacked most.
func eldersAfterDraft(ahead []lan.Peer) []lan.Peer {
	if len(ahead) < lan.Replicas {
		return []lan.Peer{lan.Replica(len(ahead))}
	}
	return slices.Concat(ahead[lan.Replicas-1:], ahead[:lan.Replicas-1])
}

// watchElder returns once an elder has stopped both sending and answering, or
// ctx ends. Silence alone proves nothing: when one machine freezes, all behind it
// hear nothing, and the line would fall apart if more than the next one moved.
func (d *Depot) watchElder(ctx context.Context, elder lan.Peer, id digest.Sum, received *atomic.Int64) {
	for before := received.Load(); wait.For(ctx, quietBeforeProbe); before = received.Load() {
		if received.Load() == before && !d.alive(ctx, stallTimeout-quietBeforeProbe, elder, id) && received.Load() == before {
			return
		}
	}
}

// alive reports whether a member answers, with the release or without.
func (d *Depot) alive(ctx context.Context, patience time.Duration, peer lan.Peer, id digest.Sum) bool {
	_, err := d.call(ctx, patience, peer, http.MethodHead, "releases/"+id.String(), 0)
	return err == nil || errors.Is(err, errNotFound)
}
