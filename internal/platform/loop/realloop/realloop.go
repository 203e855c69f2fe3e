// Package realloop is loop.Loop in a real process.
package realloop

import (
	"container/heap"
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/platform/cores"
	"lodestar/internal/platform/loop"
)

// Config sets fleet time. Its zero value is the system clock.
type Config struct {
	// Now tells fleet time, which runs Speed times faster than the wall clock.
	Now   func() time.Time
	Speed float64
	Log   *slog.Logger
}

// Loop runs callbacks on the goroutine that calls Run. Before that, the
// goroutine that made it counts as the loop.
type Loop struct {
	config  Config
	started time.Time
	rand    *rand.Rand
	timers  timers
	set     uint64 // timers ever set
	spare   []*slice
	use     Use
	// spareDue is the use.Busy from which no post or timer passes a slice.
	spareDue time.Duration

	wake chan struct{}
	mu   struct {
		sync.Mutex
		posted []func()
	}
}

var _ loop.Loop = (*Loop)(nil)

// New returns a loop that is not yet running.
func New(config Config) *Loop {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Speed == 0 {
		config.Speed = 1
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	return &Loop{
		config: config, started: time.Now(), spareDue: 2 * spareRound,
		rand: rand.New(rand.NewChaCha8(seed)), wake: make(chan struct{}, 1),
	}
}

// Run calls callbacks until ctx ends.
func (l *Loop) Run(ctx context.Context) {
	for ctx.Err() == nil {
		l.mu.Lock()
		posted := l.mu.posted
		l.mu.posted = nil
		l.mu.Unlock()
		for _, f := range posted {
			l.pressingTurn(f)
		}
		if l.runTimers() || l.runSpare() {
			continue
		}
		l.sleep(ctx)
	}
}

// sleep takes a new timer each time. The runtime looks at all of a process's timers when one is
// brought forward, and the lab's stand-in for a wide fleet has tens of thousands of loops.
func (l *Loop) sleep(ctx context.Context) {
	var due <-chan time.Time
	if len(l.timers) > 0 {
		timer := time.NewTimer(time.Duration(float64(l.timers[0].due-l.Elapsed()) / l.config.Speed))
		defer timer.Stop()
		due = timer.C
	}
	select {
	case <-ctx.Done():
	case <-l.wake:
	case <-due:
	}
}

// LongTurn is the wall time that no callback should take, since all else waits for it.
const LongTurn = 100 * time.Millisecond

// Use is how busy a loop has been, in wall time.
type Use struct {
	Busy      time.Duration
	LongTurns int
}

// Use is called on the loop.
func (l *Loop) Use() Use { return l.use }

func (l *Loop) turn(f func()) {
	began := time.Since(l.started)
	f()
	took := time.Since(l.started) - began
	l.use.Busy += took
	if took > LongTurn {
		l.use.LongTurns++
		l.config.Log.Debug("a turn of the loop was long", "took", took, "callback", runtime.FuncForPC(reflect.ValueOf(f).Pointer()).Name())
	}
}

// Now is fleet time. It may be called from any goroutine.
func (l *Loop) Now() time.Time { return l.config.Now().UTC() }

// Elapsed is fleet time since New. It may be called from any goroutine.
func (l *Loop) Elapsed() time.Duration { return loop.Wall(l, time.Since(l.started)) }

// Speed is how many times faster fleet time runs than the wall clock.
func (l *Loop) Speed() float64 { return l.config.Speed }

// Rand is seeded by the operating system.
func (l *Loop) Rand() *rand.Rand { return l.rand }

// Log is the node's logger.
func (l *Loop) Log() *slog.Logger { return l.config.Log }

// Post calls f on the loop. It never blocks.
func (l *Loop) Post(f func()) {
	l.mu.Lock()
	l.mu.posted = append(l.mu.posted, f)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Go runs work on a goroutine of its own, and then done on the loop.
func (l *Loop) Go(work, done func()) {
	go func() {
		work()
		l.Post(done)
	}()
}

// Visit runs f on the loop, and waits. It never returns once the loop has stopped.
func (l *Loop) Visit(f func()) {
	done := make(chan struct{})
	loop.PostSpare(l, func() {
		f()
		close(done)
	})
	<-done
}

// slice has no function once it is stopped.
type slice struct{ f func() }

func (s *slice) Stop() { s.f = nil }

// Spare calls f after the earlier slices. Posts and timers pass those that wait.
func (l *Loop) Spare(f func()) loop.Timer {
	l.spare = append(l.spare, &slice{f})
	return l.spare[len(l.spare)-1]
}

// spareRound is the wall time after which slices give way. Tiny ones would otherwise each wait for a whole round.
const spareRound = 2 * time.Millisecond

// runTimers gives way after a round. A release to all sites wakes thousands of links at once, and the log's messages must pass them.
func (l *Loop) runTimers() (more bool) {
	for now, until := l.Elapsed(), l.use.Busy+spareRound; len(l.timers) > 0 && l.timers[0].due <= now; {
		if l.use.Busy > until {
			return true
		}
		t := l.timers[0]
		t.Stop()
		l.pressingTurn(t.f)
	}
	return false
}

// pressingTurn is for a post or a timer. While slices wait, those take twice as long as the last slices did, and no longer.
// Datagrams are among the slices, so a loop whose every round was long would otherwise hear next to nothing.
func (l *Loop) pressingTurn(f func()) {
	l.turn(f)
	if len(l.spare) > 0 && l.use.Busy > l.spareDue {
		l.runSpare()
	}
}

func (l *Loop) runSpare() (more bool) {
	began := l.use.Busy
	for until, left := began+spareRound, len(l.spare); left > 0 && l.use.Busy < until; left-- {
		f := l.spare[0].f
		l.spare[0], l.spare = nil, l.spare[1:]
		if f != nil {
			l.turn(f)
		}
	}
	l.spareDue = l.use.Busy + 2*max(l.use.Busy-began, spareRound)
	return len(l.spare) > 0
}

// Each takes part in the work, so a busy computer makes it no slower than a plain loop.
func (*Loop) Each(count int, work func(int)) {
	// Fewer are not worth waking a core for. More may each be long, as the copy of a region is.
	const leastShared = 4
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(count)
	take := func() {
		for i := int(taken.Add(1)); i <= count; i = int(taken.Add(1)) {
			work(i - 1)
			left.Done()
		}
	}
	for helpers := min(count, cores.Count()) - 1; helpers > 0 && count >= leastShared; helpers-- {
		go take()
	}
	take()
	left.Wait()
}

// never is longer than any process runs, and short enough not to overflow.
const never = 100 * 365 * 24 * time.Hour

// After calls f once d of fleet time has elapsed.
func (l *Loop) After(d time.Duration, f func()) loop.Timer {
	l.set++
	// A timer is never due at once, or a chain of them could starve the posts.
	t := &timer{heap: &l.timers, due: l.Elapsed() + min(max(d, 1), never), order: l.set, f: f}
	heap.Push(&l.timers, t)
	return t
}

type timer struct {
	heap  *timers
	index int // -1 once it has left the heap
	due   time.Duration
	order uint64
	f     func()
}

func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.heap, t.index)
	}
}

// timers is a heap, with the earliest first.
type timers []*timer

func (h *timers) Len() int { return len(*h) }

func (h *timers) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.due < b.due || a.due == b.due && a.order < b.order
}

func (h *timers) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (h *timers) Push(x any) {
	t, _ := x.(*timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timers) Pop() any {
	s, last := *h, len(*h)-1
	t := s[last]
	s[last], t.index, *h = nil, -1, s[:last]
	return t
}
