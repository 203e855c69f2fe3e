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
	if s.Starts++; s.Starts > mostStarts {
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
