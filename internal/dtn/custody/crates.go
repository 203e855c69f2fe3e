package custody

import (
	"slices"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

// nextCratePart is for a bearer's offer, or for the planned link if that is nil.
func (n *Node) nextCratePart(peer *peer, class link.Class, offer *link.Offer) (link.Outgoing, bool) {
	priority := fleet.PriorityOf(class)
	if ofCrates := class == link.Routine || class == link.Bulk; !ofCrates || !n.flood.HasCrateParts(peer.Site, priority) || !n.takesCrates(peer, offer, priority) {
		return link.Outgoing{}, false
	}
	for held := n.flood.NextCratePart(peer.Site, priority); held != nil; held = n.flood.NextCratePart(peer.Site, priority) {
		f := peer.channel.Launch(&transfer.Flight{Notice: held, Precedence: class})
		if out, ok := peer.channel.Frame(f); ok {
			return out, true
		}
		peer.channel.Drop(f)
	}
	return link.Outgoing{}, false
}

// takesCrates holds them to the terms of a release of their priority, and to their share of a budget.
// What an admin has granted for one app's release is not theirs to spend.
func (n *Node) takesCrates(peer *peer, offer *link.Offer, priority message.Priority) bool {
	if n.isDearDetour(peer, priority) {
		return false
	}
	now := n.links.TrustedNow()
	w := fleet.Work{Priority: priority, Bytes: 1, Free: slices.ContainsFunc(n.fleet.Neighbours, func(s *fleet.Site) bool {
		return n.flood.TakesCrates(s) && n.fleet.IsFree(n.fleet.Self, s, priority, now)
	})}
	if offer == nil {
		return n.fleet.PlanTakes(n.fleet.Self, peer.Site, w, now)
	}
	taken := func(o link.Offer) bool {
		return fleet.Refuses(o.Bearer, o.Way, w, now) == fleet.Taken && o.Bearer.LeftForCrates(fleet.Count(o.Bearer, o.Way, now)) > 0
	}
	return taken(*offer) && (offer.Helps || !slices.ContainsFunc(offer.Better, taken))
}

// takesFetched keeps fetched files to their share of a budget, and off a dear detour.
func (n *Node) takesFetched(peer *peer, offer *link.Offer) bool {
	if !n.flood.HasParts() {
		return true
	}
	within := offer == nil || offer.Bearer.TakesFetched(fleet.Count(offer.Bearer, offer.Way, n.links.TrustedNow()))
	return within && !n.isDearDetour(peer, message.Bulk)
}

// isDearDetour reports whether a relay would pay to pass on a cluster's parts, while the cluster has a free
// bearer, or link to the ground, of its own. The relay cannot know of that one, and would send them at once.
func (n *Node) isDearDetour(peer *peer, priority message.Priority) bool {
	self := n.fleet.Self
	return self.Role == message.Cluster && slices.ContainsFunc(n.fleet.Neighbours, func(s *fleet.Site) bool {
		own := s == n.fleet.Ground || len(n.fleet.Plan.Bearers(self.Node, s.Node)) > 0
		return s != peer.Site && own && n.fleet.IsFree(self, s, priority, n.links.Now()) && !n.flood.PaysOnward(s)
	}) && n.flood.PaysOnward(peer.Site)
}
