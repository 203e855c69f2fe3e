package shim

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// OnDoomedThread runs f on a thread that ends with it. So f may change what a
// child inherits from its thread: mounts, cores and Landlock rules.
func OnDoomedThread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			result <- f()
			return
		}
		// The main thread never ends, so hold it while another is found.
		defer runtime.UnlockOSThread()
		result <- OnDoomedThread(f)
	}()
	return <-result
}

var errExpired = fmt.Errorf("the machine stalled for too long after its start was allowed: %w", unix.ETIME)

// Uptime is the same in every process, and goes on while the machine sleeps.
func Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every supported kernel has it
	return time.Duration(now.Nano())
}

// spawn starts the command's first process, as the leader of a new session.
func spawn(r Request, output *os.File) (pid int, err error) {
	if r.Path == "" {
		r.Env = os.Environ()
		if r.Path, err = exec.LookPath(r.Args[0]); err != nil && !errors.Is(err, exec.ErrDot) {
			return 0, err
		}
	}
	if r.IsFirst {
		if err := showOwnProcesses(); err != nil {
			return 0, err
		}
	}
	if r.Self != nil {
		if err := become(*r.Self); err != nil {
			return 0, fmt.Errorf("entering a user namespace: %w", err)
		}
	}
	nothing, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer nothing.Close()
	defer runtime.KeepAlive(output) // only its number is held until the fork, and a collected file is closed
	unix.Umask(0o022)
	if r.Umask != nil {
		unix.Umask(int(*r.Umask))
	}
	if r.Mark != 0 { // it fails where an administrator has set a lower one
		_ = unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: uint64(r.Mark), Max: unix.RLIM_INFINITY})
	}
	// The thread that forks is confined with the command, and so within its
	// reach, unless this process cannot be traced.
	if err := errors.Join(unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0), unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)); err != nil {
		return 0, err
	}
	child := &syscall.ProcAttr{
		Dir: r.Dir, Env: r.Env, Files: []uintptr{nothing.Fd(), output.Fd(), output.Fd()},
		Sys: &syscall.SysProcAttr{Setsid: true, AmbientCaps: r.Capabilities},
	}
	if r.User != nil {
		child.Sys.Credential = &syscall.Credential{Uid: r.User.UID, Gid: r.User.GID, Groups: r.User.Groups}
	}
	err = OnDoomedThread(func() error {
		if r.Cgroup != "" && r.Kind != Container {
			if err := r.Cgroup.Enter(child.Sys); err != nil {
				return err
			}
		}
		if err := enterQuota(r, child.Sys); err != nil {
			return err
		}
		// Any app can leave a set-id program where another finds it. A container's runtime sets this itself.
		if r.Kind != Container {
			if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
				return err
			}
		}
		if r.Self != nil {
			if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
				return err
			}
		}
		if r.Landlock != nil {
			if err := r.Landlock.Restrict(); err != nil {
				return err
			}
		}
		// One of the agent's forks can briefly hold a new file open for writing.
		const mostAttempts = 8
		for attempt := 0; ; attempt++ {
			if r.Expires != 0 && Uptime() > r.Expires {
				return errExpired
			}
			if pid, err = syscall.ForkExec(r.Path, r.Args, child); !errors.Is(err, unix.ETXTBSY) || attempt == mostAttempts {
				return explain(r, err)
			}
			time.Sleep(time.Millisecond << attempt)
		}
	})
	return pid, err
}

// enterQuota has a child of this thread limited by time, and no longer bound to the shim's cores. Three apps of
// 0.6 cores each fit on two, but two that were bound to the same one would get less than they have reserved.
func enterQuota(r Request, child *syscall.SysProcAttr) error {
	if r.CPUGroup == "" {
		return nil
	}
	var agents unix.CPUSet
	if unix.SchedGetaffinity(os.Getppid(), &agents) == nil {
		_ = unix.SchedSetaffinity(0, &agents) // or else it stays bound
	}
	if r.CPUGroup == r.Cgroup {
		return nil
	}
	return r.CPUGroup.Enter(child)
}

// explain says what the kernel means by its misleading errors.
func explain(r Request, err error) error {
	program := r.Path
	if !filepath.IsAbs(program) {
		program = filepath.Join(r.Dir, program)
	}
	switch _, absent := os.Stat(program); {
	case err == nil:
		return nil
	case errors.Is(err, unix.ENOENT) && absent == nil:
		return fmt.Errorf("%s is there, but the machine lacks its loader, or the interpreter on its #! line: %w", r.Path, err)
	case errors.Is(err, unix.ENOEXEC):
		return fmt.Errorf("%s is neither a program for linux/%s nor a script with a #! line: %w", r.Path, runtime.GOARCH, err)
	}
	return fmt.Errorf("starting %s: %w", r.Path, err)
}
