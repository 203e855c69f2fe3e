package custody

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
)

// CanSendAhead reports whether every link on the ways to a cluster is free, and every relay there reads Shipment.Ahead.
// No such piece would take a paid link, but the longer shipments and inventories might.
func (n *Node) CanSendAhead(to contact.Node) bool {
	f, cluster := n.fleet, n.fleet.Sites[to]
	if cluster == nil || cluster.Region == nil {
		return false
	}
	now := n.links.Now()
	for k, way := 0, []*fleet.Site{cluster}; k < len(way); k++ {
		if f.HasTerms(f.Ground, way[k]) || f.HasTerms(way[k], f.Ground) {
			return false
		}
		for _, relay := range cluster.Region.Relays {
			if _, linked := f.NextContact(relay, way[k], now); !linked {
				continue
			}
			if f.HasTerms(relay, way[k]) || f.HasTerms(way[k], relay) {
				return false
			}
			if !slices.Contains(way, relay) {
				way = append(way, relay)
			}
		}
	}
	return true
}
