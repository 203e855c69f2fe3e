package builds

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// retryGap is the time between attempts at a build that keeps failing on the leader.
	retryGap = time.Minute
	// failureLife is how long failures are held against an order.
	failureLife = 3 * 24 * time.Hour
	// After so many failures, another replica gets a turn: it may have a release that this one cannot fetch.
	failuresBeforeStuck = 5
	// An attempt on another computer is late after lateFactor times its estimate and lateSlack of wall
	// time, and overdue after lateFactor times that. Estimates are often out by two, and sometimes by ten.
	lateFactor, lateSlack = 4, 30 * time.Second
)

// lateness is that of a build's attempt. A late one is tried again on an idle computer, and an overdue one on any.
type lateness uint8

const (
	onTime lateness = iota
	late
	overdue
)

var errOvertaken = errors.New("it was so slow that another computer made the patch first")

// attempt is one try at a build.
type attempt[W comparable] struct {
	id    uint64
	build *Build[W]
	order depot.Order
	crew
	began time.Time
	takes time.Duration
	alarm loop.Timer
	// chosen is what it was begun as. review has that weighed again.
	chosen choice
	review *loop.Alarm
	booked bookings
	// made is set once only its check is left, and checked once only its copy to the leader is.
	made, checked bool
	// copying is set while its first parts are on their way to the leader.
	copying bool
}

// charge adds the attempt's load to its computers, or with a sign of -1 takes it off.
func (a *attempt[W]) charge(sign int) {
	if a.made {
		a.checker.checks += sign
	} else {
		a.maker.charge(sign*making, a.order.Urgent)
	}
	if a.checker != a.replica {
		a.replica.serving += sign
	}
	a.checker.charge(sign*checking, a.order.Urgent)
}

// laggard is the computer that it waits for.
func (a *attempt[W]) laggard() *computer {
	if a.made && a.checker != a.replica {
		return a.checker
	}
	return a.maker
}

// delayed counts the waiters that cannot do without a build.
func (b *Build[W]) delayed() int {
	if b.Optional {
		return 0
	}
	return len(b.waiters)
}

// waiting is a queued build, with what orders it.
type waiting[W comparable] struct {
	*Build[W]
	class message.Priority
}

func (q *Queue[W]) inOrder() []waiting[W] {
	queue := make([]waiting[W], 0, len(q.queued))
	for b := range q.queued {
		queue = append(queue, waiting[W]{b, b.class()})
	}
	slices.SortFunc(queue, func(a, b waiting[W]) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.rank, b.rank), strings.Compare(a.Key, b.Key))
	})
	return queue
}

func (q *Queue[W]) dispatch() {
	q.Refresh()
	if !q.leading {
		return
	}
	queue := q.inOrder()
	// behind counts, for each class, the waiters of the builds that have yet to be looked at.
	var behind [spare + 1]int
	for _, b := range queue {
		behind[b.class] += b.delayed()
	}
	blocked, pressed := false, sync.OnceValue(func() float64 { return q.pressed(queue) })
	for _, b := range queue {
		behind[b.class] -= b.delayed()
		if b.likeness == likening || b.class == spare && blocked {
			continue
		}
		team := q.place(b.Build, b.class, b.best)
		maker := team.maker
		if maker == nil && !blocked && b.class != spare && q.abandonUnwanted(nil) {
			return // It has asked for another dispatch, which starts from the head of the queue.
		}
		blocked = blocked || maker == nil
		if maker == nil {
			continue
		}
		delayed := behind[message.Routine] + behind[message.Bulk]
		if b.class == message.Urgent {
			delayed = behind[message.Urgent]
		}
		if choice := q.choose(b.Build, q.crowd(delayed, pressed(), b.class)); choice.unlikened {
			q.liken(b.Build)
		} else {
			if better := q.place(b.Build, b.class, depot.Estimate{Bytes: choice.Bytes, Make: min(choice.Make, b.best.Make)}); better.maker != nil {
				team = better
			}
			q.use(choice.Processor, b.delayed(), pressed())
			if b.class != spare {
				q.abandonUnwanted(team.maker)
			}
			q.start(b.Build, choice, team)
		}
	}
	q.board.alarm.Within(loop.Wall(q.Loop, publishGap))
}

// abandonUnwanted stops the builds that nothing waits for any more, on one computer or on all, and reports whether there were any.
// Until their computers are needed they run on, since a release that was withdrawn is often deployed again.
func (q *Queue[W]) abandonUnwanted(on *computer) (found bool) {
	for _, id := range slices.Sorted(maps.Keys(q.attempts)) {
		if a := q.attempts[id]; len(a.build.waiters) == 0 && (on == nil || on == a.maker) {
			q.cancel(a)
			q.forgetIfIdle(a.build)
			found = true
		}
	}
	return found
}

func (q *Queue[W]) cancel(a *attempt[W]) {
	q.end(a)
	q.weigher.unbook(a.booked)
	q.send(lan.Replica(a.replica.replica), note{Cancel: a.id})
}

func (q *Queue[W]) start(b *Build[W], chosen choice, team crew) {
	maker := team.maker
	q.lastID++
	a := &attempt[W]{id: q.lastID, build: b, order: chosen.order, crew: team, began: q.Links.Now(), takes: chosen.Make, chosen: chosen}
	a.order.Urgent, a.order.Builder = b.class() == message.Urgent, maker.address
	// The draw is made only now, since a build may be placed many times before it begins.
	if b.priority() == message.Urgent || b.ForUrgent || a.checker.address != "" && q.Loop.Rand().IntN(sampled) == 0 {
		a.checker = a.replica
	}
	a.order.Checker = a.checker.address
	a.supplied(a.order)
	delete(q.queued, b)
	if len(b.attempts) == 0 {
		a.booked = q.weigher.book(chosen)
	}
	a.review = loop.NewAlarm(q.Loop, func() { q.reconsider(a) })
	a.review.Within(q.reviewGap(a.takes))
	b.attempts, q.attempts[a.id], q.board.stale = append(b.attempts, a), a, true
	a.charge(1)
	cut := inParts(q, a)
	if b.RecordBegun != nil && !cut && len(b.attempts) == 1 {
		b.RecordBegun(message.Patch{})
	}
	if maker != q.replicas[q.Index] && len(b.attempts) == 1 {
		q.watch(a, lateFactor*a.takes+loop.Wall(q.Loop, lateSlack))
	}
	q.Loop.Log().Debug("building", "release", a.order.Target.Short(), "effort", a.order.Effort, "computer", maker.name(), "class", b.class(),
		"waiters", len(b.waiters), "waited", q.Loop.Elapsed()-b.ordered, "takes", a.takes, "bytes", chosen.Bytes, "best", b.best.Bytes)
	q.send(lan.Replica(a.replica.replica), note{Assign: assignmentOf(a.id, a.order, cut)})
}

// watch queues a build again while its only attempt runs on, since a slow computer never fails.
func (q *Queue[W]) watch(a *attempt[W], patience time.Duration) {
	a.alarm = q.Loop.After(patience, func() {
		b := a.build
		if len(b.attempts) > 1 {
			return
		}
		b.lateness++
		if b.lateness == late {
			q.watch(a, (lateFactor-1)*patience)
		}
		b.reach = max(b.reach, replicasOnly)
		if len(b.waiters) > 0 {
			q.queued[b] = true
			q.changed()
		}
	})
}

func (q *Queue[W]) hurry(a *attempt[W]) {
	if !a.order.Urgent {
		a.charge(-1)
		a.order.Urgent, a.checker = true, a.replica
		a.charge(1)
		a.review.Within(0)
		q.send(lan.Replica(a.replica.replica), note{Hurry: a.id})
	}
}

// freeMaker lets a builder begin its next patch while the last is checked.
func (q *Queue[W]) freeMaker(a *attempt[W]) {
	a.charge(-1)
	a.made = true
	a.charge(1)
	q.changed()
}

// end frees an attempt's computers.
func (q *Queue[W]) end(a *attempt[W]) {
	a.charge(-1)
	if a.alarm != nil {
		a.alarm.Stop()
	}
	a.review.Stop()
	delete(q.attempts, a.id)
	a.build.attempts = slices.DeleteFunc(a.build.attempts, func(other *attempt[W]) bool { return other == a })
	q.changed()
}

// hear takes an attempt's result. A patch that another replica has is copied here before anything names it.
func (q *Queue[W]) hear(a *attempt[W], built depot.Built, err error) {
	if err != nil || a.replica == q.replicas[q.Index] {
		q.conclude(a, built, err)
		return
	}
	a.checked = true
	fetchAll(q.Depot, built.Carried(), func(err error) {
		q.Group.NoteStored(err)
		if q.attempts[a.id] == a {
			q.conclude(a, built, err)
		}
	})
}

func (q *Queue[W]) conclude(a *attempt[W], built depot.Built, err error) {
	b, self := a.build, q.replicas[q.Index]
	q.end(a)
	switch {
	case err == nil:
		q.succeed(a, built)
	case a.maker.address != "" && errors.Is(err, depot.ErrBuilder):
		a.maker.doubts = probation
		q.passOver(a, a.maker, replicasOnly, err)
	case a.replica != self:
		q.passOver(a, a.replica, leaderOnly, err)
	case len(b.attempts) == 0:
		q.finish(b, err)
	}
}

func (q *Queue[W]) succeed(a *attempt[W], built depot.Built) {
	b := a.build
	a.maker.strikes, a.maker.failure, a.replica.strikes, a.replica.failure = 0, "", 0, ""
	switch {
	case a.checker == a.replica:
		a.maker.doubts = max(a.maker.doubts-1, 0)
	case built.CheckerFault != "":
		q.Loop.Log().Warn("a builder failed to check a patch, so a replica did", "computer", a.checker.name(), "error", built.CheckerFault)
		a.checker.doubts = probation
		q.strike(a.checker, errors.New(built.CheckerFault))
	}
	for _, other := range slices.Clone(b.attempts) {
		q.cancel(other)
		if other.id < a.id {
			q.strike(other.laggard(), errOvertaken)
		}
	}
	delete(q.queued, b)
	b.recording = true
	b.Record(built, func(err error) {
		b.recording = false
		q.finish(b, err)
	})
}

// passOver gives a build to another computer, after one has failed it.
func (q *Queue[W]) passOver(a *attempt[W], failed *computer, next reach, cause error) {
	q.Loop.Log().Warn("a patch will be made on another computer", "release", a.order.Target.Short(), "computer", failed.name(), "error", cause)
	q.strike(failed, cause)
	a.build.reach = max(a.build.reach, next)
	q.requeue(a.build)
}

func (q *Queue[W]) requeue(b *Build[W]) {
	switch {
	case len(b.attempts) > 0:
	case len(b.waiters) > 0:
		q.queued[b], b.lateness = true, onTime
	default:
		q.forgetIfIdle(b)
	}
}

// lose gives up the attempts of a replica whose session has ended. It does the same.
func (q *Queue[W]) lose(c *computer) {
	for _, id := range slices.Sorted(maps.Keys(q.attempts)) {
		if a := q.attempts[id]; a.replica == c {
			q.end(a)
			q.requeue(a.build)
		}
	}
	q.setComputer(c, depot.Computer{})
}

// finish ends a build that has been recorded, or has failed on the leader.
func (q *Queue[W]) finish(b *Build[W], err error) {
	q.changed()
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
	delete(q.queued, b)
	b.failures, b.resting, b.reach, b.lateness = b.failures+1, true, leaderOnly, onTime
	q.Loop.After(retryGap<<min(b.failures-1, 5)/16, func() {
		b.resting = false
		q.Retry(b.Order.Target.Short())
	})
	q.Loop.After(failureLife, func() {
		if q.builds[b.Key] == b && !q.Running(b) && !q.queued[b] {
			delete(q.builds, b.Key)
		}
	})
}
