package planner

import (
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// pairsASlice bounds one turn of planning.
const pairsASlice = 256

const restingRank = int(message.Bulk) + 1

// rank is the priority that a pair's plan may bear on. It is below Bulk if the pair waits for nothing.
func (one *pair) rank() int {
	rank := restingRank
	for _, intent := range one.Intents {
		if intent.Open {
			rank = min(rank, int(intent.Priority))
		}
	}
	return rank
}

// rests reports whether a pair has nothing to ship, to build or to take back, whoever leads.
func (one *pair) rests() bool {
	return !one.stale && !one.building && !one.review && !one.Batched && len(one.path)+len(one.leads)+len(one.weighed)+len(one.Damaged) == 0 && len(one.jobs) == 0
}

func (p *Planner) replanNow(one *pair) {
	one.stale, p.clusters[one.Cluster].busy[one] = true, true
	p.stale.Add(one.Cluster, one.rank())
}

// Finish plans now whatever of a cluster's is waiting for that.
func (p *Planner) Finish(node contact.Node) { p.stale.Finish(node) }

// planStale gives how many of a cluster's pairs it has planned.
func (p *Planner) planStale(node contact.Node) (planned int) {
	c := p.clusters[node]
	var busy []*pair
	for one := range c.busy {
		busy = append(busy, one)
	}
	slices.SortFunc(busy, func(a, b *pair) int { return strings.Compare(a.App, b.App) })
	var shipment message.Shipment
	for _, one := range busy {
		if one.stale {
			one.stale, one.gathering = false, false
			p.plan(c, one)
			p.watch(one)
			planned++
		}
		if one.rests() {
			one.history = history{}
			delete(c.busy, one)
		}
		if len(one.Intents)+len(one.Held)+len(one.leads) == 0 && one.Until.IsZero() {
			one.prospects = nil
			p.watch(one)
			delete(c.pairs, one.App)
			delete(c.busy, one)
		}
		shipment.Jobs = append(shipment.Jobs, one.jobs...)
	}
	shipment.Ahead = p.listAhead(node, busy)
	p.node.Ship(node, shipment)
	return planned + len(busy)/4
}

// holder is a pair that has a release.
type holder struct {
	*pair
	carried bool
}

// hold lists a pair's releases among its cluster's.
func (c *cluster) hold(one *pair) {
	for _, release := range one.Held {
		c.holders[release.Short()] = append(c.holders[release.Short()], holder{one, slices.Contains(one.Carried, release)})
	}
}

func (c *cluster) letGo(one *pair) {
	for _, release := range one.Held {
		short := release.Short()
		c.holders[short] = slices.DeleteFunc(c.holders[short], func(h holder) bool { return h.pair == one })
		if len(c.holders[short]) == 0 {
			delete(c.holders, short)
		}
	}
}

// held reports whether the cluster has a release, for any app. What is being carried
// for another counts only if the pair's newest intent was saved after it should have landed.
func (w *planning) held(release digest.Short) bool {
	intents := w.pair.Intents
	return slices.ContainsFunc(w.cluster.holders[release], func(other holder) bool {
		return !other.carried || other.pair == w.pair || len(intents) > 0 && intents[len(intents)-1].Saved.Unix() > other.CarriedUntil
	})
}
