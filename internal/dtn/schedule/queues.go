package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
)

// PlanLife is how long a queue is followed without news.
const PlanLife = 2 * time.Minute

// Queue is the pieces that an open contact should carry next.
type Queue struct {
	Parcels []Parcel
	// booked says for which clusters custody passes. It is nil on a last hop.
	booked *Booking
}

// Parcel is a run of pieces to send.
type Parcel struct {
	Patch *pieces.Patch
	span.Span
	// Precedence is their place in line on the link. Until they are queued, zero stands for Class.
	Class, Precedence link.Class
	// Doubted is set if the neighbour had them when it last spoke, but may have lost them.
	Doubted bool
	// Early is set if they are booked for later in the contact, since the relay has no room for them sooner.
	Early bool
	// Region is the one whose queue it is from, once that has been merged with others.
	Region *fleet.Region
	// worth is the waiting that each of its bytes can be expected to save.
	worth float64
}

// newQueue keeps the link, which sends a better class first, to the booked order.
// Otherwise a piece would overtake the unfinished ones that it made way for.
func newQueue(parcels []Parcel, booked *Booking) Queue {
	worst := link.Control
	for k, p := range parcels {
		worst = max(worst, cmp.Or(p.Precedence, p.Class))
		parcels[k].Precedence = worst
	}
	return Queue{parcels, booked}
}

// Queues gives a queue to each open contact that is no last hop. They come from
// one booking, which is returned too, or they would each send the same.
func Queues(in *Input) Round {
	in = in.withFlights()
	jobs := in.rankRegion(nil)
	order := in.improve(jobs)
	soonest := in.book(arrange(jobs, order.moves))
	var yielding *Booking
	if slices.ContainsFunc(soonest.open, func(l *edge) bool { return in.isFull(l.to.Site, soonest.parcels[l.to.Site]) }) {
		yielding = in.bookYielding(soonest.jobs, soonest)
	}
	made := map[*fleet.Site]Queue{}
	for _, peer := range in.Region.Peers {
		if !peer.Open || in.Fleet.IsLastHop(peer) {
			continue
		}
		if yielding != nil && len(yielding.parcels[peer]) > 0 {
			made[peer] = newQueue(in.withUrgentHedges(peer, jobs, yielding.parcels[peer], yielding), yielding)
			continue
		}
		booked := soonest.parcels[peer]
		if yielding != nil {
			booked = yielded(booked)
		}
		made[peer] = newQueue(in.withSpare(peer, jobs, in.withUrgentHedges(peer, jobs, booked, soonest), soonest), soonest)
	}
	return Round{made, soonest, order}
}

// Without leaves the first of some pieces out of a queue, up to so many of them.
func (q Queue) Without(some map[*pieces.Patch]span.Set, count int) Queue {
	rest := Queue{booked: q.booked}
	for _, p := range q.Parcels {
		all := span.Set{p.Span}
		out := all.And(some[p.Patch]).First(count)
		count -= out.Count()
		for _, p.Span = range all.Minus(out) {
			rest.Parcels = append(rest.Parcels, p)
		}
	}
	return rest
}

// Merge puts a region's new parcels in the place of its old ones, among those of the other regions
// that a neighbour serves. Each region's keep their order, and the one that is worth more goes first.
func Merge(queued []Parcel, r *fleet.Region, fresh []Parcel) []Parcel {
	for k := range fresh {
		fresh[k].Region = r
	}
	others := slices.DeleteFunc(queued, func(p Parcel) bool { return p.Region == r || p.Region == nil })
	if len(others) == 0 {
		return fresh
	}
	merged := make([]Parcel, 0, len(others)+len(fresh))
	for len(others) > 0 && len(fresh) > 0 {
		next := &others
		if cmp.Or(cmp.Compare(fresh[0].Precedence, others[0].Precedence), cmp.Compare(others[0].worth, fresh[0].worth)) < 0 {
			next = &fresh
		}
		merged, *next = append(merged, (*next)[0]), (*next)[1:]
	}
	return append(append(merged, others...), fresh...)
}

// ClustersFor lists those that a piece goes on to from a relay.
func (q Queue) ClustersFor(peer *fleet.Site, p *pieces.Patch, index int) []*fleet.Site {
	if q.booked == nil {
		return nil
	}
	return q.booked.clustersVia(peer, p, index)
}

// LastHop lists all that this relay holds and a cluster lacks. Nothing can get
// there sooner than by the contact that is open, so routes matter only if it is full.
func LastHop(in *Input, cluster *fleet.Site) (Queue, Order) {
	own := in.rank(in.list([]*fleet.Site{cluster}, nil, true))
	if all := in.heldFor(cluster, own, nil); !in.isFull(cluster, all) {
		return newQueue(in.withSpare(cluster, own, all, nil), nil), in.Order
	}
	in = in.withFlights()
	jobs := in.rankRegion(nil)
	order := in.improve(jobs)
	first := in.bookYielding(arrange(jobs, order.moves), nil).parcels[cluster]
	return newQueue(append(first, yielded(in.heldFor(cluster, own, first))...), nil), order
}

// heldFor lists by rank what a cluster lacks, apart from some queued parcels.
func (in *Input) heldFor(cluster *fleet.Site, jobs []*ranked, queued []Parcel) (parcels []Parcel) {
	taken := in.spokenFor(cluster, queued)
	for _, j := range jobs {
		for i, p := range j.Patches {
			pieces := j.lacking[i].And(p.Held).Minus(taken[p.Short])
			taken[p.Short] = taken[p.Short].Or(pieces)
			for _, r := range pieces {
				parcels = append(parcels, Parcel{Patch: p, Span: r, Class: fleet.ClassOf(j.Priority)})
			}
		}
	}
	return parcels
}

// spokenFor is the pieces under way to a neighbour, and some queued for it.
func (in *Input) spokenFor(peer *fleet.Site, queued []Parcel) map[digest.Short]span.Set {
	pieces := maps.Clone(in.Links.UnderWay(peer.Node))
	for _, p := range queued {
		pieces[p.Patch.Short] = pieces[p.Patch.Short].Or(span.Set{p.Span})
	}
	return pieces
}

func sizeOf(parcels []Parcel) (bytes int64) {
	for _, p := range parcels {
		bytes += pieces.Bytes(p.Patch.Size, span.Set{p.Span})
	}
	return bytes
}
