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
	stops   map[*site]*stop
	// senders are this node and the relays.
	senders []*stop
	lanes   []*lane
	// copies is filled in for a patch when its first job is booked.
	copies map[digest.Short][]copyAt
	flying map[digest.Short][]copyAt

	// limited is set if relays' storage restricts routes.
	limited bool
	stays   map[stayKey]stay
	custody []custodyUntil

	// parcels are for the open contacts, and bound says whom they are for.
	parcels  map[*site][]parcel
	bound    map[stayKey][]boundPieces
	outcomes map[*job]*outcome
}

// copyAt is some pieces of a patch, and from when a site has them.
type copyAt struct {
	stop   *stop
	pieces spans
	at     float64
	claims claims
	// settled is set if the site had them before this booking.
	settled bool
	// first is the neighbour by which this booking sends them there, if any.
	first *site
}

type boundPieces struct {
	cluster *site
	pieces  span
}

// outcome is what a booking foresees for a job.
type outcome struct {
	// arrives is never if some piece has no route.
	arrives float64
	route   []Hop
}

// book plans a region, with one more job if extra is not nil.
func (n *Node) book(r *region, extra *job) *booking {
	jobs := n.rank(r.clusters, extra)
	b := n.newBooking(r, len(jobs) > 0)
	b.bookAll(jobs)
	if trial := b; trial.overfull() {
		b = n.newBooking(r, true)
		b.limited = true
		b.occupyAsIn(trial)
		b.bookAll(jobs)
	}
	if extra == nil {
		r.booking = b
	}
	return b
}

func (n *Node) newBooking(r *region, hasJobs bool) *booking {
	b := &booking{
		node: n, made: n.Now(), changes: r.changes, stops: map[*site]*stop{},
		copies: map[digest.Short][]copyAt{}, flying: map[digest.Short][]copyAt{}, stays: map[stayKey]stay{},
		parcels: map[*site][]parcel{}, bound: map[stayKey][]boundPieces{}, outcomes: map[*job]*outcome{},
	}
	if !hasJobs {
		return b
	}
	b.senders = []*stop{{site: n.self}}
	for _, relay := range r.relays {
		if relay != n.self {
			b.senders = append(b.senders, &stop{site: relay, used: make([]int64, periods)})
		}
	}
	for _, s := range b.senders {
		b.stops[s.site] = s
	}
	for _, cluster := range r.clusters {
		b.stops[cluster] = &stop{site: cluster}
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

// addFlights counts the pieces under way to a neighbour as copies there. Those
// that should have been accepted by now count only from its next contact, so
// that another route may take them but this link does not send them twice.
func (b *booking) addFlights(to *stop) {
	n := b.node
	retry := never
	next := b.made
	if to.open {
		next = to.contact.End
	}
	if c, ok := n.nextContact(n.self, to.site, next); ok {
		retry = b.at(c.Start.Add(c.Delay)) + hopCost
	}
	overdue := map[int64]bool{}
	for _, f := range to.underWay() {
		if f.patch == nil {
			continue
		}
		at := retry
		switch minute := f.arrives.Unix()/60 + 1; {
		case f.arrives.IsZero():
			if to.open {
				at = to.contact.Delay.Seconds()
			}
		case f.missed.IsZero():
			if _, known := overdue[minute]; !known {
				back, ok := n.Arrival(to.Node, n.self.Node, time.Unix(minute*60, 0).Add(signalDelay+landingTime))
				overdue[minute] = ok && b.made.After(back.Add(signalDelay+landingTime))
			}
			if !overdue[minute] {
				at = b.at(time.Unix(minute*60, 0))
			}
		case to.open && to.contact.Delay <= nearby:
			at = 0 // the link is repairing it
		}
		list := b.flying[f.patch.short]
		if k := len(list) - 1; k < 0 || list[k].stop != to || list[k].at != at {
			list = append(list, copyAt{stop: to, at: at})
		}
		c := &list[len(list)-1]
		c.pieces.add(f.index, f.index+1)
		for _, bound := range f.bound {
			c.claims = c.claims.with(bound, f.index)
		}
		b.flying[f.patch.short] = list
	}
}

func (b *booking) listCopies(p *patch) {
	if _, listed := b.copies[p.short]; listed {
		return
	}
	list := append([]copyAt{{stop: b.senders[0], pieces: p.held}}, b.flying[p.short]...)
	for _, relay := range b.senders[1:] {
		if has := relay.has[p.short]; len(has) > 0 {
			list = append(list, copyAt{stop: relay, pieces: has, at: min(0, b.at(relay.knownAt)), claims: relay.owes[p.short], settled: true})
		}
	}
	b.copies[p.short] = list
}

func (b *booking) bookAll(jobs []*job) {
	for _, j := range jobs {
		result := &outcome{arrives: -never}
		b.outcomes[j] = result
		for _, p := range j.patches {
			b.listCopies(p)
			for lacking := b.node.lacks(j.cluster, p); len(lacking) > 0; {
				booked, arrives := b.bookRun(j, p, lacking[0], result)
				if arrives == never && b.senders[0].site == b.node.ground {
					// Every other piece could start from the ground too, and fare no better.
					b.endCustody(j.cluster, p, lacking, never)
					break
				}
				lacking = lacking.minus(spans{booked})
			}
		}
	}
}

// bookRun books the first of some pieces, and as many after it as can go the
// same way.
func (b *booking) bookRun(j *job, p *patch, pieces span, result *outcome) (booked span, arrives float64) {
	cluster := b.stops[j.cluster]
	size := float64(message.PieceLen(p.size, pieces.lo)) + pieceFraming
	for _, s := range b.senders {
		s.notBefore = -never
	}
	for {
		pieces.hi = b.seed(j, p, pieces)
		route, ok := b.search(cluster, size)
		if len(route) == 0 {
			if arrives = cluster.at; !ok {
				arrives = never
			}
			b.endCustody(j.cluster, p, spans{pieces}, arrives)
			if arrives > result.arrives {
				result.arrives, result.route = arrives, nil
			}
			return pieces, arrives
		}
		if count := b.fit(j, route, size); count > 0 {
			pieces.hi = min(pieces.hi, pieces.lo+count)
			return pieces, b.take(j, p, pieces, route, result)
		}
	}
}

// pieceFraming is what a bundle and a proof add to a piece.
const pieceFraming = 400

// seed starts a search from the sites that have the first of some pieces. It
// returns the end of the run of pieces that just the same sites have.
func (b *booking) seed(j *job, p *patch, pieces span) (end int) {
	cluster := b.stops[j.cluster]
	for _, s := range b.senders {
		s.at, s.hops, s.via, s.holder, s.done = never, 0, leg{}, false, false
	}
	cluster.at, cluster.holder = never, false
	end = pieces.hi
	for _, c := range b.copies[p.short] {
		if c.stop.Role == message.Cluster && c.stop != cluster {
			continue
		}
		has, until := c.pieces.run(pieces.lo)
		if end = min(end, until); !has {
			continue
		}
		at := c.at
		if c.settled && !c.claims.of(cluster.Node).has(pieces.lo) {
			at = max(at, b.wordReaches(c.stop, j))
		}
		c.stop.holder, c.stop.at = true, min(c.stop.at, at)
	}
	return end
}

// wordReaches is when a relay can first have heard that a job needs its cache.
func (b *booking) wordReaches(relay *stop, j *job) float64 {
	if j.known == nil {
		routes := b.node.routes(b.node.ground.Node, j.since)
		j.known = &routes
	}
	if t, ok := j.known.Arrival(relay.Node); ok {
		return b.at(t) + replanGap.Seconds()
	}
	return never
}

// fit is how many pieces a route has room for. If a relay has none, the next
// search will not land there until it has.
func (b *booking) fit(j *job, route []leg, size float64) int {
	count := max(1, int(min(volume(route, size)/size, math.MaxInt32)))
	for k := 0; k+1 < len(route) && b.limited; k++ {
		relay, piece := route[k].lane.to, int64(size)+pieceOverhead
		room, retry := b.room(relay, j.priority, route[k].lands, route[k+1].leaves, piece)
		if room < piece {
			if relay.notBefore = retry; retry <= route[k].lands {
				relay.notBefore = never
			}
			return 0
		}
		count = min(count, int(room/piece))
	}
	return count
}

// take books a route for some pieces, and returns when the last arrives.
func (b *booking) take(j *job, p *patch, pieces span, route []leg, result *outcome) (arrives float64) {
	set := spans{pieces}
	bytes := bytesOf(p.size, set)
	first := b.firstHop(p, route[0], pieces.lo)
	if start := route[0]; start.lane.from == b.senders[0] && first.open && start.slot.contact.Start.Before(first.contact.End) {
		b.parcels[first] = append(b.parcels[first], parcel{p, pieces, classOf(j.priority)})
	}
	if first != nil {
		key := stayKey{first, p.short}
		b.bound[key] = append(b.bound[key], boundPieces{j.cluster, pieces})
	}
	hops := make([]Hop, len(route))
	arrives = -never
	for k, hop := range route {
		// A hop that is faster than the one before it still ends after it.
		left := max(hop.take(float64(bytes)+pieceFraming*float64(pieces.hi-pieces.lo)), arrives)
		if k == 0 {
			b.endCustody(j.cluster, p, set, left)
		}
		b.occupy(hop.lane.from, p, pieces, hop.lane.from.at, left)
		arrives = left + hop.slot.delay
		hop.slot.load(j, bytes)
		b.copies[p.short] = append(b.copies[p.short], copyAt{stop: hop.lane.to, pieces: set, at: arrives, first: first})
		hops[k] = Hop{From: hop.lane.from.Node, To: hop.lane.to.Node, Leaves: b.time(hop.leaves), Arrives: b.time(arrives)}
	}
	if arrives > result.arrives {
		result.arrives, result.route = arrives, hops
	}
	return arrives
}

// firstHop is the neighbour to which this node gives a piece that goes on by a
// route. It is nil if the piece has left this node already.
func (b *booking) firstHop(p *patch, start leg, index int) *site {
	if start.lane.from == b.senders[0] {
		return start.lane.to.site
	}
	for _, c := range b.copies[p.short] {
		if c.stop == start.lane.from && c.first != nil && c.pieces.has(index) {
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
	for _, one := range b.bound[stayKey{peer, p.short}] {
		if one.pieces.lo <= index && index < one.pieces.hi && !slices.Contains(clusters, one.cluster) {
			clusters = append(clusters, one.cluster)
		}
	}
	return clusters
}

