package custody

import (
	"slices"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/share"
	"lodestar/internal/protocol/message"
)

// takeWhole is for a signed charter, which travels for the sake of sites that run release 2.0.
// A site that has been raised keeps its share of it, and so needs no slice.
func (n *Node) takeWhole(whole message.Charter) {
	own := n.given.Charter
	if n.fleet.Self == n.fleet.Ground {
		own = n.governor.wanted
	}
	if whole.Version <= own.Version && whole.PlanAsOf() <= own.PlanAsOf() {
		return
	}
	self, _ := whole.Member(n.config.Self)
	switch {
	case n.fleet.Self == n.fleet.Ground:
		n.Govern(whole)
	case self.TakesSlices() || n.fleet.Self.TakesSlices():
		cut, _ := share.Cut(whole, n.decode(whole).plan, n.config.Self)
		n.takeShare(cut)
	default:
		n.recharter(n.decode(newerWhole(own, whole)))
	}
}

// newerWhole is the later of two whole charters. If its plan is inherited, it gets the other's if that is newer.
func newerWhole(own, other message.Charter) message.Charter {
	if other.Version > own.Version {
		own, other = other, own
	}
	return own.WithNewerPlan(other)
}

// serveUnsliced has the whole charter sent towards the sites that need it.
func (n *Node) serveUnsliced() {
	if n.fleet.Self == n.fleet.Ground && (!n.fleet.Self.TakesSlices() || slices.ContainsFunc(n.fleet.Clusters, (*fleet.Site).Unsliced)) {
		n.flood.PostWhole(n.governor.adopted)
	}
	n.flood.OfferWhole()
}
