package shim

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
)

const (
	// forkWithin is how long a Service has to put itself in the background. After
	// that, an exit is its end, whatever helpers it leaves.
	forkWithin = 90 * time.Second
	// orphanPoll paces the search for new orphans during a stop. The kernel does not announce them.
	orphanPoll = 100 * time.Millisecond
	memoryPoll = time.Second
	groupPoll  = time.Second
)

// tree is a command's processes. All are the shim's descendants, since it
// inherits each one whose parent exits.
type tree struct {
	Request
	started func(pid int)
	began   time.Time
	// mains are the children that stand for the command. It has ended once one fails, or none is left.
	mains []int
	// launching is true while a Container's runtime is at work.
	launching bool
	outcome   Outcome
	overLimit bool
	mounts    lateMounts
	// lateMount is where a disk came, if the command was killed for that.
	lateMount string

	// killAt is zero until a stop begins. signalled has the groups that were told of it.
	killAt    time.Time
	signalled map[int]bool
}

// attend returns once the last process is gone.
func (t *tree) attend(first int, exits, stops <-chan os.Signal) {
	t.began, t.mains, t.signalled = time.Now(), []int{first}, map[int]bool{}
	t.launching = t.Kind == Container
	if !t.launching {
		t.started(first)
	}
	var measure, timeout, follow <-chan time.Time
	tied := tethers{}
	if t.Timeout != 0 {
		timeout = time.After(t.Timeout)
	}
	if t.NeedsTethers() {
		follow = time.Tick(groupPoll)
		tied.add(first)
	}
	if t.Memory != 0 && t.Cgroup == "" {
		measure = time.Tick(memoryPoll)
	}
	for t.reap() {
		collect()
		var again <-chan time.Time
		if !t.killAt.IsZero() {
			t.signal()
			again = time.After(t.nextLook())
		}
		select {
		case <-exits:
		case <-again:
		case <-follow:
			tied.follow()
		case <-stops:
			t.outcome.Interrupted = t.outcome.Interrupted || t.killAt.IsZero()
			t.stop()
		case <-timeout:
			t.outcome.TimedOut = t.killAt.IsZero()
			t.stop()
		case <-t.mounts.changed:
			t.lateMount = cmp.Or(t.lateMount, t.mounts.look())
			if t.lateMount != "" {
				t.kill()
			}
		case <-measure:
			if exceeds(descendants(), t.Memory) {
				t.overLimit, t.killAt = true, time.Now()
			}
		}
	}
	t.outcome.OutOfMemory = t.outcome.Problem != "" && (t.overLimit || t.Cgroup != "" && t.Cgroup.RanOut())
	if point := cmp.Or(t.lateMount, t.mounts.look()); point != "" {
		t.outcome.Problem = "it was killed, since a disk was mounted on " + point + " while it ran"
	}
}

// kill begins with the main processes' groups, since finding the rest takes a reading of /proc.
func (t *tree) kill() {
	for _, pid := range t.mains {
		if p, ok := procs.Find(pid); ok {
			_ = p.SignalGroup(unix.SIGKILL) // it may be gone already
		}
	}
	t.killAt = time.Now()
}

func (t *tree) stop() {
	if t.killAt.IsZero() {
		t.killAt = time.Now().Add(t.Grace)
	}
}

// nextLook slows down as a stop drags on, since each look reads all of /proc.
func (t *tree) nextLook() time.Duration {
	left := time.Until(t.killAt)
	return max(orphanPoll, min(left, (t.Grace-left)/10))
}

// reap collects the dead, and reports whether any process is left.
func (t *tree) reap() (left bool) {
	for {
		var status unix.WaitStatus
		whom := -1
		if t.launching { // a container can end first, and is not yet known for a main process
			whom = t.mains[0]
		}
		pid, err := unix.Wait4(whom, &status, unix.WNOHANG|unix.WALL, nil)
		if pid <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
		if at := slices.Index(t.mains, pid); at >= 0 {
			t.mains = slices.Delete(t.mains, at, at+1)
			t.exited(Describe(status))
		}
	}
}

// exited follows the exit of a main process.
func (t *tree) exited(problem string) {
	if problem == "" && (t.launching || t.Kind == Service && time.Since(t.began) < forkWithin) && hasChildren() {
		// A container that has ended already still has its status to give.
		heirs := procs.List().Where(func(p procs.Process) bool { return isChild(p) && (t.launching || !p.Zombie) })
		slices.SortFunc(heirs, func(a, b procs.Process) int { return cmp.Compare(a.Start, b.Start) })
		for _, heir := range heirs {
			if !slices.Contains(t.mains, heir.PID) {
				t.mains = append(t.mains, heir.PID)
			}
		}
	}
	t.launching = false
	if problem == "" && len(t.mains) > 0 {
		t.started(t.mains[0])
		return
	}
	if t.killAt.IsZero() || hasChildren() { // the agent may not know of the stop
		t.started(0)
	}
	t.outcome.Problem, t.mains = problem, nil
	t.stop()
}

// signal asks each of the shim's children, with its group, to end. A process in
// another group is left to its parent while that lives: PostgreSQL, for one,
// stops its own in order, and gives their signals other meanings.
func (t *tree) signal() {
	late := !time.Now().Before(t.killAt)
	processes := t.unaskedMains()
	if late || t.launching || len(processes) == 0 {
		processes = descendants()
	}
	for _, p := range processes {
		switch { // a process may be gone already
		case late:
			_ = p.Signal(unix.SIGKILL)
		case !isChild(p) || t.launching || t.signalled[p.Group]:
		case t.Kind == Container:
			t.signalled[p.Group] = true
			_ = p.Signal(t.Signal)
		default:
			t.signalled[p.Group] = true
			_ = p.SignalGroup(t.Signal)
		}
	}
}

// unaskedMains are most often all that a stop has to find. Any others are found at the next look.
func (t *tree) unaskedMains() (mains procs.Table) {
	for _, pid := range t.mains {
		if p, ok := procs.Find(pid); ok && !t.signalled[p.Group] {
			mains = append(mains, p)
		}
	}
	return mains
}

// hasChildren reaps none.
func hasChildren() bool {
	return !errors.Is(unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil), unix.ECHILD)
}

func isChild(p procs.Process) bool { return p.Parent == os.Getpid() }

func descendants() procs.Table { return procs.List().Trees(isChild) }

// exceeds reports whether processes use more than a limit. The exact figure is
// dear, so it is read only when the rough one, which is never less, is over.
func exceeds(processes procs.Table, limit int64) bool {
	var resident, inUse int64
	for _, p := range processes {
		resident += p.Resident
	}
	if resident <= limit {
		return false
	}
	for _, p := range processes {
		inUse += p.InUse()
	}
	return inUse > limit
}

// Describe says how a process ended. It is empty for status 0.
func Describe(status unix.WaitStatus) string {
	switch {
	case status.Signaled():
		return "signal: " + status.Signal().String()
	case status.ExitStatus() != 0:
		return fmt.Sprint("exit status ", status.ExitStatus())
	}
	return ""
}
