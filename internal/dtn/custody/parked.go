package custody

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// parkAfter is how long custody must have stood still, or be planned to, for its cluster to be parked.
const parkAfter = 24 * time.Hour

// reviewWithin has a relay look for custody that cannot move.
func (n *Node) reviewWithin(wait time.Duration) {
	if n.fleet.Self.Role == message.Relay && (n.hold.Pinned > 0 || len(n.fleet.ListParked()) > 0) {
		n.review.Within(wait)
	}
}

func (n *Node) reviewCustody() {
	n.releaseUnlisted()
	now, short, was := n.links.Now(), n.shortOfRoom(), n.fleet.ListParked()
	// What was parked before a restart is cache, but senders book room for it as for custody.
	full := n.hold.Used > n.fleet.Self.Capacity()/3*2
	crowded := func(cluster *fleet.Site) bool { return short || full && n.othersWait(cluster) }
	for _, node := range n.hold.Owed() {
		cluster := n.fleet.Sites[node]
		if cluster == n.fleet.Self || len(n.hold.OwedTo(node)) == 0 {
			continue
		}
		switch arrives, planned := n.fleet.Arrival(n.fleet.Self.Node, node, now); {
		case cluster == nil && !slices.Contains(n.fleet.Charter.Retired, node):
		case cluster == nil, !planned:
			// No recall would come either, since shipments go only where they can be passed on.
			for _, p := range n.hold.OwedTo(node) {
				n.hold.Release(p, node, span.Whole(p.Count))
			}
		case short && arrives.Sub(now) > parkAfter && n.othersWait(cluster):
			cluster.Parked = true
		default:
			if cluster.StillSince.IsZero() {
				cluster.StillSince = cluster.WaitsSince(now)
			}
			cluster.Parked = cluster.Parked || now.Sub(cluster.StillSince).Abs() > parkAfter && crowded(cluster)
		}
	}
	for _, cluster := range n.fleet.Clusters {
		switch {
		case cluster == n.fleet.Self || len(n.hold.OwedTo(cluster.Node)) > 0:
		case len(cluster.Jobs) == 0 || now.Sub(cluster.InventoryAt).Abs() < parkAfter:
			// With no custody here, no piece can move to show that it is back.
			cluster.Unpark()
		case now.Sub(cluster.WaitsSince(now)) > parkAfter && crowded(cluster):
			// It would take the room that parking the others frees, and hold it for a day.
			cluster.Parked = true
		}
	}
	parked := n.fleet.ListParked()
	for _, node := range parked {
		n.keepShare(n.fleet.Sites[node])
	}
	if !slices.Equal(parked, was) {
		n.postInventory(false)
	}
}

// othersWait reports whether another cluster wants pieces that this relay has not got.
func (n *Node) othersWait(besides *fleet.Site) bool {
	lacks := func(j *fleet.Job) bool {
		return slices.ContainsFunc(j.Patches, func(p *pieces.Patch) bool { return len(p.Unheld(n.fleet.Lacks(j.Cluster, p))) > 0 })
	}
	return slices.ContainsFunc(n.fleet.Clusters, func(cluster *fleet.Site) bool { return cluster != besides && slices.ContainsFunc(cluster.Jobs, lacks) })
}

// keepShare keeps custody of what a parked cluster would be sent first.
func (n *Node) keepShare(cluster *fleet.Site) {
	owed, left := n.hold.OwedTo(cluster.Node), n.fleet.Self.ParkedShare()
	slices.SortStableFunc(owed, func(a, b *pieces.Patch) int {
		return cmp.Or(cmp.Compare(a.Priority(), b.Priority()), cmp.Compare(a.Size, b.Size))
	})
	for _, p := range owed {
		claimed := p.Claims.Of(cluster.Node)
		kept := claimed.First(int(left / p.Space(span.One(0))))
		left -= p.Space(kept)
		n.hold.Release(p, cluster.Node, claimed.Minus(kept))
	}
}
