package builds

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// publishGap is the wall time for which the other replicas may show an older board than the leader's.
const publishGap = 250 * time.Millisecond

// Board is the state of the leader's queue, which every replica can show. Its times are Unix milliseconds.
type Board struct {
	Computers []Computer `cbor:"1,keyasint,omitempty"`
	// Builds has those that run, and then those that wait, in order. It leaves out the ones that have a stand-in.
	Builds []Entry `cbor:"2,keyasint,omitempty"`
}

// Computer is one replica's or builder's line.
type Computer struct {
	Name    string `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint,omitempty"`
	// Has is zero for one that cannot be reached, as it has been since Lost.
	Has  depot.Computer `cbor:"3,keyasint"`
	Lost int64          `cbor:"4,keyasint,omitempty"`
	// Making counts its builds.
	Making int `cbor:"5,keyasint,omitempty"`
	// Failures counts those since its last success, and Failure is the latest.
	Failures int    `cbor:"6,keyasint,omitempty"`
	Failure  string `cbor:"7,keyasint,omitempty"`
}

// Entry is one build's line.
type Entry struct {
	_            struct{} `cbor:",toarray"`
	Target, Base digest.Short
	Priority     message.Priority
	// Since is when it began, if it has a Computer, and otherwise when it was ordered.
	Since    int64
	Computer string
	// Takes and Processor are as in depot.Estimate: at its Effort, or while it waits, at the best.
	Effort           depot.Effort
	Takes, Processor time.Duration
}

// need is the patch that a waiter last asked for.
type need struct {
	target, base digest.Short
	priority     message.Priority
}

func (q *Queue[W]) note(waiter W, t Task, priority message.Priority) {
	if !t.Optional {
		q.needs[waiter] = need{t.Order.Target.Short(), t.Order.Base.Short(), priority}
	}
}

// published is the latest board, with what finds a build on it.
type published struct {
	Board
	// stale is set on the leader if the queue has changed since.
	stale bool
	alarm *loop.Alarm
	// from is the replica that sent it.
	from lan.Peer
	// places finds an entry by its releases. running counts the entries that do.
	places  map[[2]digest.Short]int
	running int
}

func (p *published) show(board Board) {
	p.Board, p.stale, p.places, p.running = board, false, map[[2]digest.Short]int{}, 0
	for i, e := range slices.Backward(board.Builds) {
		p.places[[2]digest.Short{e.Target, e.Base}] = i
		if e.Computer != "" {
			p.running++
		}
	}
}

// Board works on any replica. It is empty while no leader tells this one, as one of release 2.0 does not.
func (q *Queue[W]) Board() Board {
	if q.leading && q.board.stale {
		q.board.show(q.draw())
	}
	return q.board.Board
}

func (q *Queue[W]) draw() (board Board) {
	now, making := q.Links.Now(), map[*computer]int{}
	at := func(elapsed time.Duration) int64 { return now.Add(elapsed - q.Loop.Elapsed()).UnixMilli() }
	entry := func(b *Build[W]) Entry {
		return Entry{Target: b.Order.Target.Short(), Base: b.Order.Base.Short(), Priority: b.priority(), Since: at(b.ordered), Takes: b.best.Make, Processor: b.best.Processor}
	}
	for _, id := range slices.Sorted(maps.Keys(q.attempts)) {
		a := q.attempts[id]
		making[a.maker]++
		if !a.build.Optional && a == a.build.attempts[len(a.build.attempts)-1] {
			e := entry(a.build)
			e.Since, e.Computer, e.Effort, e.Takes, e.Processor = a.began.UnixMilli(), a.maker.name(), a.order.Effort, a.takes, 0
			board.Builds = append(board.Builds, e)
		}
	}
	for _, b := range q.inOrder() {
		if !b.Optional && len(b.attempts) == 0 {
			board.Builds = append(board.Builds, entry(b.Build))
		}
	}
	for _, c := range slices.Concat(q.replicas[:], q.builders) {
		line := Computer{Name: c.name(), Address: c.address, Has: c.Computer, Making: making[c], Failures: c.strikes, Failure: c.failure}
		if c.Cores == 0 {
			line.Lost = at(c.lost)
		}
		board.Computers = append(board.Computers, line)
	}
	return board
}

func (q *Queue[W]) publish() {
	for _, c := range q.replicas {
		if q.leading && c.Cores > 0 && c.replica != q.Index {
			q.send(lan.Replica(c.replica), note{Board: new(q.Board())})
		}
	}
}

// Progress is how far the patch that a waiter needs has got.
type Progress struct {
	Entry
	// Ahead counts the builds that will begin before it, if it waits.
	Ahead int
}

// Progress is false unless the waiter has asked for a patch. One that the board does not show yet goes last in its priority.
func (q *Queue[W]) Progress(waiter W) (Progress, bool) {
	n, asked := q.needs[waiter]
	if !asked {
		return Progress{}, false
	}
	builds := q.Board().Builds
	if at, shown := q.board.places[[2]digest.Short{n.target, n.base}]; shown {
		return Progress{builds[at], max(at-q.board.running, 0)}, true
	}
	ahead, _ := slices.BinarySearchFunc(builds[q.board.running:], n.priority+1, func(e Entry, p message.Priority) int { return cmp.Compare(e.Priority, p) })
	return Progress{Entry{Target: n.target, Base: n.base, Priority: n.priority, Since: q.Links.Now().UnixMilli()}, ahead}, true
}

// Backlog is what a board has yet to begin.
type Backlog struct {
	Running, Waiting, Cores int
	// Oldest is when the build that has waited longest was ordered, or zero. Work is how long all would take, on every core, at the best effort.
	Oldest time.Time
	Work   time.Duration
}

// Backlog sums up the board.
func (b Board) Backlog() (sum Backlog) {
	for _, c := range b.Computers {
		sum.Cores += c.Has.Cores
	}
	for _, e := range b.Builds {
		if e.Computer != "" {
			sum.Running++
			continue
		}
		sum.Waiting, sum.Work = sum.Waiting+1, sum.Work+e.Processor/time.Duration(max(sum.Cores, 1))
		if ordered := time.UnixMilli(e.Since); sum.Oldest.IsZero() || ordered.Before(sum.Oldest) {
			sum.Oldest = ordered
		}
	}
	return sum
}
