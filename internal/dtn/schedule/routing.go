package schedule

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// bookJob books some pieces of each of a job's patches, and returns those that
// would miss the deadline.
func (b *Booking) bookJob(j *ranked, pieces []span.Set, result *outcome) (late []span.Set) {
	if b.deadline < never {
		late = make([]span.Set, len(pieces))
	}
	b.applyTerms(j)
	b.awaitCarriers(j)
	for i, p := range j.Patches {
		if len(pieces[i]) == 0 {
			continue
		}
		b.listCopies(p)
		for _, l := range b.lots(j.Cluster, p, pieces[i]) {
			if rest := b.bookLot(j, p, l, result); len(rest) > 0 {
				late[i] = late[i].Or(rest)
			}
		}
	}
	return late
}

// bookLot sends a lot by the soonest route until that is full, then by the next.
func (b *Booking) bookLot(j *ranked, p *pieces.Patch, l lot, result *outcome) (late span.Set) {
	cluster, asked := b.vertices[j.Cluster], j.Cluster.Asked[p.Short]
	for _, s := range b.senders {
		s.notBefore = -never
	}
	for len(l.pieces) > 0 {
		size := float64(message.PieceLen(p.Size, l.pieces[0].Lo)) + pieceFraming
		route, ok := b.route(j, l, asked, size)
		if b.deadline < never && (len(route) == 0 || route[len(route)-1].lands > b.deadline) {
			return l.pieces
		}
		if len(route) == 0 {
			arrives := cluster.at
			if !ok {
				arrives = never
			}
			b.endCustody(j.Cluster, p, l, arrives)
			if arrives > result.arrives {
				*result = outcome{arrives: arrives, route: l.routeTo(cluster)}
			}
			return nil
		}
		if some := l.pieces.First(b.fit(j, route, size, l.pieces.Count())); len(some) > 0 {
			b.take(j, p, lot{some, l.copies}, route, result)
			l.pieces = l.pieces.Minus(some)
		}
	}
	return nil
}

// pieceFraming is what a bundle and a proof add to a piece.
const pieceFraming = 400

// route finds a lot's soonest way. A relay is sent a piece once, for all the clusters beyond it. But if
// one of those has left it for a later contact, and another would be late by that, it goes sooner.
func (b *Booking) route(j *ranked, l lot, asked *fleet.Asked, size float64) ([]leg, bool) {
	search := func(overtaking bool) (route []leg, ok bool, lands float64) {
		b.seed(j, l, asked, overtaking)
		if route, ok = b.search(b.vertices[j.Cluster], size); len(route) == 0 {
			return nil, ok, never
		}
		return route, ok, route[len(route)-1].lands
	}
	overtaking := false
	if slices.ContainsFunc(l.copies, func(c *copyAt) bool { return c.yielded }) {
		_, _, waiting := search(false)
		_, _, sooner := search(true)
		overtaking = waiting < never && sooner < waiting-hopCost
	}
	route, ok, _ := search(overtaking)
	return route, ok
}

// seed starts a search from the sites that have a lot. If overtaking, those that get it late may be sent it sooner.
func (b *Booking) seed(j *ranked, l lot, asked *fleet.Asked, overtaking bool) {
	for _, s := range b.senders {
		s.at, s.toll, s.via, s.holder, s.done = never, 0, leg{}, false, false
	}
	cluster := b.vertices[j.Cluster]
	cluster.at, cluster.toll, cluster.holder = never, 0, false
	for _, c := range l.copies {
		c.vertex.holder = c.vertex.holder || !overtaking || !c.yielded
		if c.at+c.toll < c.vertex.at+c.vertex.toll {
			c.vertex.at, c.vertex.toll = c.at, c.toll
		}
	}
	for _, s := range b.senders[1:] {
		if s.holder && asked != nil && s.Role == message.Relay && s != cluster {
			s.at = max(s.at, b.at(asked.HeardBy(s.Site)))
		}
	}
}

// fit is how many pieces a route has room for. If a relay has none, the next
// search will not land there until it has.
func (b *Booking) fit(j *ranked, route []leg, size float64, wanted int) int {
	count := max(1, int(min(volume(route, size, b.deadline)/size, math.MaxInt32)))
	for k := 0; k+1 < len(route); k++ {
		relay, piece := route[k].edge.to, int64(size)+pieces.Overhead
		count = min(count, b.allowance(relay, j.Cluster).admits(route[k], route[k+1], piece))
		if count == 0 {
			return 0
		}
		if !b.limited {
			continue
		}
		// Filling every sliver of storage would cost far more time than it gains.
		least := max(piece, min(piece*int64(wanted), relay.Storage/50))
		room, retry := b.room(relay, j.Priority, route[k].lands, route[k+1].leaves, least)
		if room < least {
			relay.notBefore = retry
			if retry <= route[k].lands {
				relay.notBefore = never
			}
			return 0
		}
		count = min(count, int(room/piece))
	}
	return count
}

// take books a route for a lot.
func (b *Booking) take(j *ranked, p *pieces.Patch, l lot, route []leg, result *outcome) {
	set := l.pieces
	bytes := pieces.Bytes(p.Size, set)
	framed := float64(bytes) + pieceFraming*float64(set.Count())
	if b.rehearsal != nil {
		b.rehearsal.take(route, framed, result)
		return
	}
	b.postpone(j, route, framed)
	first := b.firstHop(l, route[0])
	if route[0].window == route[0].edge.open || route[0].edge.awaitsTurn() {
		sent := set.And(p.Held)
		if b.yields { // Only then can a piece be booked twice.
			sent = b.account(p).queue(first, sent)
		}
		early := len(route) > 1 && route[0].edge.to.notBefore > route[0].window.delay
		for _, r := range sent {
			b.parcels[first] = append(b.parcels[first], Parcel{Patch: p, Span: r, Class: fleet.ClassOf(j.Priority), Early: early, worth: 1 / (j.score + pieceFraming)})
		}
	}
	if first != nil {
		a := b.account(p)
		a.bound = append(a.bound, boundPieces{first, j.Cluster, set})
	}
	// Only the ground is asked for routes and loads.
	hops := l.routeTo(route[0].edge.from)
	arrives, risk := -never, 0.0
	for k, hop := range route {
		// A hop that is faster than the one before it still ends after it.
		left := max(hop.take(framed), arrives)
		if k == 0 {
			b.endCustody(j.Cluster, p, l, left)
		}
		// What a relay holds for a parked cluster is either custody, which is booked already, or gives way.
		if from := hop.edge.from; k == 0 && !from.Parks(j.Cluster) || k > 0 && b.allowance(from, j.Cluster).spend(route[k-1].lands, p.Space(set)) {
			b.occupy(from, p, set, from.at, left)
		}
		arrives, risk = left+hop.window.delay, max(risk, b.risk(hop.window, left))
		if b.fleet.Self == b.fleet.Ground && !b.trial {
			hop.window.load(j, j.plainRank(b.Made), bytes, gap{hop.leaves, left}, b.time(left))
			hops = append(slices.Grow(hops, len(route)-k), Hop{From: hop.edge.from.Node, To: hop.edge.to.Node, Leaves: b.time(hop.leaves), Arrives: b.time(arrives)})
		}
		yielded := b.yields && b.deadline < never && k < len(route)-1
		b.addCopy(p, copyAt{vertex: hop.edge.to, pieces: set, at: arrives, first: first, booked: true, yielded: yielded, route: hops})
	}
	if arrives > result.arrives {
		*result = outcome{arrives: arrives, risk: risk, route: hops, window: lastWindow(route)}
	}
}

// firstHop is the neighbour to which this node gives a piece that goes on by a
// route. It is nil if the piece has left this node already.
func (b *Booking) firstHop(l lot, start leg) *fleet.Site {
	if start.edge.from == b.senders[0] {
		return start.edge.to.Site
	}
	for _, c := range l.copies {
		if c.vertex == start.edge.from && c.first != nil {
			return c.first
		}
	}
	return nil
}

func (s *window) load(j *ranked, rank place, bytes int64, sent gap, left time.Time) {
	if len(s.cargo) == 0 {
		s.loaded = sent
	}
	s.loaded = gap{min(s.loaded.from, sent.from), max(s.loaded.to, sent.to)}
	if k := len(s.cargo) - 1; k >= 0 && s.cargo[k].Cluster == j.Cluster.Node && s.cargo[k].App == j.App {
		s.cargo[k].Bytes, s.cargo[k].Left = s.cargo[k].Bytes+bytes, fleet.Later(s.cargo[k].Left, left)
		return
	}
	s.cargo = append(s.cargo, Cargo{Cluster: j.Cluster.Node, App: j.App, Priority: j.Priority, Bytes: bytes, Left: left, rank: rank})
}
