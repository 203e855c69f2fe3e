package custody

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

const (
	// crowdedShare of a cluster's next window, once wanted, makes fewer bytes there worth more on the trunk.
	crowdedShare = 0.4
	// replaceTime is how much sooner than a relay's pieces a new patch must be able to arrive.
	replaceTime = 8 * time.Minute
)

// Progress is how far a patch has come towards a cluster, as the ground knows.
type Progress struct {
	// Lacking bytes are not known to be on the cluster. Unsent ones are not
	// at one of its relays, or on their way, either.
	Lacking, Unsent int64
	// Replaceable bytes wait at relays for a crowded window, which a smaller patch
	// that is sent now would make too.
	Replaceable int64
	// Doubted are those of Unsent that left in a window which seems to have failed. They may have arrived all the same.
	Doubted int64
}

// Progress looks up one patch, listed in a shipment or not.
func (n *Node) Progress(to contact.Node, named message.Patch) Progress {
	cluster, short := n.fleet.Sites[to], named.ID.Short()
	if cluster == nil {
		return Progress{Lacking: named.Size, Unsent: named.Size}
	}
	all := span.Whole(message.PieceCount(named.Size))
	lacking := all.Minus(cluster.Has[short])
	if len(lacking) == 0 && !cluster.Lists(short) {
		// The cluster applied it, and deleted its pieces.
		lacking = all
	}
	unsent := lacking.Minus(n.peers[to].channel.PiecesUnderWay()[short])
	if p := n.hold.Find(short); p != nil {
		unsent = unsent.Minus(cluster.Presumed(p))
	}
	waiting, doubted := unsent, n.peers[to].channel.Doubted()[short]
	for _, relay := range cluster.Region.Relays {
		doubted = doubted.Or(n.peers[relay.Node].channel.Doubted()[short])
		if held := relay.Has[short].Or(n.peers[relay.Node].channel.PiecesUnderWay()[short]); len(held) > 0 {
			unsent = unsent.Minus(held)
			if len(waiting) > 0 && !deliversNoSooner(n.fleet, relay, cluster, cluster.Asked[short], n.crowdedArrival(n.peers[to])) {
				waiting = waiting.Minus(held)
			}
		}
	}
	bytes := func(some span.Set) int64 { return pieces.Bytes(named.Size, some) }
	return Progress{Lacking: bytes(lacking), Unsent: bytes(unsent), Replaceable: bytes(waiting.Minus(unsent)), Doubted: bytes(unsent.And(doubted))}
}

// deliversNoSooner reports whether a new patch that reaches a cluster at some time, which is zero for never, is as soon as one that a
// relay holds. It is false if the relay may have delivered its own since the cluster last spoke: the cluster may then have deleted their base.
func deliversNoSooner(f *fleet.Fleet, relay, cluster *fleet.Site, asked *fleet.Asked, fresh time.Time) bool {
	if fresh.IsZero() {
		return false
	}
	// The cluster's last word is as a window closes.
	since := fleet.Later(contact.Dawn, cluster.KnownAt.Add(2*time.Minute))
	if asked != nil {
		since = fleet.Later(since, asked.At)
	}
	held, planned := f.Arrival(relay.Node, cluster.Node, since.Truncate(time.Minute))
	return planned && !held.Before(fresh)
}

// crowding remembers crowdedArrival for a minute, or until there is news.
type crowding struct {
	leaves, arrives time.Time
	changes         uint64
}

// crowdedArrival is when a new patch could reach a cluster. It is zero unless that window is
// crowded, and the way there is not metered.
func (n *Node) crowdedArrival(cluster *peer) time.Time {
	leaves, changes := n.links.Now().Truncate(time.Minute).Add(replaceTime), n.state(cluster.Region).changes
	if known := cluster.crowding; known.leaves.Equal(leaves) && known.changes == changes {
		return known.arrives
	}
	cluster.crowding = crowding{leaves: leaves, changes: changes}
	routes := n.fleet.Routes(n.fleet.Self.Node, cluster.Node, leaves)
	path := routes.Path(cluster.Node)
	if len(path) < 2 || slices.ContainsFunc(path[:len(path)-1], func(c contact.Contact) bool { return n.fleet.Plan.Metered(c.From, c.To) }) {
		return time.Time{}
	}
	last := contact.LastWindow(path, func(c contact.Contact) contact.Contact { return c })
	room := int64(crowdedShare * float64(last.Volume(last.Start)))
	for _, j := range cluster.Jobs {
		for _, p := range j.Patches {
			room -= pieces.Bytes(p.Size, n.fleet.Lacks(cluster.Site, p))
			if room < 0 {
				cluster.crowding.arrives, _ = routes.Arrival(cluster.Node)
				return cluster.crowding.arrives
			}
		}
	}
	return time.Time{}
}
