package custody

import (
	"slices"

	"lodestar/internal/message"
)

// Custody of a piece for a cluster ends in three ways only: the next custodian
// accepts it, the cluster has it, or the ground recalls it. The piece then
// stays as cache.

// stillBound reports whether custody of a piece is worth taking.
func (n *Node) stillBound(p *patch, to bound, index int) bool {
	cluster := n.sites[to.Cluster]
	switch {
	case cluster == nil:
		// It may be in a charter that is still on its way.
		return true
	case recalled(p, cluster, to):
		return false
	default:
		return cluster == n.self || !cluster.has[p.short].has(index)
	}
}

func recalled(p *patch, cluster *site, to bound) bool {
	if _, wanted := p.wanted[cluster.Node]; cluster.seenShipment.Compare(cluster.shipped) <= 0 {
		return !wanted && cluster.shipped.Compare(to.Stamp) > 0
	}
	_, listed := cluster.has[p.short]
	return !listed && cluster.seenShipment.Compare(to.Stamp) > 0
}

// handOver ends this node's custody of a piece that a neighbour has accepted.
func (n *Node) handOver(peer *site, f *flight) {
	if len(f.patch.claims) == 0 {
		return
	}
	one := spans{{f.index, f.index + 1}}
	for _, to := range f.bound {
		if cluster := n.sites[to.Cluster]; cluster != nil {
			n.release(f.patch, cluster, one)
		}
	}
	if peer.Role == message.Cluster {
		n.release(f.patch, peer, one)
	}
}

// releaseDelivered ends custody of what a cluster has, or no longer needs.
func (n *Node) releaseDelivered(cluster *site) {
	for _, p := range sortedValues(cluster.owed) {
		k := slices.IndexFunc(p.claims, func(c claim) bool { return c.Cluster == cluster.Node })
		switch {
		case k < 0:
			delete(cluster.owed, p.short)
		case recalled(p, cluster, p.claims[k].bound):
			n.release(p, cluster, whole(p.count))
		default:
			n.release(p, cluster, cluster.has[p.short])
		}
	}
}

func (n *Node) release(p *patch, cluster *site, pieces spans) {
	for k, c := range p.claims {
		if rest := c.pieces; c.Cluster == cluster.Node {
			if rest = rest.minus(pieces); !slices.Equal(rest, c.pieces) {
				p.claims[k].pieces = rest
				n.claimsChanged(p)
				n.postStock(true)
			}
			return
		}
	}
}

// claimsChanged brings the counts, the index and the disk up to date.
func (n *Node) claimsChanged(p *patch) {
	for _, c := range p.claims {
		if cluster := n.sites[c.Cluster]; cluster != nil && len(c.pieces) > 0 {
			cluster.owed[p.short] = p
		} else if cluster != nil {
			delete(cluster.owed, p.short)
		}
	}
	p.claims = slices.DeleteFunc(p.claims, func(c claim) bool { return len(c.pieces) == 0 })
	pinned := p.space(p.claims.all())
	n.hold.pinned += pinned - p.pinned
	p.pinned = pinned
	n.hold.unsaved[p.short] = p
	n.saveSoon()
}
