package ground

import (
	"runtime"
	"runtime/debug"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
)

const (
	// mostAnswering bounds the questions that are worked on at once, and so their memory.
	mostAnswering = 8
	// snapshotLag is the wall time by which the snapshot follows the ledger while nobody asks.
	// The next reader then has little to wait for, even on a replica that has just become the leader.
	snapshotLag = 2 * time.Second
)

// readers answers questions off the loop, from snapshots of the ledger. Questions
// that are asked together share one, and one is made at a time. Each snapshot's first question
// may read every site, and the rest share what it found. So none is made while questions wait for a worker:
// the longer they wait, the more of them share the next.
type readers struct {
	g *Ground
	// latest belongs to the worker while taking is set.
	latest *ledger.Ledger
	taking bool
	take   *loop.Alarm
	// asked wait for a snapshot, and ready for a worker.
	asked, ready []question
	// pressed is set while one of asked is first.
	pressed   bool
	answering int
	arrivals  *arrivals
	onLoop    loopAnswers
}

type question struct {
	caller api.Caller
	// work runs off the loop, and done on it.
	work    func(status.View)
	done    func()
	sitting *sitting
	// first is set if it waits for no worker.
	first bool
}

// sitting is what the questions of one snapshot share.
type sitting struct {
	view  status.View
	state disk.Frozen
	left  int
}

func newReaders(g *Ground) *readers {
	r := &readers{g: g}
	r.take = loop.NewAlarm(g.loop, r.snapshot)
	return r
}

// Read answers a question from a view that holds everything saved before the call.
// The question runs off the loop, beside others, and must keep nothing of the view.
func Read[T any](g *Ground, caller api.Caller, question func(status.View) (T, error), done func(T, error)) {
	readSoon(g, caller, func() bool { return false }, question, done)
}

// Current gives the time, once this replica knows all that was saved before the call. It waits behind no question.
func Current(g *Ground, done func(time.Time, error)) {
	g.read(func(err error) { done(g.config.Node.Now().UTC().Truncate(time.Second), err) })
}

// Oversee is Read for the leader's own use. It costs no message, and so may be a moment old.
// On any other replica it gives the zero value.
func Oversee[T any](g *Ground, question func(status.View) (T, error), done func(T, error)) {
	if !g.group.Status().Leading || g.ledger.Fleet() == nil {
		var none T
		g.loop.Post(func() { done(none, nil) })
		return
	}
	glance(g, api.Administrator(""), question, done)
}

// glance is Read from whatever this replica has applied.
func glance[T any](g *Ground, caller api.Caller, ask func(status.View) (T, error), done func(T, error)) {
	var value T
	var err error
	g.readers.asked = append(g.readers.asked, question{
		caller: caller, work: func(view status.View) { value, err = answer(g.loop, view, ask) }, done: func() { done(value, err) },
	})
	g.readers.take.Within(0)
}

// askFirst is for the ledger's own work, which no number of readers may hold up.
func (r *readers) askFirst(work func(status.View), done func()) {
	r.asked = append(r.asked, question{caller: api.Administrator(""), work: work, done: done, first: true})
	r.pressed = true
	r.take.Within(0)
}

func (r *readers) waiting() int { return len(r.asked) + len(r.ready) }

func (r *readers) changed() { r.take.Within(loop.Wall(r.g.loop, snapshotLag)) }

func (r *readers) snapshot() {
	if r.taking || len(r.ready) > 0 && !r.pressed {
		return
	}
	g, asked := r.g, r.asked
	news, group := g.ledger.TakeNews(), g.group.Status()
	s := &sitting{view: g.detachedView(), state: g.group.Freeze(ledger.Tag), left: len(asked) + 1}
	mark := ledger.Mark{Epoch: group.Epoch, Index: group.Applied, Entry: digest.Short(g.loop.Rand().Uint64())}
	r.asked, r.pressed, r.taking = nil, false, true
	work := func() {
		r.latest = ledger.Next(r.latest, news, s.state, mark)
		s.view.Ledger, s.view.Noted = r.latest, r.latest.NotedSince
	}
	done := func() {
		for _, q := range asked {
			q.sitting = s
			if q.first {
				r.begin(q)
			} else {
				r.ready = append(r.ready, q)
			}
		}
		r.taking = false
		s.leave()
		r.answer()
	}
	if news.IsNone() {
		work()
		done()
	} else {
		g.loop.Go(work, done)
	}
}

func (s *sitting) leave() {
	s.left--
	if s.left == 0 {
		s.state.Release()
	}
}

func (r *readers) answer() {
	for ; r.answering < mostAnswering && len(r.ready) > 0; r.ready[0], r.ready = (question{}), r.ready[1:] {
		r.begin(r.ready[0])
	}
	if len(r.asked) > 0 {
		r.take.Within(0)
	} else if r.g.ledger.HasNews() {
		r.changed()
	}
}

func (r *readers) begin(q question) {
	r.answering++
	r.g.loop.Go(func() { q.work(r.g.visiting(q.sitting.view).For(q.caller)) }, func() {
		r.answering--
		q.sitting.leave()
		r.answer()
		q.done()
	})
}

// answer lets no mistake in a view end the replica. A view changes nothing that is stored.
func answer[T any](l loop.Loop, view status.View, question func(status.View) (T, error)) (value T, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			l.Log().Error("a question could not be answered", "error", cause, "stack", string(debug.Stack()))
			err = api.Errorf(api.Internal, "the ground could not answer this; its log says why")
		default:
			panic(cause)
		}
	}()
	return question(view)
}

// Status is a linearizable read, in order of app and then cluster.
func (g *Ground) Status(caller api.Caller, query api.Query, done func([]api.Status, error)) {
	ReadRows(g, caller, query, func(view status.View) ([]api.Status, error) { return view.Status(query) }, done)
}
