package custody

import (
	"slices"
	"sort"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

const (
	// replanGap is how soon after news a queue is made again, and urgentGap after news of urgent work.
	replanGap, urgentGap = 3 * time.Second, time.Second / 2
	// gapForEachPatch leaves a node with very many patches most of its time for moving them.
	gapForEachPatch = 50 * time.Microsecond
	// A silent cluster's pile makes each booking dear, and is in no hurry. So the gap
	// is longer by that much for each pileStep of jobs older than pileAge, unless
	// the news is of urgent work.
	pileStep, pileAge = 25, 24 * time.Hour
	// dormantLife is how long a queue stands, but for urgent work, if it serves only clusters that do not answer.
	dormantLife = 8 * time.Minute
)

// regionState is what this node has planned and sent for one region.
type regionState struct {
	// changes counts the news that could alter what to send.
	changes uint64
	// pressing is that count when urgent work last came.
	pressing uint64
	usage    schedule.Usage
	order    schedule.Order
	// booking is the latest, and bookedAt the count of changes when it was made.
	booking  *schedule.Booking
	bookedAt uint64
}

func (n *Node) state(r *fleet.Region) *regionState {
	if n.regions[r] == nil {
		n.regions[r] = &regionState{usage: schedule.Usage{}}
	}
	return n.regions[r]
}

func (n *Node) input(r *fleet.Region) *schedule.Input {
	state := n.state(r)
	for _, cluster := range r.Clusters {
		n.fleet.ReviewDormant(cluster, n.links.Now(), n.links.Now().Add(-n.loop.Elapsed()))
		n.fleet.ReviewStalled(cluster)
	}
	return &schedule.Input{
		Now: n.links.Now(), Uptime: n.loop.Elapsed(), Fleet: n.fleet, Region: r, Links: ownLinks{n.links, n.peers},
		Usage: state.usage, Order: state.order,
	}
}

// ownLinks is the node's links as the scheduler sees them.
type ownLinks struct {
	link.Links
	peers map[contact.Node]*peer
}

func (l ownLinks) Runs(to contact.Node) []fleet.Run {
	return l.peers[to].channel.Runs()
}

func (l ownLinks) UnderWay(to contact.Node) map[digest.Short]span.Set {
	return l.peers[to].channel.PiecesUnderWay()
}

// changed notes news of a site that may alter what to send.
func (n *Node) changed(s *fleet.Site) {
	if s.Region == nil {
		return
	}
	n.state(s.Region).changes++
	for _, peer := range n.fleet.Neighbours {
		if peer.Open && peer.Region == s.Region {
			n.links.Wake(peer.Node)
		}
	}
}

func (n *Node) changedEverywhere() {
	for _, peer := range n.fleet.Neighbours {
		n.changed(peer)
	}
}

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
		if wait := peer.channel.Paused(next.Class); wait > 0 {
			// A better class may be behind it.
			peer.Parcels = peer.Parcels[1:]
			peer.life = min(peer.life, n.loop.Elapsed()+wait-peer.plannedAt)
			peer.wake.Within(wait)
			continue
		}
		if !n.finishes(peer, next) {
			peer.Parcels = peer.Parcels[1:]
			continue
		}
		f := &transfer.Flight{Sending: fleet.Sending{Patch: next.Patch, Index: next.Lo, Class: next.Class}, Precedence: next.Precedence}
		if next.Lo++; next.Lo == next.Hi {
			if peer.Parcels = peer.Parcels[1:]; len(peer.Parcels) == 0 {
				// The contact may hold more than was booked.
				n.changed(peer.Site)
			}
		}
		if len(f.Patch.Wanted) > 0 && f.Patch.Held.Has(f.Index) && (next.Doubted || !peer.Has[f.Patch.Short].Has(f.Index)) {
			if f.Bound = n.boundFor(peer, f); f.Class != link.Spare {
				n.state(peer.Region).usage.Charge(&f.Sending, n.loop.Elapsed())
			}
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
		clusters = peer.ClustersFor(peer.Site, f.Patch, f.Index)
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

// refresh makes a neighbour's queue again if it is out of date.
func (n *Node) refresh(peer *peer) {
	life, state := peer.life, n.state(peer.Region)
	if peer.planned < state.pressing {
		life = min(life, urgentGap)
	} else if peer.Region.Dormant() {
		life = dormantLife
	} else if peer.planned != state.changes {
		life = min(life, peer.gap)
	}
	if wait := peer.plannedAt + life - n.loop.Elapsed(); peer.fresh && wait > 0 {
		if life <= peer.gap || peer.Region.HasJobs() {
			peer.wake.Within(wait)
		}
		return
	}
	for _, s := range n.fleet.Neighbours {
		if s.Region == peer.Region {
			n.peers[s.Node].channel.DropMistimed()
		}
	}
	peer.channel.Expedite()
	if n.fleet.IsLastHop(peer.Site) {
		q, order := schedule.LastHop(n.input(peer.Region), peer.Site)
		state.order = order
		n.setQueue(peer, q)
		return
	}
	made, booked, order := schedule.Queues(n.input(peer.Region))
	state.order = order
	n.remember(peer.Region, booked)
	for _, s := range n.fleet.Neighbours {
		if q, ok := made[s]; ok {
			n.setQueue(n.peers[s.Node], q)
		}
	}
}

// startAfresh has a neighbour's queue, and the order behind it, made again at once.
func (n *Node) startAfresh(peer *peer) {
	if peer.fresh = false; peer.Region != nil {
		state := n.state(peer.Region)
		state.order = state.order.Expired()
	}
}

func (n *Node) setQueue(peer *peer, q schedule.Queue) {
	peer.gap = replanGap * time.Duration(1+peer.Region.JobsFrom(n.links.Now().Add(-pileAge))/pileStep)
	peer.gap = max(peer.gap, gapForEachPatch*time.Duration(n.hold.Len()))
	peer.life = time.Duration(float64(schedule.PlanLife) * (1 + peer.Luck) / 2)
	if deferred, count, wait := peer.channel.Deferred(); wait > 0 {
		q, peer.life = q.Without(deferred, count), min(peer.life, wait)
	}
	peer.Queue, peer.fresh, peer.plannedAt, peer.planned = q, true, n.loop.Elapsed(), n.state(peer.Region).changes
	if len(q.Parcels) > 0 {
		n.links.Wake(peer.Node)
	}
}

// remember keeps a booking for the forecasts.
func (n *Node) remember(r *fleet.Region, b *schedule.Booking) *schedule.Booking {
	state := n.state(r)
	state.booking, state.bookedAt = b, state.changes
	return b
}
