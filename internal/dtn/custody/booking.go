package custody

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/message"
)

// booking is one node's plan for a region: every job, in rank order, takes the
// soonest room that is left on the contacts and in the relays. The node acts
// only on its own open contacts, and books again whenever it hears news.
type booking struct {
	node    *Node
	made    time.Time
	changes uint64
	// jobs are in rank order.
	jobs  []*job
	stops map[*site]*stop
	// senders are this node and the relays.
	senders []*stop
	lanes   []*lane
	flying  map[digest.Short][]*copyAt
	// accounts has one for each patch so far, and latest the one last asked for.
	accounts map[*patch]*account
	latest   *account
	scratch  scratch

	// limited is set if relays' storage restricts routes.
	limited bool
	custody []custodyUntil

	// parcels and then early ones are for the open contacts.
	parcels, early map[*site][]parcel
	outcomes       map[*job]*outcome
}

// account is what a booking knows of one patch.
type account struct {
	patch *patch
	// copies is filled in when the patch's first job is booked.
	copies []*copyAt
	// stays is by the relay's place among the senders.
	stays []stay
	// bound says whom the pieces that this node sends are for.
	bound []boundPieces
}

func (b *booking) account(p *patch) *account {
	if b.latest == nil || b.latest.patch != p {
		if b.latest = b.accounts[p]; b.latest == nil {
			b.latest = &account{patch: p}
			b.accounts[p] = b.latest
		}
	}
	return b.latest
}

// scratch is memory that each search and each division into lots uses again.
type scratch struct {
	route  []leg
	copies []*copyAt
	flips  []flip
	sums   []uint64
	lots   []lot
}

type boundPieces struct {
	via, cluster *site
	pieces       spans
}

// outcome is what a booking foresees for a job.
type outcome struct {
	// arrives is never if some piece has no route.
	arrives float64
	route   []Hop
}

// book plans a region, with any extra jobs.
func (n *Node) book(r *region, extra []*job) *booking {
	jobs := n.rank(r.clusters, extra)
	b := n.newBooking(r, len(jobs))
	b.bookAll(jobs)
	if trial := b; trial.overfull() {
		b = n.newBooking(r, len(jobs))
		b.limited = true
		b.occupyAsIn(trial)
		b.bookAll(jobs)
	}
	if extra == nil {
		r.booking = b
	}
	return b
}

func (n *Node) newBooking(r *region, jobs int) *booking {
	b := &booking{
		node: n, made: n.Now(), changes: r.changes, stops: map[*site]*stop{},
		flying: map[digest.Short][]*copyAt{}, accounts: make(map[*patch]*account, jobs),
		parcels: map[*site][]parcel{}, early: map[*site][]parcel{}, outcomes: make(map[*job]*outcome, jobs),
	}
	if jobs == 0 {
		return b
	}
	b.senders = []*stop{{site: n.self}}
	for _, relay := range r.relays {
		if relay != n.self {
			b.senders = append(b.senders, &stop{site: relay, place: len(b.senders), used: make([]int64, periods)})
		}
	}
	for _, s := range b.senders {
		b.stops[s.site] = s
	}
	for _, cluster := range r.clusters {
		if b.stops[cluster] == nil {
			b.stops[cluster] = &stop{site: cluster}
		}
	}
	for _, from := range b.senders {
		onward := from.onward
		if from.site == n.self {
			onward = n.neighbours
		}
		for _, next := range onward {
			if to := b.stops[next]; to != nil && next != n.self {
				b.addLane(from, to)
				if from.site == n.self {
					b.addFlights(to)
				}
			}
		}
	}
	return b
}

func (b *booking) bookAll(jobs []*job) {
	b.jobs = jobs
	outcomes := make([]outcome, len(jobs))
	for k, j := range jobs {
		result := &outcomes[k]
		result.arrives, b.outcomes[j] = -never, result
		for i, p := range j.patches {
			if lacking := j.lacking[i]; len(lacking) > 0 {
				b.listCopies(p)
				for _, l := range b.lots(j.cluster, p, lacking) {
					b.bookLot(j, p, l, result)
				}
			}
		}
	}
}

// bookLot sends a lot by the soonest route until that is full, then by the next.
func (b *booking) bookLot(j *job, p *patch, l lot, result *outcome) {
	cluster := b.stops[j.cluster]
	for _, s := range b.senders {
		s.notBefore = -never
	}
	for len(l.pieces) > 0 {
		size := float64(message.PieceLen(p.size, l.pieces[0].lo)) + pieceFraming
		b.seed(j, l)
		route, ok := b.search(cluster, size)
		if len(route) == 0 {
			arrives := cluster.at
			if !ok {
				arrives = never
			}
			b.endCustody(j.cluster, p, l, arrives)
			if arrives > result.arrives {
				result.arrives, result.route = arrives, nil
			}
			return
		}
		if some := l.pieces.first(b.fit(j, route, size, l.pieces.count())); len(some) > 0 {
			b.take(j, p, lot{some, l.copies}, route, result)
			l.pieces = l.pieces.minus(some)
		}
	}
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
	count := max(1, int(min(volume(route, size)/size, math.MaxInt32)))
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
	first := b.firstHop(l, route[0])
	framed := float64(bytes) + pieceFraming*float64(set.count())
	if postponed := b.postpone(j, route, framed); route[0].lane.from == b.senders[0] && first.open {
		b.queue(j, p, set, route[0], postponed)
	}
	if first != nil {
		a := b.account(p)
		a.bound = append(a.bound, boundPieces{first, j.cluster, set})
	}
	// Only the ground is asked for routes and loads.
	var hops []Hop
	arrives := -never
	for k, hop := range route {
		// A hop that is faster than the one before it still ends after it.
		left := max(hop.take(framed), arrives)
		if k == 0 {
			b.endCustody(j.cluster, p, l, left)
		}
		b.occupy(hop.lane.from, p, set, hop.lane.from.at, left)
		arrives = left + hop.slot.delay
		b.addCopy(p, copyAt{stop: hop.lane.to, pieces: set, at: arrives, first: first, booked: true})
		if b.node.self == b.node.ground {
			hop.slot.load(j, bytes)
			hops = append(slices.Grow(hops, len(route)-k), Hop{From: hop.lane.from.Node, To: hop.lane.to.Node, Leaves: b.time(hop.leaves), Arrives: b.time(arrives)})
		}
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

// clustersFor lists those that a piece goes on to from a neighbour.
func (b *booking) clustersFor(peer *site, p *patch, index int) (clusters []*site) {
	for _, one := range b.account(p).bound {
		if one.via == peer && one.pieces.has(index) && !slices.Contains(clusters, one.cluster) {
			clusters = append(clusters, one.cluster)
		}
	}
	return clusters
}

// largeShare of a contact makes a bulk job wait for the next one, if that is in
// time. It then takes neither this contact nor the relay's storage from others.
const largeShare = 0.05

// postpone moves a large bulk lot's first hop to a later contact, if that costs
// it nothing.
func (b *booking) postpone(j *job, route []leg, bytes float64) bool {
	first, c := route[0], route[0].slot.contact
	if len(route) < 2 || first.lane.from != b.senders[0] || j.priority != message.Bulk ||
		float64(j.remaining) < largeShare*first.slot.rate*c.End.Sub(c.Start).Seconds() {
		return false
	}
	hop, ok := first.lane.earliest(b.at(c.End), -never, bytes)
	if ok = ok && hop.lands <= route[1].leaves; ok {
		route[0], first.lane.to.at = hop, hop.lands
	}
	return ok
}

// queue notes pieces for an open contact. Postponed ones go too, after all the
// others, unless relays are short of storage.
func (b *booking) queue(j *job, p *patch, pieces spans, first leg, postponed bool) {
	peer, into := first.lane.to.site, b.parcels
	if postponed {
		into = b.early
	}
	if postponed && !b.limited || !postponed && first.slot.contact.Start.Before(peer.contact.End) {
		for _, r := range pieces {
			into[peer] = append(into[peer], parcel{p, r, classOf(j.priority)})
		}
	}
}
