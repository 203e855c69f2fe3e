package upgrade

import (
	"context"
	"fmt"
	"time"

	"lodestar/internal/platform/wait"
)

const (
	// firstPatience is how long, in wall time, a node may stand still. Each hang in a row
	// doubles it, so that a start which only takes long gets through in the end.
	firstPatience, mostPatienceDoublings = 10 * time.Minute, 8
	hangPoll                             = 10 * time.Second
	// A program is given up at its third hang, unless it has run for forgivenAfter between them.
	mostHangs, forgivenAfter = 3, 24 * time.Hour
	startsPerHang            = mostStarts/mostHangs + 1
	// noteRunEvery is the most running that a restart keeps from counting towards forgivenAfter.
	noteRunEvery = 10 * time.Minute
)

// AwaitHang returns an error once the node's loop has long run nothing that it was posted, as
// it starts, runs or stops. The hang is then counted, and the caller must Restart. It is nil
// when ctx ends, and at once where there is no other program to change to.
//
// probe returns when the disk has answered. Time in which that hangs, or the
// computer is frozen, is not held against the program.
func (u *Upgrader) AwaitHang(ctx context.Context, post func(func()), probe func()) error {
	u.mu.Lock()
	s := u.mu.state
	u.mu.Unlock()
	if s.Current == s.Spare && u.judge == nil {
		return nil
	}
	patience := firstPatience << min(s.Hangs, mostPatienceDoublings)
	ran := make(chan struct{}, 1)
	var running, noted time.Duration
	for still := time.Duration(0); still < patience; {
		if still == 0 {
			post(func() { ran <- struct{}{} })
		} else {
			probe()
		}
		if !wait.For(ctx, hangPoll) {
			return nil
		}
		select {
		case <-ran:
			still, running = 0, running+hangPoll
			if running-noted >= noteRunEvery && u.noteRun(running-noted) {
				noted = running
			}
		default:
			still += hangPoll
		}
	}
	// What hangs may hold the lock, so the state is read afresh.
	if now, err := Open(u.disk, u.log); err == nil && u.judge == nil {
		now.mu.state.Ran += running - noted
		now.mu.state.countHang(running)
		now.countStart()
	}
	return fmt.Errorf("the node has stood still for %v", patience)
}

// noteRun stores some more running, for as long as earlier hangs are held against the program.
// It is false if the state is busy: what hangs may hold the lock.
func (u *Upgrader) noteRun(running time.Duration) bool {
	if !u.mu.TryLock() {
		return false
	}
	defer u.mu.Unlock()
	if s := &u.mu.state; s.Trial == nil && s.Relapses > 0 && s.Ran < forgivenAfter {
		s.Ran += running
		u.noteStartsLocked()
	}
	return true
}

// countHang holds a hang against the current program, which had run for some time before it.
func (s *state) countHang(running time.Duration) {
	s.Hangs++
	s.Starts += startsPerHang - 1
	if s.Ran >= forgivenAfter {
		s.Relapses = 0
	}
	s.Ran = 0
	if running >= lasting { // which has cleared the count of its starts
		s.Relapses++
		if s.Relapses >= mostHangs {
			s.Starts = mostStarts
		}
	}
}
