package planner

import (
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/builds"
	"lodestar/internal/protocol/message"
)

// betterSuffix ends the key of a patch that replaces a hurried one.
const betterSuffix = "+"

// task is a patch to build.
type task struct {
	order depot.Order
	work  depot.Work
	born  time.Time
	// A merged patch stands for several that exist, and a better one for a hurried one.
	merged, better bool
	// A swift one is larger than those that it stands for, and quicker to apply.
	swift bool
	// forUrgent is as in builds.Task.
	forUrgent bool
	// An unasked patch is to be sent ahead. Like a better one, it takes only an idle computer.
	unasked bool
	// room is the most bytes that such a one may have, if it may be made at less than the best effort.
	room int64
}

func (t task) key() string {
	switch {
	case t.better:
		return keyOf(t.order) + betterSuffix
	case t.swift:
		return keyOf(t.order) + swiftSuffix
	}
	return keyOf(t.order)
}

func (p *Planner) newQueue(config Config) *builds.Queue[*pair] {
	return builds.New(builds.Config[*pair]{
		Loop: p.loop, Depot: p.depot, Group: p.group, Links: p.node, Net: config.Net, Index: config.Index, KeyFor: p.keyFor, DecodeCores: config.DecodeCores,
		ClusterOf: func(one *pair) contact.Node { return one.Cluster },
		Refresh:   p.stale.Slice, Built: p.markStale, Retry: p.replanFor,
	})
}

// want has the leader build a patch, for as long as each plan of the pair asks again.
func (p *Planner) want(one *pair, t task, priority message.Priority) *builds.Build[*pair] {
	return p.builds.Want(one, p.forQueue(t), priority)
}

// hopeless reports whether an order has failed too often to wait for.
func (p *Planner) hopeless(key string) bool { return p.builds.Hopeless(key) }

func (p *Planner) forQueue(t task) builds.Task {
	key, order := t.key(), t.order
	record := func(built depot.Built, done func(error)) {
		e := &edge{
			Key: key, Patch: built.Patch, PatchKey: built.Key, Parts: built.Parts, More: built.More, Born: t.born.UnixMilli(), Repair: len(order.Repair) > 0,
			Merged: t.merged, Plain: order.Plain, Format: formatOf(order), Hurried: built.Hurried, Largest: built.Largest,
		}
		// A patch of a rewrite may have had no use for its base.
		if !order.Base.IsZero() && slices.Contains(built.Bases, order.Base.Short()) {
			e.From = order.Base.Short()
		}
		for _, part := range built.Carried() {
			p.node.Restore(part.ID)
		}
		if !e.More || !p.begun[key].has(built.Patch) {
			p.propose(command{Add: e}, done)
		}
	}
	queued := builds.Task{Key: key, Order: order, Work: t.work, Better: t.better || t.unasked, Optional: t.merged || t.better || t.unasked, ForUrgent: t.forUrgent, Ahead: t.room, Record: record}
	if joinsParts(order) {
		queued.RecordBegun = func(soFar message.Patch) {
			if soFar.More {
				record(depot.Built{Patch: soFar}, nil)
			} else if p.begun[key] != nil {
				p.propose(command{Forget: []string{key}}, nil)
			}
		}
	}
	return queued
}

// SetBuilders gives the addresses of the fleet's builders.
func (p *Planner) SetBuilders(addresses []string) { p.builds.SetBuilders(addresses) }

// Board is the state of the leader's builds. It works on any replica.
func (p *Planner) Board() builds.Board { return p.builds.Board() }

// Unbuilt is about how many bytes the patches that are ordered will take.
func (p *Planner) Unbuilt() int64 { return p.builds.Unbuilt() }

// improve orders a hurried patch again at the best effort, once it is clear that
// it has missed its window or must wait for another. The path takes the new one
// if that is smaller than what is left of the old.
func (w *planning) improve(e *edge) {
	k, known := w.first[e.Patch.Target]
	if !e.Hurried || !known || w.gone[e.Patch.Target] || w.gone[e.From] || w.byKey[e.Key+betterSuffix] != nil || w.hopeless(e.Key+betterSuffix) {
		return
	}
	t := w.taskFor(k, w.release(e.From))
	t.merged, t.better, t.forUrgent, t.born = e.Merged, true, w.priority(k) == message.Urgent, time.UnixMilli(e.Born)
	if t.order.Base.IsZero() && keyOf(t.order) != e.Key {
		t.order.Others = w.others()
	}
	if keyOf(t.order) != e.Key || w.progress(e).Unsent < max(minMergeSaving, e.Patch.Size*3/4) {
		return
	}
	at := func(effort depot.Effort) depot.Estimate {
		order := t.order
		order.Effort = effort
		return w.depot.Estimate(order, t.work)
	}
	// A size far from both estimates says more about the guess than about the effort.
	best := at(depot.Best)
	if min(max(e.Patch.Size, at(depot.Fast).Bytes), at(depot.Raw).Bytes)-best.Bytes < minMergeSaving {
		return
	}
	if left := e.added + best.Make - w.loop.Elapsed(); left > 0 && w.builds.Hurries(w.pair.Cluster, w.forQueue(t), w.priority(k)) {
		w.reviewIn(left)
		return
	}
	w.want(w.pair, t, message.Bulk)
}

func (w *planning) reviewIn(d time.Duration) {
	w.pair.review = true
	w.reviewer.Within(d)
}
