package custody

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/link"
	"lodestar/internal/message"
)

const (
	// A queue is made again this soon after news, and this often without any.
	replanGap = 3 * time.Second
	planLife  = 2 * time.Minute
)

// queue is the pieces that an open contact will carry next.
type queue struct {
	parcels []parcel
	// booked says for which clusters custody passes. It is nil on a last hop.
	booked    *booking
	fresh     bool
	plannedAt time.Duration
	// planned is the region's count of changes when the queue was made.
	planned uint64
}

// parcel is a run of pieces to send.
type parcel struct {
	patch *patch
	span
	class  link.Class
	yields bool
}

// changed notes news of a site that may alter what to send.
func (n *Node) changed(s *site) {
	if s.region == nil {
		return
	}
	s.region.changes++
	for _, peer := range n.neighbours {
		if peer.open && peer.region == s.region {
			n.links.Wake(peer.Node)
		}
	}
}

func (n *Node) changedEverywhere() {
	for _, peer := range n.neighbours {
		n.changed(peer)
	}
}

func (n *Node) nextPiece(peer *site, worst link.Class) *flight {
	if peer == n.ground || n.self.Role == message.Cluster {
		return nil
	}
	n.refresh(peer)
	for len(peer.parcels) > 0 {
		next := &peer.parcels[0]
		if precedence(next.class, next.yields) > worst {
			return nil
		}
		if wait := peer.refusedUntil - n.loop.Elapsed(); wait > 0 && next.class >= peer.refusedClass {
			peer.wake.Within(wait)
			return nil
		}
		if !n.finishes(peer, next) {
			peer.parcels = peer.parcels[1:]
			continue
		}
		f := &flight{patch: next.patch, index: next.lo, class: next.class, yields: next.yields}
		if next.lo++; next.lo == next.hi {
			if peer.parcels = peer.parcels[1:]; len(peer.parcels) == 0 {
				// The contact may hold more than was booked.
				n.changed(peer)
			}
		}
		if f.patch.held.has(f.index) && !peer.has[f.patch.short].has(f.index) {
			if f.bound = n.boundFor(peer, f); f.class != link.Spare {
				n.charge(peer.region, f)
			}
			return f
		}
	}
	return nil
}

// finishes reports whether a parcel's next piece can be sent before the contact
// ends. If not, the time is better spent on a smaller patch.
func (n *Node) finishes(peer *site, next *parcel) bool {
	c, size := peer.contact, int64(message.PieceLen(next.patch.size, next.lo))
	switch {
	case c.Volume(c.Start) < 4*size:
		// On so thin a link, pieces have to span contacts.
		return true
	case next.class == link.Spare:
		return size <= n.links.Room(peer.Node)
	default:
		return size <= c.Volume(n.Now())
	}
}

func (n *Node) boundFor(peer *site, f *flight) (list []bound) {
	clusters := []*site{peer}
	if peer.Role == message.Relay {
		if f.class == link.Spare {
			return nil
		}
		clusters = peer.booked.clustersFor(peer, f.patch, f.index)
	}
	for _, cluster := range clusters {
		stamp := cluster.shipped
		if n.self == n.ground {
			stamp = n.outbox.stamp
		}
		list = append(list, bound{Cluster: cluster.Node, Stamp: stamp})
	}
	return list
}

// refresh makes a neighbour's queue again if it is out of date.
func (n *Node) refresh(peer *site) {
	life := planLife
	if peer.planned != peer.region.changes {
		life = replanGap
	}
	if wait := peer.plannedAt + life - n.loop.Elapsed(); peer.fresh && wait > 0 {
		if life == replanGap || peer.region.hasJobs() {
			peer.wake.Within(wait)
		}
		return
	}
	n.expedite(peer)
	if n.isLastHop(peer) {
		n.setQueue(peer, n.lastHop(peer), nil)
		return
	}
	n.queueOpenContacts(peer.region)
}

// queueOpenContacts makes their queues from one booking, or they would each send
// the same.
func (n *Node) queueOpenContacts(r *region) {
	soonest := n.book(r, nil)
	var yielding *booking
	if slices.ContainsFunc(soonest.open, func(l *lane) bool { return n.isFull(l.to.site, soonest.parcels[l.to.site]) }) {
		yielding = n.bookYielding(r, soonest.jobs, soonest)
	}
	for _, peer := range n.neighbours {
		switch {
		case !peer.open || peer.region != r || n.isLastHop(peer):
		case yielding == nil:
			n.setQueue(peer, slices.Concat(soonest.parcels[peer], soonest.spare(peer)), soonest)
		case len(yielding.parcels[peer]) > 0:
			n.setQueue(peer, yielding.parcels[peer], yielding)
		default:
			n.setQueue(peer, slices.Concat(yielded(soonest.parcels[peer]), soonest.spare(peer)), soonest)
		}
	}
}

func (n *Node) isLastHop(peer *site) bool { return n.self != n.ground && peer.Role == message.Cluster }

func (n *Node) setQueue(peer *site, parcels []parcel, booked *booking) {
	peer.queue = queue{parcels: parcels, booked: booked, fresh: true, plannedAt: n.loop.Elapsed(), planned: peer.region.changes}
	if len(parcels) > 0 {
		n.links.Wake(peer.Node)
	}
}

func (r *region) hasJobs() bool {
	return slices.ContainsFunc(r.clusters, func(cluster *site) bool { return len(cluster.jobs) > 0 })
}

// expedite takes back from the link the pieces that nobody wants any more, and
// those that wait there behind others although they now deserve better. One that
// is merely slow stays, since interleaved blocks take minutes.
func (n *Node) expedite(peer *site) {
	now, sending := n.Now(), link.Spare
	for _, f := range peer.underWay() {
		if f.patch != nil && f.arrives.IsZero() {
			sending = min(sending, precedence(f.class, f.yields))
		}
	}
	for _, f := range peer.underWay() {
		slow := f.arrives.IsZero() && now.Sub(f.created) > signalDelay
		if f.patch == nil || f.orphan || !slow && f.missed.IsZero() {
			continue
		}
		priority, wanted := f.patch.priority(), len(f.patch.wanted) > 0
		if peer.Role == message.Cluster {
			priority, wanted = f.patch.wanted[peer.Node]
		}
		class := precedence(f.class, f.yields)
		if !wanted || class > classOf(priority) && (!slow || sending < class) {
			n.dropFlight(peer, f)
		}
	}
}

// lastHop lists all that this relay holds and a cluster lacks. Nothing can get
// there sooner than by the contact that is open, so routes matter only if it is full.
func (n *Node) lastHop(cluster *site) []parcel {
	if all := n.heldFor(cluster, nil); !n.isFull(cluster, all) {
		return all
	}
	first := n.bookYielding(cluster.region, n.rank(cluster.region.clusters, nil), nil).parcels[cluster]
	return append(first, yielded(n.heldFor(cluster, first))...)
}

// heldFor lists by rank what a cluster lacks, apart from some queued parcels.
func (n *Node) heldFor(cluster *site, queued []parcel) (parcels []parcel) {
	taken := cluster.spokenFor(queued)
	for _, j := range n.rank([]*site{cluster}, nil) {
		for _, p := range j.patches {
			pieces := n.lacks(cluster, p).and(p.held).minus(taken[p.short])
			taken[p.short] = taken[p.short].or(pieces)
			for _, r := range pieces {
				parcels = append(parcels, parcel{patch: p, span: r, class: classOf(j.priority)})
			}
		}
	}
	return parcels
}

// spokenFor is the pieces under way to a neighbour, and some queued for it.
func (s *site) spokenFor(queued []parcel) map[digest.Short]spans {
	pieces := maps.Clone(s.piecesUnderWay())
	for _, p := range queued {
		pieces[p.patch.short] = pieces[p.patch.short].or(spans{p.span})
	}
	return pieces
}
