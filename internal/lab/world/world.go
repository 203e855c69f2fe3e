// Package world runs many nodes in one goroutine under virtual time.
//
// It implements the seams: a loop.Loop for each process, a lan.Net for each
// site, and a disk.KV and disk.Blobs that lose unsynced writes. One seed gives
// one history. An idle process costs nothing. A Part plays on another core.
//
//	w := world.New(seed)
//	site := w.NewSite("ground")
//	host := site.Add(lan.Replica(0), func(p *world.Process) { start(p, p.KV(), p.Net()) })
//	host.Start()
//	w.Run(time.Minute)
//	host.Kill()
package world

import (
	"fmt"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"lodestar/internal/platform/loop"
)

// Epoch is what a right clock shows at time zero.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// livelock is how many callbacks may run at one instant.
const livelock = 1_000_000

// World is a virtual clock and everything that waits on it.
type World struct {
	seed    uint64
	rand    *rand.Rand
	now     time.Duration
	queue   queue
	written recent

	events       uint64
	instantBegan uint64 // events when time last moved
	running      *Process

	parts parts
	// place is a part's index in its whole. letters and failure are what it has for the end of the round.
	place   int
	letters []letter
	failure string

	logOutput io.Writer
	logged    func(host string) bool
}

// New returns an empty world at time zero.
func New(seed uint64) *World { return NewEarly(seed, 0) }

// NewEarly returns an empty world some time before zero, in which to set it up.
func NewEarly(seed uint64, by time.Duration) *World {
	w := &World{seed: seed, now: -by}
	w.rand = w.NewRand("world")
	return w
}

// NewRand returns randomness that depends only on the seed and on name, so
// that drawing more in one part of a run does not disturb the others.
func (w *World) NewRand(name string) *rand.Rand {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // a hash never fails
	mixed := rand.NewPCG(w.seed, hash.Sum64())
	return rand.New(rand.NewPCG(mixed.Uint64(), mixed.Uint64()))
}

// Now is the true time since Epoch.
func (w *World) Now() time.Duration { return w.now }

// Events counts the callbacks run so far.
func (w *World) Events() uint64 {
	events := w.events
	for _, part := range w.parts.worlds {
		events += part.events
	}
	return events
}

// Running is the host whose callback is running, or nil.
func (w *World) Running() *Host {
	if w.running == nil {
		return nil
	}
	return w.running.host
}

// After calls f after d, outside any process, so that no fault affects it.
func (w *World) After(d time.Duration, f func()) loop.Timer { return w.schedule(nil, w.now+d, f) }

// At calls f when Now is t, or at once if that is past.
func (w *World) At(t time.Duration, f func()) loop.Timer { return w.schedule(nil, t, f) }

// Run plays everything due in the next d.
func (w *World) Run(d time.Duration) {
	w.RunUntil(d, func() bool { return false })
}

// RunUntil plays until done holds or limit has passed, and reports whether
// done holds. It asks after every callback, or with parts, after every round.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	if len(w.parts.worlds) > 0 {
		return w.runApart(w.now+limit, done)
	}
	return w.runUntil(w.now+limit, done)
}

func (w *World) runUntil(end time.Duration, done func() bool) bool {
	for !done() {
		e := w.queue.pop(w.now, end)
		if e == nil {
			w.now = end
			return done()
		}
		w.play(e)
	}
	return true
}

func (w *World) play(e *event) {
	if e.at > w.now {
		w.now, w.instantBegan = e.at, w.events
	}
	f, p := e.f, e.process
	switch {
	case f == nil || p != nil && p.dead:
		return
	case p != nil && p.host.paused:
		p.backlog = append(p.backlog, e)
		return
	}
	w.running = p
	w.events++
	e.f = nil
	f()
	w.running = nil
}

func (w *World) schedule(p *Process, at time.Duration, f func()) *event {
	if at <= w.now && w.events-w.instantBegan > livelock {
		panic("world: callbacks keep posting each other, and time stands still")
	}
	e := &event{queue: &w.queue, at: max(at, w.now), process: p, f: f}
	w.queue.push(e, w.now)
	return e
}

// between draws a duration from low up to high.
func (w *World) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)))
}

// LogTo prints, with the true virtual time, the logs of the hosts that chosen
// accepts, or of all if it is nil. It applies to processes started afterwards.
// A test passes t.Output().
func (w *World) LogTo(output io.Writer, chosen func(host string) bool) {
	w.logOutput, w.logged = output, chosen
}

// Logger returns the logger for a host, or for a named part of the lab.
func (w *World) Logger(name string) *slog.Logger {
	if w.logOutput == nil || w.logged != nil && !w.logged(name) {
		return slog.New(slog.DiscardHandler)
	}
	stamp := func(groups []string, a slog.Attr) slog.Attr {
		if len(groups) == 0 && a.Key == slog.TimeKey {
			return slog.String("t", fmt.Sprintf("%.3f", w.now.Seconds()))
		}
		return a
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: stamp}
	return slog.New(slog.NewTextHandler(w.logOutput, options)).With("host", name)
}
