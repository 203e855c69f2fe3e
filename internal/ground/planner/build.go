package planner

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// retryGap is the time between attempts at a build that failed.
	retryGap = time.Minute
	// After so many failures, the base is taken to be lost from the ground.
	failuresBeforeFallback = 3
	// After so many, another replica gets a turn: it may have a release that this one cannot fetch.
	failuresBeforeStuck = 5
	// briefBuild is the wall time within which a build need not wait for long ones to end.
	briefBuild = time.Second
	// overtaking is for how many times its own length a waiting build lets shorter ones pass.
	overtaking = 10
)

// task is a patch to build.
type task struct {
	order depot.Order
	work  depot.Work
	born  time.Time
	// A merged patch stands for several that exist, and a better one for a hurried one.
	merged, better bool
}

func (t task) key() string {
	if t.better {
		return keyOf(t.order) + betterSuffix
	}
	return keyOf(t.order)
}

// build is a task that waits, runs, or has failed.
type build struct {
	task
	key string
	// waiters are the pairs that need it, and how soon. It has the best of their
	// priorities, and leaves the queue with the last of them.
	waiters map[*pair]message.Priority
	// takes is its wall time at the best effort, and rank its place within its priority.
	takes, rank time.Duration
	failures    int
	resting     bool
}

func (b *build) priority() message.Priority {
	best := message.Bulk
	for _, priority := range b.waiters {
		best = min(best, priority)
	}
	return best
}

// class orders the queue: by priority, and then the better patches.
func (b *build) class() int {
	if b.better {
		return int(message.Bulk) + 1
	}
	return int(b.priority())
}

// hopeless reports whether an order has failed too often to wait for.
func (p *Planner) hopeless(key string) bool {
	return p.builds[key] != nil && p.builds[key].failures >= failuresBeforeFallback
}

// want has the leader build a patch, for as long as each plan of the pair asks again.
func (p *Planner) want(one *pair, t task, priority message.Priority) *build {
	if !p.leading {
		return nil
	}
	key := t.key()
	b := p.builds[key]
	if b == nil {
		takes := p.depot.Estimate(t.order, t.work).Make
		b = &build{task: t, key: key, waiters: map[*pair]message.Priority{}, takes: takes, rank: p.loop.Elapsed() + overtaking*takes}
		p.builds[key] = b
	}
	p.await(one, b, priority)
	return b
}

func (p *Planner) await(one *pair, b *build, priority message.Priority) {
	if earlier, waits := b.waiters[one]; waits {
		priority = min(priority, earlier)
	} else {
		one.orders = append(one.orders, b)
	}
	if b.waiters[one] = priority; !p.running[b] && !b.resting {
		p.queued[b] = true
		p.dispatcher.Within(0)
	}
}

// reorder takes back a pair's orders. Calling the result drops those that it has not given again.
func (p *Planner) reorder(one *pair) (done func()) {
	before := one.orders
	one.orders = nil
	for _, b := range before {
		delete(b.waiters, one)
	}
	return func() {
		for _, b := range before {
			if len(b.waiters) == 0 && p.queued[b] {
				if delete(p.queued, b); b.failures == 0 {
					delete(p.builds, b.key)
				}
			}
		}
	}
}

// dispatch gives each priority one builder more than the next, and brief builds
// another, so that long builds never hold up more pressing ones.
func (p *Planner) dispatch() {
	p.planStale()
	builders := p.depot.Builders()
	if p.backlog() > overrun*builders {
		builders *= 2 // A hurried build keeps one core busy, and may wait for memory.
	}
	if !p.leading || len(p.running) > builders+1 {
		return
	}
	queue := slices.SortedFunc(maps.Keys(p.queued), func(a, b *build) int {
		return cmp.Or(cmp.Compare(a.class(), b.class()), cmp.Compare(a.rank, b.rank), strings.Compare(a.key, b.key))
	})
	for _, b := range queue {
		limit := builders + 1 - int(b.priority())
		if b.takes <= loop.Wall(p.loop, briefBuild) {
			limit++
		}
		// A better patch takes long, and has a stand-in. It waits for an idle ground, and leaves most of that free.
		if b.better {
			limit = max(1, builders/4)
		}
		if len(p.running) < limit {
			p.start(b)
		}
	}
}

func (p *Planner) start(b *build) {
	delete(p.queued, b)
	order := b.order
	if !b.better {
		backlog := p.backlog()
		for one, priority := range b.waiters {
			order.Effort = max(order.Effort, p.effort(one.Cluster, b.task, priority, backlog))
		}
	}
	p.running[b] = true
	p.depot.Build(order, func(built depot.Built, err error) {
		if p.group.NoteStored(err); err != nil {
			p.finish(b, err)
			return
		}
		e := &edge{
			Key: b.key, Patch: built.Patch, PatchKey: built.Key, Born: b.born.UnixMilli(), Repair: len(order.Repair) > 0,
			Merged: b.merged, Plain: order.Plain, Format: formatOf(order), Hurried: built.Hurried, Dearest: built.Dearest,
		}
		// A patch of a rewrite may have had no use for its base.
		if !order.Base.IsZero() && slices.Contains(built.Bases, order.Base.Short()) {
			e.From = order.Base.Short()
		}
		p.node.Restore(built.ID)
		p.propose(command{Add: e}, func(err error) { p.finish(b, err) })
	})
}

func (p *Planner) finish(b *build, err error) {
	delete(p.running, b)
	p.dispatcher.Within(0)
	if b.failures >= failuresBeforeStuck {
		p.group.NoteStuck(err != nil)
	}
	if err == nil {
		delete(p.builds, b.key)
		for one := range b.waiters {
			p.markStale(one)
		}
		return
	}
	p.loop.Log().Warn("a patch could not be built", "release", b.order.Target.Short(), "error", err)
	b.failures, b.resting = b.failures+1, true
	p.loop.After(retryGap<<min(b.failures-1, 5)/16, func() {
		b.resting = false
		p.replanFor(b.order.Target.Short())
	})
	p.loop.After(patchLife, func() {
		if p.builds[b.key] == b && !p.running[b] && !p.queued[b] {
			delete(p.builds, b.key)
		}
	})
}

// installing finds a first install of a release that is being built. Most turn
// out to suit every cluster, so the others wait to see.
func (p *Planner) installing(target digest.Sum) (found *build) {
	for _, b := range p.builds {
		if b.failures == 0 && !b.better && b.order.Target == target && b.order.Base.IsZero() && len(b.order.Repair) == 0 && (found == nil || b.key < found.key) {
			found = b
		}
	}
	return found
}

// Unbuilt is about how many bytes the patches that are ordered will take.
func (p *Planner) Unbuilt() (bytes int64) {
	for _, b := range p.builds {
		if b.failures == 0 {
			bytes += p.depot.Estimate(b.order, b.work).Bytes
		}
	}
	return bytes
}
