package schedule

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
)

// Booking is one node's plan for a region: every job, in rank order, takes the
// soonest room that is left on the contacts and in the relays. The node acts
// only on its own open contacts, and books again whenever it hears news.
type Booking struct {
	// withTerms are the edges that may refuse a job.
	withTerms []*edge
	in        *Input
	fleet     *fleet.Fleet
	Made      time.Time
	// jobs are in the order in which they were booked.
	jobs     []*ranked
	vertices map[*fleet.Site]*vertex
	// senders are this node, the relays and the ground.
	senders []*vertex
	// open are the edges that have an open window.
	edges, open []*edge
	// accounts has one for each patch so far, and latest the one last asked for.
	accounts map[*pieces.Patch]*account
	latest   *account
	scratch  scratch
	copies   slab[copyAt]
	opened   slab[account]

	// limited is set if relays' storage restricts routes, and held is then
	// the custody that they have already.
	limited       bool
	held, custody []custodyUntil

	// yields is set if jobs keep off the open contacts where they can.
	yields bool
	// trial is set if only the outcomes' times will be read.
	trial bool
	// deadline is when a route must have ended.
	deadline float64
	// rehearsal is set while a job is booked only to see when it would end.
	rehearsal *rehearsal

	// parcels are for the open contacts.
	parcels  map[*fleet.Site][]Parcel
	outcomes map[*fleet.Job]*outcome
	// loaded is what loadedOn has found.
	loaded map[contact.Link][]*window
}

// account is what a booking knows of one patch.
type account struct {
	patch *pieces.Patch
	// copies is filled in when the patch's first job is booked.
	copies []*copyAt
	// stays is by the relay's place among the senders.
	stays []stay
	// bound says whom the pieces that this node sends are for.
	bound []boundPieces
	// queued are the pieces that are in each neighbour's parcels.
	queued map[*fleet.Site]span.Set
}

// queue gives those of some pieces that are not yet in a neighbour's parcels, and notes that they will be.
func (a *account) queue(peer *fleet.Site, some span.Set) span.Set {
	if a.queued == nil {
		a.queued = map[*fleet.Site]span.Set{}
	}
	fresh := some.Minus(a.queued[peer])
	a.queued[peer] = a.queued[peer].Or(fresh)
	return fresh
}

func (b *Booking) account(p *pieces.Patch) *account {
	if b.latest == nil || b.latest.patch != p {
		b.latest = b.accounts[p]
		if b.latest == nil {
			b.latest = b.opened.keep(account{patch: p})
			b.accounts[p] = b.latest
		}
	}
	return b.latest
}

// slab allocates many values at once, for those that last as long as their booking.
type slab[T any] []T

func (s *slab[T]) keep(value T) *T {
	if len(*s) == cap(*s) {
		*s = make([]T, 0, min(2*cap(*s)+4, 128))
	}
	*s = append(*s, value)
	return &(*s)[len(*s)-1]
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
	via, cluster *fleet.Site
	pieces       span.Set
}

// outcome is what a booking foresees for a job.
type outcome struct {
	// arrives is never if some piece has no route.
	arrives float64
	// risk is that of the tightest hop on the last piece's way.
	risk  float64
	route []Hop
	// window is the lastWindow of the last piece, if the booking sends it.
	window *window
	// yielded is set if the job kept off the open contacts where it could.
	yielded bool
}

// Book plans a region, with any extra jobs.
func Book(in *Input, extra []*fleet.Job) *Booking {
	in = in.withFlights()
	return in.book(arrange(in.rankRegion(extra), in.Order.moves))
}

func (in *Input) book(jobs []*ranked) *Booking {
	b := in.newBooking(len(jobs), false)
	b.bookAll(jobs)
	if trial := b; trial.overfull() {
		b = in.newBooking(len(jobs), false)
		b.limitStorage(trial.custody)
		b.bookAll(jobs)
	}
	return b
}

// newBooking leaves out what clusters should have been sent already, unless past is set.
func (in *Input) newBooking(jobs int, past bool) *Booking {
	r := in.Region
	b := &Booking{
		in: in, fleet: in.Fleet, Made: in.Now, deadline: never, vertices: map[*fleet.Site]*vertex{},
		accounts: make(map[*pieces.Patch]*account, jobs),
		parcels:  map[*fleet.Site][]Parcel{}, outcomes: make(map[*fleet.Job]*outcome, jobs),
	}
	if jobs == 0 {
		return b
	}
	b.senders = []*vertex{{Site: in.Fleet.Self}}
	for _, relay := range r.Relays {
		if relay != in.Fleet.Self {
			b.senders = append(b.senders, &vertex{Site: relay, place: len(b.senders)})
			if in.insertion == nil { // which does not know what the others' jobs take
				b.senders[len(b.senders)-1].used = unused
			}
		}
	}
	if in.Fleet.Self != in.Fleet.Ground {
		b.senders = append(b.senders, &vertex{Site: in.Fleet.Ground, place: len(b.senders)})
	}
	for _, s := range b.senders {
		b.vertices[s.Site] = s
	}
	for _, cluster := range r.Clusters {
		if b.vertices[cluster] == nil {
			b.vertices[cluster] = &vertex{Site: cluster}
		}
	}
	for _, from := range b.senders {
		onward := from.Onward
		if from.Site == in.Fleet.Self {
			onward = r.Peers
		}
		for _, next := range onward {
			if to := b.vertices[next]; to != nil && next != in.Fleet.Ground && (next != in.Fleet.Self || from.Site == in.Fleet.Ground) {
				b.addEdge(from, to, past)
			}
		}
	}
	return b
}

func (b *Booking) bookAll(jobs []*ranked) {
	b.jobs = jobs
	outcomes := make([]outcome, len(jobs))
	for k, j := range jobs {
		result := &outcomes[k]
		*result, b.outcomes[j.Job] = j.past, result
		left := j.lacking
		yields := b.yields && b.worthYielding(j)
		if yields {
			left = b.bookAround(j, result)
		}
		b.bookJob(j, left, result)
		result.yielded = yields
	}
}

// clustersVia lists those that a piece goes on to from a neighbour.
func (b *Booking) clustersVia(peer *fleet.Site, p *pieces.Patch, index int) (clusters []*fleet.Site) {
	for _, one := range b.account(p).bound {
		if one.via == peer && one.pieces.Has(index) && !slices.Contains(clusters, one.cluster) {
			clusters = append(clusters, one.cluster)
		}
	}
	return clusters
}
