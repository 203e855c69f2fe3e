package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// ErrRestart is given to Stop when the caller must close the node and Restart.
var ErrRestart = errors.New("a trial is due")

// Upgrader knows which program a node runs, and changes it. Once its Node is set,
// it is safe for concurrent use.
type Upgrader struct {
	Node
	// Held is as in Status.
	Held atomic.Bool
	// OldPackage is set if the node cannot go back to its installed program, for its age.
	OldPackage bool
	disk       Disk
	log        *slog.Logger
	// judge is set in a candidate.
	judge io.Writer
	// installed and judgeVersion are set by lookBack.
	installed    level.Level
	judgeVersion string
	mu           struct {
		sync.Mutex
		state state
		// failedAt is zero for a failure from before this start.
		failedAt time.Duration
	}
}

// Node is what an upgrader needs of the running node. Its functions may block, and
// are called off the loop.
type Node struct {
	Loop loop.Loop
	// Install puts exactly a release's files on the Disk.
	Install func(release digest.Sum) error
	Ready   func() bool
	// Emptied, if set, reports on the loop whether a group of one has lost its state, which only the ground can give back.
	Emptied func() bool
	// Answered is as the function of that name. It is nil on an agent, which has no links.
	Answered func() bool
	// Level is the site's. It is nil on an agent, whose controllers try a program first.
	Level func() level.Level
	// CheckSigned refuses a program that this node may not try. It is nil on an agent and on a
	// standby, which try only what their cluster's controllers have proved.
	CheckSigned func(Want) error
	// Stop stops the node, for a reason.
	Stop func(reason error)
	// PollGap is the wall time between looks at what should run. Zero means a second.
	PollGap time.Duration
}

// Want is a program to run. With a zero Release, it is the installed one.
type Want struct {
	Release    digest.Sum
	Generation uint64
	Spec       spec.App
}

// Status is what a node tells its site of its program.
type Status struct {
	Release digest.Sum `json:"release"`
	// Settled is false during a trial, or just before one.
	Settled bool     `json:"settled"`
	Ready   bool     `json:"ready"`
	Failure *Failure `json:"failure,omitempty"`
	// Level is the highest that the running program has.
	Level level.Level `json:"level,omitempty"`
	// Installed is the highest that the node's package has. Programs below the fourth level leave it out.
	Installed level.Level `json:"installed,omitempty"`
	// Unanswered is true until a neighbour has acknowledged this process.
	Unanswered bool `json:"unanswered,omitempty"`
	// Held is set by a controller while the crew holds an upgrade that is under way.
	Held bool `json:"held,omitempty"`
}

// Open reads which program a node should run.
func Open(disk Disk, log *slog.Logger) (u *Upgrader, err error) {
	u = &Upgrader{disk: disk, log: log}
	u.mu.state, err = load[state](disk, stateFile)
	return u, err
}

// Status may block.
func (u *Upgrader) Status() Status {
	status := u.Running()
	status.Ready, status.Unanswered = u.Ready(), u.Answered != nil && !u.Answered()
	status.Held = status.Ready && u.Held.Load()
	return status
}

// Running is Status without Ready, Unanswered and Held, and so never waits for the node.
func (u *Upgrader) Running() Status {
	u.mu.Lock()
	defer u.mu.Unlock()
	s := u.mu.state
	status := Status{Release: s.Current.Release, Settled: s.Trial == nil, Failure: s.Failure, Level: level.Top, Installed: u.installed}
	if u.judge != nil {
		status.Release = s.Trial.Program.Release
	}
	return status
}

// passed reports whether a later generation has proved itself here. It holds
// even if the node's other state is lost, or old intents are replayed.
func (u *Upgrader) passed(generation uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return generation < u.mu.state.Generation
}

// resting reports whether a program has failed here too lately to be tried again.
//
// A trial also fails for causes that pass, such as a partition. A site that has
// proved the program elsewhere, or is going back to it, goes on wanting it, and this
// node would run another for good. A site that gives it up does so within the rest.
func (u *Upgrader) resting(want Want) bool {
	const firstRest, mostDoublings = 30 * time.Minute, 5
	u.mu.Lock()
	defer u.mu.Unlock()
	failure := u.mu.state.Failure
	return failure.bars(want.Release, want.Generation) && u.wall(u.Loop.Elapsed()-u.mu.failedAt) < firstRest<<min(failure.Repeats, mostDoublings)
}

// VerifyCurrent checks the current program's file, before it is handed over to.
func (u *Upgrader) VerifyCurrent() error { return u.verify(u.mu.state.Current) }

// FallBack makes the installed program the current one, since the other cannot run.
func (u *Upgrader) FallBack(cause error) {
	u.log.Error("cannot run the upgraded program, so the installed one runs", "error", cause)
	u.mu.state.Current = program{}
	if err := u.saveLocked(); err != nil { // a full disk must not keep the node down
		u.log.Warn("cannot note which program runs", "error", err)
	}
}

func (u *Upgrader) verify(p program) error {
	if p.Release.IsZero() {
		return nil
	}
	sum, err := u.disk.Hash(p.Release, p.File)
	if err == nil && sum != p.Sum {
		return fmt.Errorf("%s of release %v is damaged", p.File, p.Release.Short())
	}
	return err
}

// Follow keeps a replica, or a node with no group, on the program that wanted
// names. wanted is called on the loop, and is false while it knows of none.
func (u *Upgrader) Follow(index int, group *Group, wanted func() (Want, bool)) {
	var poll func()
	again := func() { u.later(poll) }
	poll = func() {
		want, ok := wanted()
		if !ok || want.Release == u.Running().Release || u.resting(want) || u.passed(want.Generation) {
			again()
			return
		}
		u.Loop.Go(func() { u.takeTurn(index, group, want) }, again)
	}
	u.Loop.Go(func() { u.sweep() }, again)
}

func (u *Upgrader) takeTurn(index int, group *Group, want Want) {
	mayStop := func() bool { return group == nil || group.allow(index, want) }
	if u.judge != nil {
		mayStop = func() bool { return group == nil || !group.needs(index) }
	}
	if !mayStop() {
		return
	}
	u.sweep(want.Release)
	var err error
	if refusal := u.checkSigned(group, want); refusal != nil {
		err = u.refuse(want, fmt.Errorf("the program is refused, since %w", refusal))
	} else {
		err = u.begin(want, mayStop)
	}
	if err != nil {
		u.log.Warn("cannot begin an upgrade yet", "error", err)
	}
}

// checkSigned needs no signature for the program before, or for one that another of the group has proved.
// It may be from before signing began, or its signer may have been revoked since.
func (u *Upgrader) checkSigned(group *Group, want Want) error {
	u.mu.Lock()
	previous := u.mu.state.Previous.Release
	u.mu.Unlock()
	if u.CheckSigned == nil || u.judge != nil || want.Release.IsZero() || want.Release == previous {
		return nil
	}
	proved := func(m Member) bool { return m.Err == nil && m.Status.Settled && m.Status.Release == want.Release }
	refusal := u.CheckSigned(want)
	if refusal != nil && group != nil && slices.ContainsFunc(group.Members(), proved) {
		return nil
	}
	return refusal
}

// refuse notes as failed a release that can never work here.
func (u *Upgrader) refuse(want Want, why error) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.mu.state.fail(Failure{Release: want.Release, Generation: want.Generation, Problem: why.Error()})
	u.mu.failedAt = u.Loop.Elapsed()
	return u.saveLocked()
}

// begin stops the node for a trial of another program. A release that can
// never work here is noted as failed. An error is one that may pass. mayStop is
// asked once others can see that a trial is due, so two never go together.
func (u *Upgrader) begin(want Want, mayStop func() bool) error {
	if u.judge != nil {
		fmt.Fprintln(u.judge, saidWithdrawn)
		u.Stop(errWithdrawn)
		return nil
	}
	const leastDeadline = 10 * time.Second
	t := trial{Program: program{Release: want.Release}, Generation: want.Generation, Deadline: readyWithin}
	if u.Level != nil {
		t.Level = max(u.Level(), level.Previous)
	}
	if rollout := want.Spec.Rollout; !want.Release.IsZero() {
		t.MinHealthy, t.Deadline = u.wall(time.Duration(rollout.MinHealthy)), max(leastDeadline, u.wall(time.Duration(rollout.Deadline)))
		if err := u.Install(want.Release); err != nil {
			return err
		}
		if unfit := u.locate(&t.Program, want.Spec.Command); unfit != nil {
			return u.refuse(want, unfit)
		}
	}
	if tooOld := u.checkAge(t.Program); tooOld != nil {
		return u.refuse(want, tooOld)
	}

	u.mu.Lock()
	u.mu.state.Trial = &t
	u.mu.Unlock()
	allowed := mayStop()
	if err := u.commit(allowed); err != nil || !allowed {
		return err
	}
	u.Stop(ErrRestart)
	return nil
}

// commit stores the trial that begin has announced, or takes it back.
func (u *Upgrader) commit(allowed bool) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if allowed {
		err = u.saveLocked()
	}
	if !allowed || err != nil {
		u.mu.state.Trial = nil
	}
	return err
}

// always is mayStop for a node that has no group to think of.
func always() bool { return true }

// locate finds this architecture's program in an installed release.
func (u *Upgrader) locate(p *program, command []string) (err error) {
	if len(command) != 1 {
		return errors.New("the command must be one word: the new program's path in the release")
	}
	p.File = strings.ReplaceAll(command[0], "$ARCH", runtime.GOARCH)
	if !filepath.IsLocal(p.File) {
		return fmt.Errorf("%s is outside the release", p.File)
	}
	if p.Sum, err = u.disk.Hash(p.Release, p.File); err != nil {
		return fmt.Errorf("the release has no program %s: %w", p.File, cmp.Or(errors.Unwrap(err), err))
	}
	return nil
}

// sweep deletes the files of programs that are of no more use, but for some.
func (u *Upgrader) sweep(keep ...digest.Sum) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.mu.state.Trial != nil {
		return
	}
	keep = append(slices.Clip(keep), u.mu.state.Current.Release, u.mu.state.Spare.Release)
	if err := u.disk.Sweep(keep); err != nil {
		u.log.Warn("cannot delete an old program", "error", err)
	}
}

func (u *Upgrader) saveLocked() error { return save(u.disk, stateFile, u.mu.state) }

// wall converts fleet time.
func (u *Upgrader) wall(d time.Duration) time.Duration {
	return time.Duration(float64(d) / u.Loop.Speed())
}

func (u *Upgrader) pollGap() time.Duration { return loop.Wall(u.Loop, cmp.Or(u.PollGap, time.Second)) }

// later calls f on the loop after a PollGap.
func (u *Upgrader) later(f func()) { u.Loop.After(u.pollGap(), f) }
