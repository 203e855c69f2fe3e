package world

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// parts are worlds that play beside a whole, on other cores. None can affect another sooner than
// the lookahead, so each plays that long alone, and then they exchange letters in a fixed order.
// The history therefore does not depend on the number of cores.
type parts struct {
	lookahead time.Duration
	worlds    []*World
	// due has the time of each one's next event, so that an idle part is not even looked at.
	due []time.Duration
}

// letter is a callback for another world.
type letter struct {
	to *World
	at time.Duration
	f  func()
}

// Part adds a world with its own clock and randomness, which plays whenever w does. Its callbacks
// must reach other worlds only by Send, and nothing that it sends may be due sooner than lookahead.
func (w *World) Part(name string, lookahead time.Duration) *World {
	part := &World{seed: w.seed, rand: w.NewRand("world/" + name), now: w.now, place: len(w.parts.worlds), logOutput: w.logOutput, logged: w.logged}
	if part.place == 0 || lookahead < w.parts.lookahead {
		w.parts.lookahead = lookahead
	}
	w.parts.worlds, w.parts.due = append(w.parts.worlds, part), append(w.parts.due, never)
	return part
}

// Send calls f in a world at t. In another world than w, it is late by up to the lookahead if t is sooner than that.
func (w *World) Send(to *World, t time.Duration, f func()) {
	if to == w {
		w.At(t, f)
	} else {
		w.letters = append(w.letters, letter{to, t, f})
	}
}

// runApart is RunUntil for a world with parts.
func (w *World) runApart(end time.Duration, done func() bool) bool {
	w.post(w)
	for i, part := range w.parts.worlds {
		w.parts.due[i] = part.queue.due(part.now)
	}
	for !done() {
		first := min(w.queue.due(w.now), slices.Min(w.parts.due))
		if first > end {
			w.now = end
			break
		}
		w.playRound(min(end, first+w.parts.lookahead))
	}
	for _, part := range w.parts.worlds {
		part.now = w.now
	}
	return done()
}

// playRound plays the whole and each part until end, and then delivers their letters.
func (w *World) playRound(end time.Duration) {
	busy := []*World{w}
	for i, due := range w.parts.due {
		if due <= end {
			busy = append(busy, w.parts.worlds[i])
		}
	}
	w.Each(len(busy), func(i int) { busy[i].playAlone(end) })
	for _, part := range busy[1:] {
		w.parts.due[part.place] = part.queue.due(part.now)
	}
	for _, from := range busy {
		if from.failure != "" {
			w.running = from.running
			panic(from.failure)
		}
		w.post(from)
	}
}

// Each calls work for each number below count. In a world with parts, it does so on all cores.
func (w *World) Each(count int, work func(int)) {
	var taken atomic.Int64
	take := func() {
		for i := int(taken.Add(1)); i <= count; i = int(taken.Add(1)) {
			work(i - 1)
		}
	}
	var workers sync.WaitGroup
	for range min(count, w.cores()) - 1 {
		workers.Go(take)
	}
	take()
	workers.Wait()
}

// cores is one while logs are printed, so that their lines keep an order.
func (w *World) cores() int {
	if w.logOutput != nil || len(w.parts.worlds) == 0 {
		return 1
	}
	return runtime.GOMAXPROCS(0)
}

// playAlone keeps a panic for the goroutine that called Run.
func (w *World) playAlone(end time.Duration) {
	defer func() {
		if cause := recover(); cause != nil {
			w.failure = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
	}()
	w.runUntil(end, func() bool { return false })
}

func (w *World) post(from *World) {
	for _, l := range from.letters {
		at := max(l.at, w.now)
		l.to.At(at, l.f)
		if l.to != w {
			w.parts.due[l.to.place] = min(w.parts.due[l.to.place], at)
		}
	}
	from.letters = nil
}
