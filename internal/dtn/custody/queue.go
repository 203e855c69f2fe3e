package custody

import (
	"cmp"
	"slices"
	"sort"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

func (n *Node) nextPiece(peer *peer, worst link.Class, offer *link.Offer) *transfer.Flight {
	if worst == link.Control || peer.Site == n.fleet.Ground || n.fleet.Self.Role == message.Cluster {
		return nil
	}
	if wait := peer.quietUntil - n.loop.Elapsed(); wait > 0 {
		peer.wake.Within(wait)
		return nil
	}
	n.refresh(peer)
	for len(peer.Parcels) > 0 && n.bringForward(peer, offer) {
		next := &peer.Parcels[0]
		if next.Precedence > worst {
			return nil
		}
		region := cmp.Or(next.Region, peer.Region)
		lane := peer.lane(region)
		if wait := peer.channel.Paused(next.Class); wait > 0 {
			// A better class may be behind it.
			peer.Parcels = peer.Parcels[1:]
			lane.life = min(lane.life, n.loop.Elapsed()+wait-lane.plannedAt)
			peer.wake.Within(wait)
			continue
		}
		// The relay's next inventory has the queue made again.
		if !n.finishes(peer, next) || !peer.channel.HasRoom(next.Class, next.Patch.Space(span.One(next.Lo)), next.Early) {
			peer.Parcels = peer.Parcels[1:]
			continue
		}
		f := &transfer.Flight{Sending: fleet.Sending{Patch: next.Patch, Index: next.Lo, Class: next.Class}, Precedence: next.Precedence}
		next.Lo++
		if next.Lo == next.Hi {
			peer.Parcels = peer.Parcels[1:]
			if len(peer.Parcels) == 0 {
				// The contact may hold more than was booked.
				n.changed(peer.Site)
			}
		}
		if len(f.Patch.Wanted) > 0 && f.Patch.Held.Has(f.Index) && !lane.sent[f.Patch].Has(f.Index) && (next.Doubted || !peer.Has[f.Patch.Short].Has(f.Index)) {
			f.Bound = n.boundFor(peer, f)
			if f.Class != link.Spare {
				n.state(region).usage.Charge(&f.Sending, n.loop.Elapsed())
			}
			peer.noteSent(f, lane)
			return f
		}
	}
	return nil
}

// passOn puts a new piece at the end of its class in the queue of each open last hop that
// it is bound for. So it need not wait for the next booking, which gives it its true place.
func (n *Node) passOn(a *pieces.Arrival) {
	for _, to := range a.Bound {
		peer := n.peers[to.Cluster]
		if priority, wanted := a.Patch.Wanted[to.Cluster]; wanted && peer != nil && peer.Open && n.fleet.IsLastHop(peer.Site) {
			class := fleet.ClassOf(priority)
			place := sort.Search(len(peer.Parcels), func(k int) bool { return peer.Parcels[k].Precedence > class })
			peer.Parcels = slices.Insert(peer.Parcels, place, schedule.Parcel{Patch: a.Patch, Span: span.Span{Lo: a.Index, Hi: a.Index + 1}, Class: class, Precedence: class})
			n.links.Wake(peer.Node)
		} else if wanted && peer != nil {
			n.feed(peer.Site)
		}
	}
}

// finishes reports whether a parcel's next piece can be sent before the contact
// ends. If not, the time is better spent on a smaller patch.
func (n *Node) finishes(peer *peer, next *schedule.Parcel) bool {
	c, size := peer.Contact, int64(message.PieceLen(next.Patch.Size, next.Lo))
	switch {
	case schedule.Spans(c, size):
		return true
	case next.Class == link.Spare:
		return size <= n.links.Room(peer.Node)
	default:
		return size <= c.Volume(n.links.Now())
	}
}

func (n *Node) boundFor(peer *peer, f *transfer.Flight) (list []pieces.Bound) {
	clusters := []*fleet.Site{peer.Site}
	if peer.Role == message.Relay {
		if f.Class == link.Spare {
			return nil
		}
		clusters = nil
		for _, r := range peer.Regions {
			clusters = append(clusters, peer.lane(r).queue.ClustersFor(peer.Site, f.Patch, f.Index)...)
		}
	}
	for _, cluster := range clusters {
		if _, wanted := f.Patch.Wanted[cluster.Node]; !wanted {
			// The queue is older than the recall, and no shipment would pass this claim's stamp.
			continue
		}
		stamp := cluster.Shipped
		if n.fleet.Self == n.fleet.Ground {
			stamp = n.flood.Stamp()
		}
		list = append(list, pieces.Bound{Cluster: cluster.Node, Stamp: stamp})
	}
	return list
}
