package builds

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

const (
	// hopedLikeness is the most that another app is likely to share with a new one.
	hopedLikeness = 0.9
)

// likeness is how far the search for a first install's related releases has got.
type likeness uint8

const (
	unlikened likeness = iota
	likening
	likened
)

// choice is one way to build a patch.
type choice struct {
	order depot.Order
	depot.Estimate
	// unlikened is set if it counts on related releases that have yet to be looked for.
	unlikened bool
	// seconds is what it costs in all, once it has been weighed.
	seconds float64
	// busy is when each link on its way would have carried it.
	busy map[contact.Link]booking
}

// destination is one waiter's.
type destination struct {
	cluster  contact.Node
	priority message.Priority
}

// choose takes the way that costs least in all: the time until the patch runs on each of its
// clusters, and the time for which its bytes, and its making, keep others waiting. delayed
// counts the waiters in the queue behind it.
func (q *Queue[W]) choose(b *Build[W], delayed float64) choice {
	if b.Ahead > 0 {
		return q.weigher.forAhead(q.choices(b.Task, b.likeness == likened), q.destinations(b), b.Ahead)
	}
	return q.weigher.cheapest(q.choices(b.Task, b.likeness == likened), q.destinations(b), delayed/float64(q.cores()))
}

// destinations has the most urgent first.
func (q *Queue[W]) destinations(b *Build[W]) (all []destination) {
	for waiter, priority := range b.waiters {
		all = append(all, destination{q.ClusterOf(waiter), priority})
	}
	slices.SortFunc(all, func(x, y destination) int {
		return cmp.Or(cmp.Compare(x.priority, y.priority), cmp.Compare(x.cluster, y.cluster))
	})
	return all
}

// pressed is the share of a wait in the queue by which its waiters' releases would run later. Those whose
// windows open after the whole queue could be made lose nothing by it, and those that would just miss one lose many times as much.
func (q *Queue[W]) pressed(queue []waiting[W]) float64 {
	work := 10 * time.Minute // Builds that have yet to come wait too.
	for _, b := range queue {
		work += b.best.Processor / time.Duration(q.cores())
	}
	now, count, lost := q.Links.Now(), min(len(queue), mostWeighed), 0.0
	for i := range count {
		all := q.destinations(queue[i*len(queue)/count].Build)
		if len(all) == 0 {
			continue
		}
		if soon, late := q.Links.Route(all[0].cluster, now), q.Links.Route(all[0].cluster, now.Add(work)); len(soon) > 0 && len(late) == 0 {
			lost++
		} else if len(soon) > 0 {
			lost += late[len(late)-1].Arrives.Sub(soon[len(soon)-1].Arrives).Seconds() / work.Seconds()
		}
	}
	return lost / float64(count)
}

// choices lists the ways from the fewest bytes on.
func (q *Queue[W]) choices(t Task, likened bool) (choices []choice) {
	last := depot.Raw
	if t.Optional && t.Ahead == 0 || t.Order.Plain || len(t.Order.Repair) > 0 {
		last = t.Order.Effort
	}
	hoping := !likened && len(t.Order.Others) > 0 && !t.Order.Plain
	if hoping {
		t.Order.Related, t.Work.Alike = t.Order.Others, hopedLikeness
	}
	for ; t.Order.Effort <= last; t.Order.Effort++ {
		if len(t.Order.Related) > 0 && t.Order.Effort.Searches() {
			choices = append(choices, choice{order: t.Order, Estimate: q.Depot.Estimate(t.Order, t.Work), unlikened: hoping})
		}
		alone := t.Order
		alone.Related = nil
		choices = append(choices, choice{order: alone, Estimate: q.Depot.Estimate(alone, t.Work)})
	}
	slices.SortStableFunc(choices, func(x, y choice) int { return cmp.Compare(x.Bytes, y.Bytes) })
	return choices
}

// liken looks for a build's related releases. That reads them, so it is only done where they would pay.
func (q *Queue[W]) liken(b *Build[W]) {
	b.likeness = likening
	q.Depot.Liken(b.Order, func(found depot.Likeness) {
		b.likeness, b.Order.Related, b.Work.Alike = likened, found.Related, found.Share
		q.changed()
	})
}

// Hurries reports whether a task would be given less than the best effort, were it the only one.
func (q *Queue[W]) Hurries(cluster contact.Node, t Task, priority message.Priority) bool {
	t.Optional = false
	return q.weigher.cheapest(q.choices(t, true), []destination{{cluster, priority}}, 0).order.Effort != depot.Best
}
