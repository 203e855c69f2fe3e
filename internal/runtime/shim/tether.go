package shim

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
)

// tethers have the kernel kill process groups if the shim is killed, after which nobody would keep their Timeout.
//
// Each is a pipe that only the shim has. When either end closes, the other signals the group that owns it. Unlike
// Pdeathsig, that reaches a script's children too. The kernel holds the group itself, so a reused number is safe.
type tethers map[int][2]int

// add ties a group. If that fails, the next follow tries again.
func (t tethers) add(group int) {
	var pipe [2]int
	if _, tied := t[group]; tied || group <= 1 || unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return
	}
	t[group] = pipe
	for _, end := range pipe {
		for _, setting := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(end), setting[0], setting[1]); err != nil {
				t.drop(group)
				return
			}
		}
	}
}

// drop lets a group go unharmed.
func (t tethers) drop(group int) {
	for _, end := range t[group] {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, 0) // it fails only for a closed file
	}
	for _, end := range t[group] {
		unix.Close(end)
	}
	delete(t, group)
}

// follow ties the groups that the shim's descendants are in now.
func (t tethers) follow() {
	processes := procs.Descendants(os.Getpid())
	for group := range t {
		if !slices.ContainsFunc(processes, func(p procs.Process) bool { return p.Group == group }) {
			t.drop(group)
		}
	}
	for _, p := range processes {
		t.add(p.Group)
	}
}
