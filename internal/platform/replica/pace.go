package replica

import "time"

// Only time tells a slow disk from one that is full or hung. So the group waits for
// a disk according to how long its syncs have taken, and any steady pace is enough.
const (
	// A stall is borne for stallSyncs of the slowest disk's syncs, and a reform for reformSyncs.
	stallSyncs, reformSyncs = 2, 10
	// A sync that takes more than paceGrowth times the last, and more than reformPatience, may have met a full disk.
	paceGrowth = 4
	// pairPatience is the least wait where only two replicas are in reach, since neither can go on alone.
	pairPatience = 2 * time.Minute
)

// pace is what this replica has learnt of its disk. Times are the loop's Elapsed.
type pace struct {
	synced time.Duration
	// expected is the last sync's length, as far as it is believed.
	expected time.Duration
	// slow is that in seconds of wall time, if it stalled and is believed in full.
	slow uint32
}

// noteSync takes a sync that has just ended. Its wait behind another does not count.
func (g *Group) noteSync(began time.Duration) {
	now := g.loop.Elapsed()
	took := now - max(began, g.synced)
	g.synced = now
	if took < g.wall(stallAfter) && now-began >= g.wall(stallAfter) {
		return // it shared the last one's write
	}
	g.expected, g.slow = min(took, max(paceGrowth*g.expected, g.wall(reformPatience))), 0
	if took >= g.wall(stallAfter) && took == g.expected {
		g.slow = uint32(took/g.wall(time.Second)) + 1
	}
}

// slowest is how long a sync takes on the slowest disk in reach, or 0 if none is slow.
func (g *Group) slowest() time.Duration {
	seconds := g.slow
	for _, p := range g.peers {
		if p.heard != nil {
			seconds = max(seconds, p.heard.Slow)
		}
	}
	return time.Duration(seconds) * g.wall(time.Second)
}

func (g *Group) inPair() bool { return g.countPeers(func(p *peer) bool { return p.up }) == 1 }

// patienceFor is how long to wait for work that takes some syncs.
func (g *Group) patienceFor(syncs int) time.Duration {
	least := reformPatience
	if g.inPair() {
		least = pairPatience
	}
	return max(g.wall(least), time.Duration(syncs)*g.slowest())
}
