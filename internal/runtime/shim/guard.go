package shim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/footprint/pages"
	"lodestar/internal/platform/procs"
)

// A command with a Timeout has a guard beside its shim: a process that kills what is left of it if the shim is killed.
// The tethers miss a group that has just begun, and the next run may start elsewhere before any agent returns.

// GuardName is not like the program's or the shim's, so that whoever kills those by name leaves the guard.
const GuardName = "run-guard"

// watchedShim is the guard's file that becomes readable when the shim has gone.
const watchedShim = 3

// Marks find a command's processes when their shim has gone.
type Marks struct {
	// Limit is Request.Mark, and Variable one that is in the command's environment, with its value.
	Limit    int64
	Variable string
}

// AreOn reports whether a process has either.
func (m Marks) AreOn(p procs.Process) bool {
	return !p.Zombie && p.LockLimit() == m.Limit || slices.Contains(p.Environment(), m.Variable)
}

// Guard starts a shim's guard. It comes before Run, and outcome is as in that Request.
func (s *Shim) Guard(label string, marks Marks, outcome string) error {
	fd, err := unix.PidfdOpen(s.PID, 0)
	if err != nil {
		return err
	}
	watched := os.NewFile(uintptr(fd), "pidfd")
	defer watched.Close()
	cmd := Command(label)
	cmd.Args[0], cmd.ExtraFiles = GuardName, []*os.File{watched}
	cmd.Env = append(cmd.Env, fmt.Sprint("LIMIT=", marks.Limit), "VARIABLE="+marks.Variable, "OUTCOME="+outcome)
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }() // it has nothing to say
	return nil
}

// guard is a guard's whole life.
func guard() {
	defer syscall.Exit(0)
	_ = os.WriteFile("/proc/self/comm", []byte(GuardName), 0) // it is only for people
	time.AfterFunc(5*time.Second, pages.Drop)
	limit, err := strconv.ParseInt(os.Getenv("LIMIT"), 10, 64)
	if err != nil || limit == 0 || !awaitShim() || ReadOutcome(os.Getenv("OUTCOME")) != nil {
		return
	}
	// One that forks as it is killed leaves a child for the next look. One that is stuck in a disk runs no more.
	const looks, pause = 100, 50 * time.Millisecond
	for range looks {
		left := procs.List().Trees(Marks{limit, os.Getenv("VARIABLE")}.AreOn)
		if len(left) == 0 {
			return
		}
		for _, p := range left {
			_ = p.Signal(unix.SIGKILL) // it may be gone already
		}
		time.Sleep(pause)
	}
}

func awaitShim() (gone bool) {
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: watchedShim, Events: unix.POLLIN}}, -1); !errors.Is(err, unix.EINTR) {
			return err == nil
		}
	}
}
