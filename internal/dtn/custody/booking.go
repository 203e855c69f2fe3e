package custody

import (
	"slices"
	"time"

	"lodestar/internal/digest"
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
	// senders are this node, the relays and the ground.
	senders []*stop
	// open are the lanes that have an open slot.
	lanes, open []*lane
	flying      map[digest.Short][]*copyAt
	// accounts has one for each patch so far, and latest the one last asked for.
	accounts map[*patch]*account
	latest   *account
	scratch  scratch

	// limited is set if relays' storage restricts routes, and held is then
	// the custody that they have already.
	limited       bool
	held, custody []custodyUntil

	// yields is set if jobs keep off the open contacts where they can.
	yields bool
	// deadline is when a route must have ended.
	deadline float64
	// rehearsal is set while a job is booked only to see when it would end.
	rehearsal *rehearsal

	// parcels are for the open contacts.
	parcels  map[*site][]parcel
	outcomes map[*job]*outcome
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
	// window, in a rehearsal, is the contact that brings the last piece.
	window *slot
}

// book plans a region, with any extra jobs.
func (n *Node) book(r *region, extra []*job) *booking {
	jobs := n.rank(r.clusters, extra)
	b := n.newBooking(r, len(jobs))
	b.bookAll(jobs)
	if trial := b; trial.overfull() {
		b = n.newBooking(r, len(jobs))
		b.limitStorage(trial.custody)
		b.bookAll(jobs)
	}
	if extra == nil {
		r.booking = b
	}
	return b
}

func (n *Node) newBooking(r *region, jobs int) *booking {
	b := &booking{
		node: n, made: n.Now(), changes: r.changes, deadline: never, stops: map[*site]*stop{},
		flying: map[digest.Short][]*copyAt{}, accounts: make(map[*patch]*account, jobs),
		parcels: map[*site][]parcel{}, outcomes: make(map[*job]*outcome, jobs),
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
	if n.self != n.ground {
		b.senders = append(b.senders, &stop{site: n.ground, place: len(b.senders)})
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
			if to := b.stops[next]; to != nil && next != n.ground && (next != n.self || from.site == n.ground) {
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
		left := j.lacking
		if b.yields && b.worthYielding(j) {
			left = b.bookAround(j, result)
		}
		b.bookJob(j, left, result)
	}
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
