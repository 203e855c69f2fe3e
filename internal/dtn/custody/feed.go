package custody

import (
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

// Only a booking can say whether a piece goes on to another relay. A fast trunk would
// stand idle for most of piecesGap, so it is booked again as soon as its queue is empty.
const (
	// trunkRate, in bytes a second, is where a booking costs little beside the pieces that it sends.
	trunkRate = 4_000_000
	// The gap between such bookings grows with what each costs.
	feedGap, feedGapAJob = 20 * time.Millisecond, 10 * time.Millisecond
)

// feed is for a new piece whose cluster is not in contact.
func (n *Node) feed(cluster *fleet.Site) {
	if cluster.Region == nil || n.fleet.Self.Role != message.Relay {
		return
	}
	for _, next := range cluster.Region.Relays {
		if next.Open && next.Reaches[cluster.Node] && n.isTrunk(next) {
			n.peers[next.Node].lane(cluster.Region).fed = true
			n.links.Wake(next.Node)
		}
	}
}

// isTrunk goes by the plan too. The first few pieces measure a low rate, and a link that was then left idle would keep it.
func (n *Node) isTrunk(to *fleet.Site) bool {
	planned, _ := n.fleet.Plan.Next(n.config.Self, to.Node, n.links.Now())
	return max(planned.Rate, to.Contact.Rate) >= trunkRate
}

// missed follows a change in what a neighbour is taken to have been sent.
func missed(n *Node, to *fleet.Site) {
	for _, r := range to.Regions {
		n.peers[to.Node].lane(r).missed = true
		stir(n, r)
	}
	n.changed(to)
}

// lifeIfIdle shortens a queue's life if the link has run out of pieces, and more have landed or been asked for.
// So does a loss on a trunk, however busy that is: a cluster applies nothing beyond the piece that it lacks.
func (n *Node) lifeIfIdle(peer *peer, r *fleet.Region, life time.Duration) time.Duration {
	lane, bearing := peer.lane(r), bearingOn(n.fleet, peer.Site, r)
	busy := len(peer.Parcels) > 0 && peer.Parcels[0].Class != link.Spare
	asked := lane.planned < n.state(r).grown && !bearing.Dormant()
	hasNews := lane.fed || asked || lane.missed
	if repairs := lane.missed && n.isTrunk(peer.Site); !repairs && (busy || !hasNews) {
		return life
	}
	return min(life, max(feedGap, feedGapAJob*time.Duration(bearing.Jobs()), gapForEachPatch*time.Duration(n.hold.Len())))
}
