// Package family starts the lab's processes and answers for all their
// descendants, including apps that outlive the agent that started them.
package family

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
)

// Family is every descendant of this process. It reaps them all, so a process
// may have only one, and must start no child in any other way.
type Family struct {
	exits chan os.Signal
	mu    struct {
		sync.Mutex
		children map[int]*Child
		ended    bool
	}
}

// Child is a process that Start started.
type Child struct {
	PID int
	// Done is closed once the process is gone and Status is set.
	Done   chan struct{}
	Status unix.WaitStatus

	family *Family
}

// Found makes this process the parent of any descendant that is orphaned.
func Found() (*Family, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("adopting orphans: %w", err)
	}
	f := &Family{exits: make(chan os.Signal, 1)}
	f.mu.children = map[int]*Child{}
	// Taking SIGPIPE too keeps a closed output from ending this process before End.
	signal.Notify(f.exits, unix.SIGCHLD, unix.SIGPIPE)
	go func() {
		for range f.exits {
			f.reap()
		}
	}()
	return f, nil
}

// Command is a process to start.
type Command struct {
	Argv, Env []string
	Dir       string
	// Output takes standard error too.
	Output *os.File
}

// Start starts a process in a group of its own, so that a terminal's interrupt
// reaches only the lab. The kernel kills it if the lab dies.
func (f *Family) Start(command Command) (*Child, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mu.ended {
		return nil, errors.New("the lab is stopping")
	}
	attr := &syscall.ProcAttr{
		Env:   command.Env,
		Dir:   command.Dir,
		Files: []uintptr{os.Stdin.Fd(), command.Output.Fd(), command.Output.Fd()},
		Sys:   &syscall.SysProcAttr{Setpgid: true},
	}
	var pid int
	err := procs.StartTethered(attr.Sys, func() (err error) {
		pid, err = syscall.ForkExec(command.Argv[0], command.Argv, attr)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("starting %s: %w", command.Argv[0], err)
	}
	child := &Child{PID: pid, Done: make(chan struct{}), family: f}
	f.mu.children[pid] = child
	return child, nil
}

// Gone reports whether the process has ended.
func (c *Child) Gone() bool {
	select {
	case <-c.Done:
		return true
	default:
		return false
	}
}

// Signal signals the process, unless it has ended. Its number is its own until reap has collected it.
func (c *Child) Signal(signal unix.Signal) {
	c.family.mu.Lock()
	defer c.family.mu.Unlock()
	if !c.Gone() {
		Signal(signal, c.PID)
	}
}

// KillTree kills the process and its descendants, unless it has ended.
func (c *Child) KillTree() {
	c.Signal(unix.SIGSTOP)
	if !c.Gone() {
		Signal(unix.SIGKILL, Freeze(c.PID)...)
	}
}

// reap collects the dead, and reports whether any child is left.
func (f *Family) reap() (left bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		if pid <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
		if child := f.mu.children[pid]; child != nil {
			delete(f.mu.children, pid)
			child.Status = status
			close(child.Done)
		}
	}
}

// End kills every descendant, and returns once they are gone.
func (f *Family) End() {
	f.mu.Lock()
	f.mu.ended = true
	f.mu.Unlock()
	for f.reap() {
		Signal(unix.SIGKILL, descendants(os.Getpid())...)
		time.Sleep(10 * time.Millisecond)
	}
	signal.Stop(f.exits)
	close(f.exits)
}

// Signal signals processes, passing over any number that is no longer a descendant's.
func Signal(signal unix.Signal, pids ...int) {
	for _, pid := range pids {
		if p, found := procs.Find(pid); found && p.DescendsFrom(os.Getpid()) {
			_ = p.Signal(signal)
		}
	}
}

// Freeze stops some processes and all their descendants, and lists them.
func Freeze(pids ...int) []int {
	frozen := slices.DeleteFunc(slices.Clone(pids), func(pid int) bool { return pid <= 0 })
	// A process may fork until it has been stopped, so look until none is new.
	for fresh := frozen; len(fresh) > 0; frozen = append(frozen, fresh...) {
		Signal(unix.SIGSTOP, fresh...)
		fresh = descendants(frozen...)
	}
	return frozen
}

// descendants lists those of some processes, without the processes themselves.
func descendants(pids ...int) (found []int) {
	for _, p := range procs.List().Trees(func(p procs.Process) bool { return slices.Contains(pids, p.PID) }) {
		if !slices.Contains(pids, p.PID) {
			found = append(found, p.PID)
		}
	}
	return found
}
