package custody

import (
	"math"
	"slices"

	"lodestar/internal/message"
)

// bookJob books some pieces of each of a job's patches, and returns those that
// would miss the deadline.
func (b *booking) bookJob(j *job, pieces []spans, result *outcome) (late []spans) {
	if b.deadline < never {
		late = make([]spans, len(pieces))
	}
	for i, p := range j.patches {
		if len(pieces[i]) == 0 {
			continue
		}
		b.listCopies(p)
		for _, l := range b.lots(j.cluster, p, pieces[i]) {
			if rest := b.bookLot(j, p, l, result); len(rest) > 0 {
				late[i] = late[i].or(rest)
			}
		}
	}
	return late
}

// bookLot sends a lot by the soonest route until that is full, then by the next.
func (b *booking) bookLot(j *job, p *patch, l lot, result *outcome) (late spans) {
	cluster := b.stops[j.cluster]
	for _, s := range b.senders {
		s.notBefore = -never
	}
	for len(l.pieces) > 0 {
		size := float64(message.PieceLen(p.size, l.pieces[0].lo)) + pieceFraming
		b.seed(j, l)
		route, ok := b.search(cluster, size)
		if b.deadline < never && (len(route) == 0 || route[len(route)-1].lands > b.deadline) {
			return l.pieces
		}
		if len(route) == 0 {
			arrives := cluster.at
			if !ok {
				arrives = never
			}
			b.endCustody(j.cluster, p, l, arrives)
			if arrives > result.arrives {
				*result = outcome{arrives: arrives, route: l.routeTo(cluster)}
			}
			return nil
		}
		if some := l.pieces.first(b.fit(j, route, size, l.pieces.count())); len(some) > 0 {
			b.take(j, p, lot{some, l.copies}, route, result)
			l.pieces = l.pieces.minus(some)
		}
	}
	return nil
}

// pieceFraming is what a bundle and a proof add to a piece.
const pieceFraming = 400

// seed starts a search from the sites that have a lot.
func (b *booking) seed(j *job, l lot) {
	for _, s := range b.senders {
		s.at, s.hops, s.via, s.holder, s.done = never, 0, leg{}, false, false
	}
	cluster := b.stops[j.cluster]
	cluster.at, cluster.holder = never, false
	for _, c := range l.copies {
		c.stop.holder, c.stop.at = true, min(c.stop.at, c.at)
	}
}

// fit is how many pieces a route has room for. If a relay has none, the next
// search will not land there until it has.
func (b *booking) fit(j *job, route []leg, size float64, pieces int) int {
	count := max(1, int(min(volume(route, size, b.deadline)/size, math.MaxInt32)))
	for k := 0; k+1 < len(route) && b.limited; k++ {
		relay, piece := route[k].lane.to, int64(size)+pieceOverhead
		// Filling every sliver of storage would cost far more time than it gains.
		least := max(piece, min(piece*int64(pieces), relay.Storage/50))
		room, retry := b.room(relay, j.priority, route[k].lands, route[k+1].leaves, least)
		if room < least {
			if relay.notBefore = retry; retry <= route[k].lands {
				relay.notBefore = never
			}
			return 0
		}
		count = min(count, int(room/piece))
	}
	return count
}

// take books a route for a lot.
func (b *booking) take(j *job, p *patch, l lot, route []leg, result *outcome) {
	set := l.pieces
	bytes := bytesOf(p.size, set)
	framed := float64(bytes) + pieceFraming*float64(set.count())
	if b.rehearsal != nil {
		b.rehearsal.take(route, framed, result)
		return
	}
	b.postpone(j, route, framed)
	first := b.firstHop(l, route[0])
	if route[0].slot == route[0].lane.open {
		for _, r := range set.and(p.held) {
			b.parcels[first] = append(b.parcels[first], parcel{patch: p, span: r, class: classOf(j.priority)})
		}
	}
	if first != nil {
		a := b.account(p)
		a.bound = append(a.bound, boundPieces{first, j.cluster, set})
	}
	// Only the ground is asked for routes and loads.
	hops := l.routeTo(route[0].lane.from)
	arrives := -never
	for k, hop := range route {
		// A hop that is faster than the one before it still ends after it.
		left := max(hop.take(framed), arrives)
		if k == 0 {
			b.endCustody(j.cluster, p, l, left)
		}
		b.occupy(hop.lane.from, p, set, hop.lane.from.at, left)
		arrives = left + hop.slot.delay
		if b.node.self == b.node.ground {
			hop.slot.load(j, bytes)
			hops = append(slices.Grow(hops, len(route)-k), Hop{From: hop.lane.from.Node, To: hop.lane.to.Node, Leaves: b.time(hop.leaves), Arrives: b.time(arrives)})
		}
		b.addCopy(p, copyAt{stop: hop.lane.to, pieces: set, at: arrives, first: first, booked: true, route: hops})
	}
	if arrives > result.arrives {
		result.arrives, result.route = arrives, hops
	}
}

// firstHop is the neighbour to which this node gives a piece that goes on by a
// route. It is nil if the piece has left this node already.
func (b *booking) firstHop(l lot, start leg) *site {
	if start.lane.from == b.senders[0] {
		return start.lane.to.site
	}
	for _, c := range l.copies {
		if c.stop == start.lane.from && c.first != nil {
			return c.first
		}
	}
	return nil
}

func (s *slot) load(j *job, bytes int64) {
	if k := len(s.cargo) - 1; k >= 0 && s.cargo[k].Cluster == j.cluster.Node && s.cargo[k].App == j.app {
		s.cargo[k].Bytes += bytes
		return
	}
	s.cargo = append(s.cargo, Cargo{Cluster: j.cluster.Node, App: j.app, Priority: j.priority, Bytes: bytes})
}
