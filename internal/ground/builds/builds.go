// Package builds decides which patches are made next, and at what effort.
//
// Nothing in it is replicated. A new leader's planner asks again for whatever
// the catalogue lacks.
package builds

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// retryGap is the time between attempts at a build that failed.
	retryGap = time.Minute
	// failureLife is how long failures are held against an order.
	failureLife = 3 * 24 * time.Hour
	// After so many failures, the base is taken to be lost from the ground.
	failuresBeforeFallback = 3
	// After so many, another replica gets a turn: it may have a release that this one cannot fetch.
	failuresBeforeStuck = 5
	// briefBuild is the wall time within which a build need not wait for long ones to end.
	briefBuild = time.Second
	// overtaking is for how many times its own length a waiting build lets shorter ones pass.
	overtaking = 10
)

// Config is what a queue is made of. W is whatever waits for patches.
type Config[W comparable] struct {
	Loop  loop.Loop
	Depot depot.Ground
	Group Group
	Links Links
	// ClusterOf is where a waiter's patches go.
	ClusterOf func(W) contact.Node
	// Refresh brings the waiters' orders up to date. It is called before any build starts.
	Refresh func()
	// Built is called for each waiter of a patch that has been recorded.
	Built func(W)
	// Retry is called when a failed build of a release may be asked for again.
	Retry func(target digest.Short)
}

// Group is the part of a replica.Group that hears how builds go.
type Group interface {
	NoteStored(err error)
	NoteStuck(stuck bool)
}

// Links is the part of a custody.Node that says how soon a patch would arrive.
type Links interface {
	Now() time.Time
	Route(to contact.Node, leaving time.Time) []schedule.Hop
	Plan() *contact.Plan
}

// Task is a patch to build.
type Task struct {
	// Key names the patch. Tasks with one key share a build.
	Key   string
	Order depot.Order
	Work  depot.Work
	// Better is set if the patch is to replace a hurried one.
	Better bool
	// Record puts the patch in the catalogue.
	Record func(built depot.Built, done func(error))
}

// Build is a task that waits, runs, or has failed.
type Build[W comparable] struct {
	Task
	// waiters are those that need it, and how soon. It has the best of their
	// priorities, and leaves the queue with the last of them.
	waiters map[W]message.Priority
	// takes is its wall time at the best effort, and rank its place within its priority.
	takes, rank time.Duration
	failures    int
	resting     bool
}

// Queue holds the builds of one ground replica. Only the leader's starts any.
type Queue[W comparable] struct {
	Config[W]
	leading bool
	builds  map[string]*Build[W]
	// queued are the builds that wait for a builder, and running those that have one.
	queued, running map[*Build[W]]bool
	// orders are the builds that each waiter waits for.
	orders map[W][]*Build[W]
	// deepest is the greatest recent backlog.
	deepest    depth
	dispatcher *loop.Alarm
}

// New returns an empty queue that does not lead.
func New[W comparable](config Config[W]) *Queue[W] {
	q := &Queue[W]{Config: config, builds: map[string]*Build[W]{}, queued: map[*Build[W]]bool{}, running: map[*Build[W]]bool{}, orders: map[W][]*Build[W]{}}
	q.dispatcher = loop.NewAlarm(q.Loop, q.dispatch)
	return q
}

// Lead says whether this replica is the leader.
func (q *Queue[W]) Lead(leading bool) { q.leading = leading }

func (b *Build[W]) priority() message.Priority {
	best := message.Bulk
	for _, priority := range b.waiters {
		best = min(best, priority)
	}
	return best
}

// class orders the queue: by priority, and then the better patches.
func (b *Build[W]) class() int {
	if b.Better {
		return int(message.Bulk) + 1
	}
	return int(b.priority())
}

// Hopeless reports whether a task has failed too often to wait for.
func (q *Queue[W]) Hopeless(key string) bool {
	return q.builds[key] != nil && q.builds[key].failures >= failuresBeforeFallback
}

// Running reports whether a build has a builder.
func (q *Queue[W]) Running(b *Build[W]) bool { return q.running[b] }

// Queued is how many builds wait for a builder.
func (q *Queue[W]) Queued() int { return len(q.queued) }

// Want has the leader build a patch, for as long as the waiter asks again after each Reorder.
// It returns nil on another replica.
func (q *Queue[W]) Want(waiter W, t Task, priority message.Priority) *Build[W] {
	if !q.leading {
		return nil
	}
	b := q.builds[t.Key]
	if b == nil {
		takes := q.Depot.Estimate(t.Order, t.Work).Make
		b = &Build[W]{Task: t, waiters: map[W]message.Priority{}, takes: takes, rank: q.Loop.Elapsed() + overtaking*takes}
		q.builds[t.Key] = b
	}
	q.Await(waiter, b, priority)
	return b
}

// Await is Want for a build that exists.
func (q *Queue[W]) Await(waiter W, b *Build[W], priority message.Priority) {
	if earlier, waits := b.waiters[waiter]; waits {
		priority = min(priority, earlier)
	} else {
		q.orders[waiter] = append(q.orders[waiter], b)
	}
	if b.waiters[waiter] = priority; !q.running[b] && !b.resting {
		q.queued[b] = true
		q.dispatcher.Within(0)
	}
}

// Reorder takes back a waiter's orders. Calling the result drops those that it has not given again.
func (q *Queue[W]) Reorder(waiter W) (done func()) {
	before := q.orders[waiter]
	delete(q.orders, waiter)
	for _, b := range before {
		delete(b.waiters, waiter)
	}
	return func() {
		for _, b := range before {
			if len(b.waiters) == 0 && q.queued[b] {
				if delete(q.queued, b); b.failures == 0 {
					delete(q.builds, b.Key)
				}
			}
		}
	}
}

// dispatch gives each priority one builder more than the next, and brief builds
// another, so that long builds never hold up more pressing ones.
func (q *Queue[W]) dispatch() {
	q.Refresh()
	builders := q.Depot.Builders()
	if q.backlog() > overrun*builders {
		builders *= 2 // A hurried build keeps one core busy, and may wait for memory.
	}
	if !q.leading || len(q.running) > builders+1 {
		return
	}
	queue := slices.SortedFunc(maps.Keys(q.queued), func(a, b *Build[W]) int {
		return cmp.Or(cmp.Compare(a.class(), b.class()), cmp.Compare(a.rank, b.rank), strings.Compare(a.Key, b.Key))
	})
	for _, b := range queue {
		limit := builders + 1 - int(b.priority())
		if b.takes <= loop.Wall(q.Loop, briefBuild) {
			limit++
		}
		// A better patch takes long, and has a stand-in. It waits for an idle ground, and leaves most of that free.
		if b.Better {
			limit = max(1, builders/4)
		}
		if len(q.running) < limit {
			q.start(b)
		}
	}
}

func (q *Queue[W]) start(b *Build[W]) {
	delete(q.queued, b)
	order := b.Order
	if !b.Better {
		backlog := q.backlog()
		for waiter, priority := range b.waiters {
			order.Effort = max(order.Effort, q.effort(q.ClusterOf(waiter), b.Task, priority, backlog))
		}
	}
	q.running[b] = true
	q.Depot.Build(order, func(built depot.Built, err error) {
		if q.Group.NoteStored(err); err != nil {
			q.finish(b, err)
			return
		}
		b.Record(built, func(err error) { q.finish(b, err) })
	})
}

func (q *Queue[W]) finish(b *Build[W], err error) {
	delete(q.running, b)
	q.dispatcher.Within(0)
	if b.failures >= failuresBeforeStuck {
		q.Group.NoteStuck(err != nil)
	}
	if err == nil {
		delete(q.builds, b.Key)
		for waiter := range b.waiters {
			q.Built(waiter)
		}
		return
	}
	q.Loop.Log().Warn("a patch could not be built", "release", b.Order.Target.Short(), "error", err)
	b.failures, b.resting = b.failures+1, true
	q.Loop.After(retryGap<<min(b.failures-1, 5)/16, func() {
		b.resting = false
		q.Retry(b.Order.Target.Short())
	})
	q.Loop.After(failureLife, func() {
		if q.builds[b.Key] == b && !q.running[b] && !q.queued[b] {
			delete(q.builds, b.Key)
		}
	})
}

// Installing finds a first install of a release that is being built. Most turn
// out to suit every cluster, so the others wait to see.
func (q *Queue[W]) Installing(target digest.Sum) (found *Build[W]) {
	for _, b := range q.builds {
		if b.failures == 0 && !b.Better && b.Order.Target == target && b.Order.Base.IsZero() && len(b.Order.Repair) == 0 && (found == nil || b.Key < found.Key) {
			found = b
		}
	}
	return found
}

// Unbuilt is about how many bytes the patches that are ordered will take.
func (q *Queue[W]) Unbuilt() (bytes int64) {
	for _, b := range q.builds {
		if b.failures == 0 {
			bytes += q.Depot.Estimate(b.Order, b.Work).Bytes
		}
	}
	return bytes
}

// Releases lists, in no order, those that running builds read.
func (q *Queue[W]) Releases() (releases []digest.Sum) {
	for b := range q.running {
		releases = append(append(releases, b.Order.Target, b.Order.Base), b.Order.Others...)
	}
	return releases
}
