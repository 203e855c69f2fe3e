// Package loop is the seam between protocol logic and time.
//
// Each node's logic runs on one Loop, one callback at a time, so it needs no
// locks. It must not block, start goroutines, read the system clock, use
// global randomness, or let the order of a map decide an effect. Then the same
// code runs in a real process and, repeatably, in the simulator.
package loop

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"time"
)

// Loop runs a node's callbacks. Only Post and Visit may be called from off the loop.
type Loop interface {
	// Now is fleet time by this node's clock. It may be wrong, and may step.
	Now() time.Time
	// Elapsed is fleet time since the node started. It never steps.
	Elapsed() time.Duration
	// Speed is how many times faster fleet time runs than the wall clock.
	Speed() float64
	// After calls f once d of fleet time has elapsed.
	After(d time.Duration, f func()) Timer
	// Post calls f soon, after the current callback and earlier posts.
	Post(f func())
	// Spare calls f for one slice of bulk work. Slices take turns, and whatever is
	// posted or due passes them, for up to two thirds of the loop's time.
	Spare(f func()) Timer
	// Each calls work with every number below count, on several cores, and waits.
	// The calls may read the loop's state, and each writes only what is its own.
	Each(count int, work func(int))
	// Go runs work off the loop and then done on it. work may block, and must
	// not touch the loop's state.
	Go(work, done func())
	// Visit is for such work. It runs f on the loop as Spare does, and waits for that.
	Visit(f func())
	// Rand is the node's randomness. It differs on every start.
	Rand() *rand.Rand
	// Log is the node's logger.
	Log() *slog.Logger
}

// Timer is a callback that has not run yet.
type Timer interface {
	// Stop ensures that the callback does not run. It is harmless afterwards.
	Stop()
}

// Wall converts a wall-clock duration, such as a LAN timeout, to fleet time.
func Wall(l Loop, d time.Duration) time.Duration {
	return time.Duration(float64(d) * l.Speed())
}

// PostSpare is Spare from off the loop.
func PostSpare(l Loop, f func()) { l.Post(func() { l.Spare(f) }) }

// Alarm calls one function at the earliest time that anyone has asked for.
type Alarm struct {
	loop  Loop
	ring  func()
	timer Timer
	due   time.Duration
}

// NewAlarm returns an alarm that is not set.
func NewAlarm(l Loop, ring func()) *Alarm { return &Alarm{loop: l, ring: ring} }

// Within makes the alarm ring after d, unless it is set to ring sooner.
func (a *Alarm) Within(d time.Duration) {
	// A wrong clock can ask for centuries. The sum would wrap, and no later call could bring it forward.
	d = min(d, math.MaxInt64/2)
	due := a.loop.Elapsed() + d
	if a.timer != nil && a.due <= due {
		return
	}
	a.Stop()
	a.due = due
	a.timer = a.loop.After(d, a.fire)
}

// Spare makes the alarm ring as Loop.Spare does, unless it is due already. Within(0) does not hurry it then.
func (a *Alarm) Spare() {
	if now := a.loop.Elapsed(); a.timer == nil || a.due > now {
		a.Stop()
		a.due, a.timer = now, a.loop.Spare(a.fire)
	}
}

func (a *Alarm) fire() {
	a.timer = nil
	a.ring()
}

// Stop clears the alarm.
func (a *Alarm) Stop() {
	if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
}
