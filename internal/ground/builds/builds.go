// Package builds decides which patches are made next, on which computer, and at what effort.
//
// The leader's queue gives orders to all three replicas, and through them to builders. Nothing
// in it is replicated: a new leader's planner asks again for whatever the catalogue lacks.
package builds

import (
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// After so many failures, the base is taken to be lost from the ground.
	failuresBeforeFallback = 3
	// overtaking is for how many times its own length a waiting build lets shorter ones pass.
	overtaking = 10
)

// Config is what a queue is made of. W is whatever waits for patches.
type Config[W comparable] struct {
	Loop  loop.Loop
	Depot depot.Ground
	Group Group
	Links Links
	// Net reaches the other replicas, of which this is number Index. Without one, it builds alone.
	Net   lan.Net
	Index int
	// KeyFor is that of every order which has one.
	KeyFor func(plain digest.Sum) message.PatchKey
	// ClusterOf is where a waiter's patches go.
	ClusterOf func(W) contact.Node
	// DecodeCores is how many a cluster decodes a patch with, or zero if that is not known. It may be nil.
	DecodeCores func(contact.Node) int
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
	Survey(l contact.Link) (contact.Survey, bool)
	Ways() *custody.Ways
}

// Task is a patch to build.
type Task struct {
	// Key names the patch. Tasks with one key share a build.
	Key   string
	Order depot.Order
	Work  depot.Work
	// Optional is set if others can do its job. It is then made at its order's effort. Better is set if it is to replace a hurried one.
	Optional, Better bool
	// ForUrgent is set if a better one would be shipped as urgent, though it is made in idle time.
	ForUrgent bool
	// Ahead is set on one of those that is to be sent ahead. It is the most bytes that there is room for.
	Ahead int64
	// Record puts the patch in the catalogue. It is stored on this replica by then.
	Record func(built depot.Built, done func(error))
	// RecordBegun does the same with its first parts, or with none withdraws them. It is nil if the patch may not be cut.
	RecordBegun func(soFar message.Patch)
}

// Build is a task that waits, runs, or has failed.
type Build[W comparable] struct {
	Task
	// waiters are those that need it, and how soon. It has the best of their
	// priorities, and leaves the queue with the last of them.
	waiters map[W]message.Priority
	counts  [message.Bulk + 1]int
	// best is its estimate at the best effort, and rank its place within its priority.
	best          depot.Estimate
	rank, ordered time.Duration
	likeness      likeness
	// attempts has one while it runs, and a second if the first is overdue. recording follows the first to succeed.
	attempts  []*attempt[W]
	recording bool
	lateness  lateness
	// reach is where it may be tried next. Only failures on the leader are counted.
	reach    reach
	failures int
	resting  bool
}

// Queue holds the builds of one ground replica. Only the leader's starts any.
type Queue[W comparable] struct {
	Config[W]
	leading bool
	builds  map[string]*Build[W]
	// queued are the builds that wait for a computer, and attempts those that have one.
	queued   map[*Build[W]]bool
	attempts map[uint64]*attempt[W]
	lastID   uint64
	// orders are the builds that each waiter waits for. needs is the last patch that it asked for, on any replica.
	orders map[W][]*Build[W]
	needs  map[W]need

	replicas   [lan.Replicas]*computer
	builders   []*computer
	weigher    weigher
	usage      usage
	hand       hand
	board      published
	dispatcher *loop.Alarm
}

// New returns an empty queue that does not lead.
func New[W comparable](config Config[W]) *Queue[W] {
	if config.DecodeCores == nil {
		config.DecodeCores = func(contact.Node) int { return 0 }
	}
	q := &Queue[W]{
		Config: config, builds: map[string]*Build[W]{}, queued: map[*Build[W]]bool{}, attempts: map[uint64]*attempt[W]{},
		orders: map[W][]*Build[W]{}, needs: map[W]need{}, hand: hand{},
		weigher: weigher{config.Links, config.DecodeCores, map[contact.Link]booking{}},
	}
	for i := range q.replicas {
		q.replicas[i] = &computer{replica: i}
	}
	q.replicas[q.Index].Computer = q.Depot.Computer()
	q.dispatcher, q.board.alarm = loop.NewAlarm(q.Loop, q.dispatch), loop.NewAlarm(q.Loop, q.publish)
	if q.Net != nil {
		q.Net.Handle(lan.Builds, sessions[W]{q})
	}
	return q
}

// Lead says whether this replica is the leader. Builds that have begun go on either way.
func (q *Queue[W]) Lead(leading bool) {
	if q.leading != leading {
		q.board.show(Board{})
		q.publish() // One that steps down withdraws its board.
		q.leading, q.replicas[q.Index].Computer = leading, q.Depot.Computer()
		q.watchBuilders()
		q.changed()
	}
}

// changed follows anything that may let a build start, or that the board shows.
func (q *Queue[W]) changed() {
	q.dispatcher.Within(0)
	q.board.stale = true
}

func (b *Build[W]) priority() message.Priority {
	for priority, count := range b.counts {
		if count > 0 {
			return message.Priority(priority)
		}
	}
	return message.Bulk
}

func (b *Build[W]) leave(waiter W) {
	b.counts[b.waiters[waiter]]--
	delete(b.waiters, waiter)
}

// spare is the class of the builds that only take an idle computer.
const spare = message.Bulk + 1

// class orders the queue: by priority, and then what has a stand-in.
func (b *Build[W]) class() message.Priority {
	if b.Better || b.lateness == late {
		return spare
	} else if b.Optional && b.priority() != message.Urgent {
		return message.Bulk
	}
	return b.priority()
}

// Hopeless reports whether a task has failed too often to wait for.
func (q *Queue[W]) Hopeless(key string) bool {
	return q.builds[key] != nil && q.builds[key].failures >= failuresBeforeFallback
}

// Running reports whether a build, which may be nil, has begun and not ended.
func (q *Queue[W]) Running(b *Build[W]) bool { return b != nil && (len(b.attempts) > 0 || b.recording) }

// Queued is how many builds wait for a computer.
func (q *Queue[W]) Queued() int { return len(q.queued) }

// Want has the leader build a patch, for as long as the waiter asks again after each Reorder.
// It returns nil on another replica.
func (q *Queue[W]) Want(waiter W, t Task, priority message.Priority) *Build[W] {
	if !q.leading {
		q.note(waiter, t, priority)
		return nil
	}
	b := q.builds[t.Key]
	if b == nil {
		best, now := q.Depot.Estimate(t.Order, t.Work), q.Loop.Elapsed()
		b = &Build[W]{Task: t, waiters: map[W]message.Priority{}, best: best, rank: now + overtaking*best.Make, ordered: now}
		q.builds[t.Key] = b
	}
	// A patch that was ordered to be sent ahead, or to save bytes, must not keep its low class once a deploy needs it.
	if b.Optional && !t.Optional || b.Better && !t.Better {
		b.Optional, b.Better, b.Ahead, b.Record, b.RecordBegun = t.Optional, t.Better, t.Ahead, t.Record, t.RecordBegun
		for _, a := range b.attempts {
			a.review.Within(0)
		}
		q.changed()
	}
	q.Await(waiter, b, priority)
	return b
}

// Await is Want for a build that exists.
func (q *Queue[W]) Await(waiter W, b *Build[W], priority message.Priority) {
	if earlier, waits := b.waiters[waiter]; waits {
		priority = min(priority, earlier)
		b.leave(waiter)
	} else {
		q.orders[waiter] = append(q.orders[waiter], b)
	}
	b.waiters[waiter] = priority
	b.counts[priority]++
	q.note(waiter, b.Task, priority)
	if priority == message.Urgent && !b.Better {
		for _, a := range b.attempts {
			q.hurry(a)
		}
	}
	if !q.Running(b) && !b.resting {
		q.queued[b] = true
		q.changed()
	}
}

// Reorder takes back a waiter's orders. Calling the result drops those that it has not given again.
func (q *Queue[W]) Reorder(waiter W) (done func()) {
	before := q.orders[waiter]
	delete(q.orders, waiter)
	delete(q.needs, waiter)
	for _, b := range before {
		b.leave(waiter)
	}
	return func() {
		for _, b := range before {
			if len(b.waiters) == 0 && q.queued[b] {
				delete(q.queued, b)
				q.forgetIfIdle(b)
				q.changed()
			}
			// One that would only have saved bytes is of no use to a later deploy either.
			if len(b.waiters) == 0 && b.Better && len(b.attempts) > 0 {
				for len(b.attempts) > 0 {
					q.cancel(b.attempts[0])
				}
				q.forgetIfIdle(b)
			}
		}
	}
}

// forgetIfIdle keeps a build that has failed, so that its failures add up.
func (q *Queue[W]) forgetIfIdle(b *Build[W]) {
	if b.failures == 0 && !q.Running(b) {
		delete(q.builds, b.Key)
	}
}

// Installing finds a first install of a release that is being built. Most turn
// out to suit every cluster, so the others wait to see.
func (q *Queue[W]) Installing(target digest.Sum) (found *Build[W]) {
	for _, b := range q.builds {
		installs := b.Order.Target == target && b.Order.Base.IsZero() && len(b.Order.Repair) == 0
		if installs && b.failures == 0 && !b.Optional && (found == nil || b.Key < found.Key) {
			found = b
		}
	}
	return found
}

// Unbuilt is about how many bytes the patches that are ordered will take.
func (q *Queue[W]) Unbuilt() (bytes int64) {
	for _, b := range q.builds {
		if b.failures == 0 {
			bytes += b.best.Bytes
		}
	}
	return bytes
}

// Releases lists, in no order, those that running builds read.
func (q *Queue[W]) Releases() (releases []digest.Sum) {
	for _, a := range q.attempts {
		releases = append(append(releases, a.order.Target, a.order.Base), a.order.Others...)
	}
	return releases
}
