package shim

import (
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
	"lodestar/internal/runtime/seccomp"
)

// tethers have the kernel kill process groups if the shim is killed, after which nobody would keep their Timeout.
//
// A tether is a pipe that only the shim has. When either end closes, the other signals the group that owns it. Unlike
// Pdeathsig, that reaches a script's children too. The kernel holds the group itself, so a reused number is safe.
//
// Each group has two, one among the low file numbers and one among the high. A dying shim's files are closed in order,
// so every group is killed twice over. A process may just then move to a group that has had its turn, but only once.
type tethers struct {
	mu   sync.Mutex
	ends map[int][]int
}

// highFiles is above the low tethers of a thousand groups, and within Linux's usual hard limit.
const highFiles = 2048

// add ties a group, or the one that a process is about to begin. If that fails, the next follow tries again.
func (t *tethers) add(group int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if group <= 1 {
		return
	}
	if t.ends == nil {
		t.ends = map[int][]int{}
	}
	if t.ends[group] == nil {
		t.ends[group] = slices.Concat(pipeFrom(0), pipeFrom(highFiles))
	}
	for _, end := range t.ends[group] { // again if it is tied, since the number may have passed to another
		for _, setting := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(end), setting[0], setting[1]); err != nil {
				t.drop(group)
				return
			}
		}
	}
}

// pipeFrom gives both ends of a pipe, with numbers from lowest up, or nil.
func pipeFrom(lowest int) (ends []int) {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return nil
	}
	for _, end := range pipe {
		if moved, err := unix.FcntlInt(uintptr(end), unix.F_DUPFD_CLOEXEC, lowest); err == nil {
			unix.Close(end)
			end = moved
		}
		ends = append(ends, end)
	}
	return ends
}

// drop lets a group go unharmed.
func (t *tethers) drop(group int) {
	for _, end := range t.ends[group] {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, 0) // it fails only for a closed file
	}
	for _, end := range t.ends[group] {
		unix.Close(end)
	}
	delete(t.ends, group)
}

// sweep drops the groups that have ended. One whose process lives may have yet to begin.
func (t *tethers) sweep() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for group := range t.ends {
		if isGone(unix.PRIO_PROCESS, group) && isGone(unix.PRIO_PGRP, group) {
			t.drop(group)
		}
	}
}

// isGone asks about a process or a group in one call, where a reading of /proc could miss one that forks and exits.
func isGone(kind, number int) bool {
	_, err := unix.Getpriority(kind, number)
	return errors.Is(err, unix.ESRCH)
}

// follow ties the groups that the shim's descendants are in now.
func (t *tethers) follow() {
	t.sweep()
	for _, p := range procs.Descendants(os.Getpid()) {
		t.add(p.Group)
	}
}

// The numbers of the calls that change a group, in the 32-bit programs of both amd64 and arm64.
const setpgid32, setsid32 = 57, 66

// wide is set in the architecture of a 64-bit program.
const wide = 0x80000000

// intercept has whatever this thread starts wait, before it changes a group, until that is tied. Such a change fails
// once the shim has gone. Linux allows one listener, so in a container that has its own there is only follow.
func (t *tethers) intercept() {
	calls := func(setpgid, setsid uint32) seccomp.Filter {
		wait := seccomp.Verdict(unix.SECCOMP_RET_USER_NOTIF)
		return slices.Concat(seccomp.LoadNumber(), seccomp.When(setpgid, wait), seccomp.When(setsid, wait), seccomp.Verdict(unix.SECCOMP_RET_ALLOW))
	}
	filter := slices.Concat(seccomp.Load(seccomp.ArchitectureAt, wide), seccomp.When(wide, calls(unix.SYS_SETPGID, unix.SYS_SETSID)), calls(setpgid32, setsid32))
	if listener, err := seccomp.Listen(filter); err == nil {
		go listener.Serve(t.beforeChange)
	}
}

// beforeChange ties each group that a call could begin. It can only join one of its own session, and those are tied.
func (t *tethers) beforeChange(call seccomp.Call) {
	collect()
	t.sweep()
	// The first process is in the shim's own group until its call has been made.
	t.add(os.Getpid())
	caller := procs.OfThread(int(call.Thread))
	t.add(caller)
	setpgid := call.Number() == unix.SYS_SETPGID || call.Architecture&wide == 0 && call.Number() == setpgid32
	// In a PID namespace of the command's own, that number means another process.
	if child := int(int32(call.Arguments[0])); setpgid && child > 0 && shareSession(caller, child) {
		t.add(child)
	}
}

func shareSession(a, b int) bool {
	first, err := unix.Getsid(a)
	second, other := unix.Getsid(b)
	return err == nil && other == nil && first == second
}
