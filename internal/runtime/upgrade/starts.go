package upgrade

import (
	"fmt"
	"time"

	"lodestar/internal/platform/loop"
)

// A program can pass its trial and later fail at every start. One that fails its trial can
// leave data that the program before cannot read. Either way the node then takes turns
// between two programs until one lasts, since the fault may be neither's.
const (
	// mostStarts is how many in a row may fail to last.
	mostStarts = 10
	// mostRounds is how many times mostStarts may fail, if the installed program is below the site's level.
	mostRounds = 10
	// lasting is how long, in wall time, a node must run for its start to have lasted.
	lasting = time.Minute
)

// countStart holds a start against the current program, until Steady or Excuse is called.
// After too many, it makes the spare program the current one.
func (u *Upgrader) countStart() {
	s := &u.mu.state
	if s.Current == s.Spare { // there is only the installed one
		return
	}
	s.Starts++
	if s.Starts > mostStarts {
		problem := fmt.Sprintf("the program passed its trial, and then failed at %d starts in a row", mostStarts)
		if s.Hangs > 0 {
			problem = "the program passed its trial, and then kept hanging"
		}
		if !s.Current.Release.IsZero() {
			s.fail(Failure{Release: s.Current.Release, Generation: s.Generation, Problem: problem})
		}
		u.log.Error("the program keeps failing, so the other one runs", "release", s.Current.Release.Short(), "other", s.Spare.Release.Short())
		s.Current, s.Spare, s.Starts, s.Relapses = s.Spare, s.Current, 1, 0
	}
	u.noteStartsLocked()
}

// putOffFallback keeps an agent from an installed program that is below its site's level, and
// would be given no work. That program counts the starts, so each start that gets here moves the earlier
// ones out of its count: any one may be cut short. It stays the last resort, since it can still be sent an
// upgrade: it takes over after mostRounds, or from a program that hangs, or keeps dying before it gets here.
func (u *Upgrader) putOffFallback() {
	s := &u.mu.state
	if s.Hangs > 0 || s.Current.Release.IsZero() || !s.Spare.Release.IsZero() {
		return
	}
	// They have a file of their own, since the installed program drops the fields of state that it does not know.
	moved, err := load[int](u.disk, startsFile)
	moving := min(s.Starts-1, (mostRounds-1)*mostStarts-moved) // this start may yet be excused
	if err != nil || moving <= 0 {
		return
	}
	before, all := moved+1, moved+s.Starts
	s.Starts -= moving
	u.noteStartsLocked()
	u.noteMovedStarts(moved + moving)
	if all/mostStarts > before/mostStarts {
		u.log.Error("the program keeps failing, and no other here can run the node", "starts", all)
	}
}

func (u *Upgrader) noteMovedStarts(starts int) {
	if was, _ := load[int](u.disk, startsFile); was == starts {
		return
	}
	if err := save(u.disk, startsFile, starts); err != nil {
		u.log.Warn("cannot count the program's starts", "error", err)
	}
}

// Started tells that the node runs. If it lasts, its program is steady.
func (u *Upgrader) Started(l loop.Loop) {
	l.After(loop.Wall(l, lasting), func() { l.Go(u.Steady, func() {}) })
}

// Steady tells that the program works: its node has lasted, or is stopped on purpose.
func (u *Upgrader) Steady() {
	u.mu.Lock()
	defer u.mu.Unlock()
	steady := u.mu.state
	steady.Starts, steady.Hangs, steady.Spare, steady.Current.Steadies = 0, 0, program{}, !steady.Current.Release.IsZero()
	if u.judge == nil && steady != u.mu.state {
		u.mu.state = steady
		u.noteStartsLocked()
	}
	u.noteMovedStarts(0)
}

// Excuse takes back a start that any program would have failed. It reads the
// state afresh, since another process may be running the node.
func (u *Upgrader) Excuse() {
	if now, err := Open(u.disk, u.log); err == nil && u.judge == nil && now.mu.state.Starts > 0 {
		now.mu.state.Starts--
		now.noteStartsLocked()
	}
}

func (u *Upgrader) noteStartsLocked() {
	if err := u.saveLocked(); err != nil { // a full disk must not keep the node down
		u.log.Warn("cannot count the program's starts", "error", err)
	}
}
