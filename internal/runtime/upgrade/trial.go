package upgrade

import (
	"errors"
	"fmt"
	"io"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
)

// A trial has two sides. The program before holds it, and judges. The candidate
// stands it, and says how it fares, a line at a time.
const (
	saidReady  = "ready"
	saidProven = "proven"
	// saidNeeded is repeated while its group could not bear its restart, or it waits for the ground.
	saidNeeded = "needed"
	// saidWithdrawn ends the trial of a program that is no longer wanted. An older judge sees it fail.
	saidWithdrawn = "withdrawn"
	// saidLevel comes before the others. A program of the first level lacks it.
	saidLevel = "level %d\n"
)

const (
	// readyWithin bounds how long a candidate that hangs keeps its node down.
	readyWithin = 2 * time.Minute
	// reprieve is how long a trial lasts, at least, after the candidate was needed.
	reprieve = time.Minute
	// groupPatience lets a candidate wait for the rest of its group, which may hang for hours.
	groupPatience = 6 * time.Hour
	// mostAttempts gives up a candidate that takes its whole computer down.
	mostAttempts = 3
)

// errWithdrawn is no failure of the program, which may be wanted again a moment later.
var errWithdrawn = errors.New("the upgrade was withdrawn during its trial")

// Judge gives the verdict on a candidate, from what it says. Its times are wall
// time since the candidate's start.
type Judge struct {
	trial   *trial
	has     level.Level
	limit   time.Duration
	awaited string
	// again is set for a candidate that need only start: it has proved itself.
	again bool
}

func newJudge(t trial) *Judge {
	return &Judge{trial: &t, limit: min(readyWithin, t.Deadline), awaited: "ready"}
}

// Limit is when the trial is Overdue, unless more is heard.
func (j *Judge) Limit() time.Duration { return j.limit }

// Overdue is the verdict at the Limit.
func (j *Judge) Overdue() error {
	return fmt.Errorf("the new program was not %s within %v", j.awaited, j.limit)
}

// Hear takes a line. The verdict is nil for a candidate that has proved itself.
func (j *Judge) Hear(line string, at time.Duration) (over bool, verdict error) {
	switch _, notLevel := fmt.Sscanf(line, saidLevel, &j.has); {
	case notLevel == nil:
		j.trial.Program.Steadies = !j.trial.Program.Release.IsZero()
	case j.has < j.trial.Level:
		return true, fmt.Errorf("the new program has level %v, and the site has been raised to %v", j.has, j.trial.Level)
	case line == saidProven+"\n", line == saidReady+"\n" && j.again:
		return true, nil
	case line == saidWithdrawn+"\n":
		return true, errWithdrawn
	case line == saidReady+"\n":
		j.limit, j.awaited = max(j.limit, j.trial.Deadline), "steady and in touch"
	case line == saidNeeded+"\n" && !j.again: // one that loses its state at every start must not pass
		j.limit = max(j.limit, (at + reprieve).Round(time.Second))
	}
	return false, nil
}

// Due is the candidate whose trial is under way, or about to be.
func (u *Upgrader) Due() (release digest.Sum, generation uint64, ok bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if t := u.mu.state.Trial; t != nil {
		return t.Program.Release, t.Generation, true
	}
	return release, 0, false
}

// BeginTrial returns nil if there is no candidate to start. A full disk or a damaged
// file is no fault of the program, so there is no verdict: the node carries on as
// it was, and installs it again.
func (u *Upgrader) BeginTrial() *Judge {
	s := &u.mu.state
	t := s.Trial
	if t == nil {
		return nil
	}
	t.Attempts++
	if err := errors.Join(u.saveLocked(), u.verify(t.Program)); err != nil {
		u.log.Warn("putting off an upgrade", "error", err)
		s.Trial = nil
		return nil
	}
	if t.Attempts > mostAttempts {
		u.EndTrial(nil, fmt.Errorf("the node went down during each of %d trials", mostAttempts))
		return nil
	}
	u.log.Info("trying another program", "release", t.Program.Release.Short(), "generation", t.Generation)
	judge := newJudge(*t)
	s.Trial = judge.trial
	return judge
}

// EndTrial takes the verdict, and the end of what the candidate printed.
func (u *Upgrader) EndTrial(output []byte, verdict error) {
	s := &u.mu.state
	t := s.Trial
	switch s.Trial = nil; {
	case errors.Is(verdict, errWithdrawn):
		u.log.Info("the trial is withdrawn", "release", t.Program.Release.Short())
	case verdict != nil:
		u.log.Error("going back to the program before", "problem", verdict)
		s.fail(Failure{Release: t.Program.Release, Generation: t.Generation, Problem: verdict.Error(), Output: output})
		if t.Program.Steadies { // it has run, and may have changed the data
			s.Spare = t.Program
		}
	default:
		u.log.Info("the program has proved itself", "release", t.Program.Release.Short())
		s.Current, s.Previous, s.Generation, s.Failure = t.Program, s.Current, t.Generation, nil
		s.Spare, s.Starts, s.Relapses = program{}, 0, 0
	}
	if err := u.saveLocked(); err != nil {
		u.log.Warn("cannot save a trial's verdict", "error", err)
	}
}

// Stand makes this process the candidate, which its judge hears.
func (u *Upgrader) Stand(judge io.Writer) error {
	if u.mu.state.Trial == nil {
		return errors.New("this program was started for a trial, and there is none")
	}
	u.judge = judge
	fmt.Fprintf(judge, saidLevel, level.Top)
	return nil
}

// Prove tells a candidate's judge once the node has been ready for long enough, and
// has been in touch if the program is new here: one that cannot use the links could
// never be replaced. Either verdict restarts the node, so both are put off while
// its group, if it has one, needs it. Outside a trial it does nothing.
func (u *Upgrader) Prove(index int, group *Group, inTouch func() bool) {
	if u.judge == nil {
		return
	}
	t := *u.mu.state.Trial
	goingBack := t.Program.Release.IsZero() || t.Program.Release == u.mu.state.Previous.Release
	var ready, proven bool
	var since, excusedUntil time.Duration
	var look func()
	look = func() {
		now := u.Loop.Elapsed()
		emptied := u.Emptied != nil && u.Emptied()
		u.Loop.Go(func() {
			was := ready
			ready = u.Ready()
			if ready {
				excusedUntil = u.wall(now) + groupPatience
			}
			switch {
			case !ready && emptied:
				// The program before could not be ready either.
				if u.wall(now) < t.Deadline {
					fmt.Fprintln(u.judge, saidNeeded)
				}
			case !ready:
				// The other survivor may be frozen. But so it looks, too, if this program has broken its own network.
				if u.wall(now) < excusedUntil && group != nil && group.misses(index) {
					fmt.Fprintln(u.judge, saidNeeded)
				}
			case !was:
				since = now
				fmt.Fprintln(u.judge, saidReady)
			case group != nil && group.needs(index):
				fmt.Fprintln(u.judge, saidNeeded)
			case u.wall(now-since) >= t.MinHealthy && (goingBack || inTouch() && u.sends(index, group)):
				proven = true
				fmt.Fprintln(u.judge, saidProven)
			}
		}, func() {
			if !proven {
				u.Loop.After(u.pollGap()/looksPerPoll, look)
			}
		})
	}
	u.Loop.Post(look)
}

const looksPerPoll = 5
