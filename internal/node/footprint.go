package node

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/depot"
	"lodestar/internal/loop"
)

// restAfter is the wall time from a bout of work until its memory is given back.
const restAfter = 20 * time.Second

// shrinkWhenIdle gives an agent's machine back the memory that starting, or
// fetching a release, took. The machine is its apps'.
func (p *process) shrinkWhenIdle(releases depot.Depot) {
	alarm := loop.NewAlarm(p.loop, func() { go shrink() })
	worked := func() {
		alarm.Stop()
		alarm.Within(loop.Wall(p.loop, restAfter))
	}
	releases.Watch(worked)
	worked()
}

// shrink frees the spare heap, and the program's own pages, most of which belong
// to other roles and ran only to initialise them. What is needed is read again.
func shrink() {
	debug.FreeOSMemory()
	debug.FreeOSMemory() // pools are emptied over two collections
	program, _ := os.Executable()
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err == nil && !strings.Contains(access, "w") && strings.HasSuffix(line, program+"\n") {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_PAGEOUT) // it is only advice
		}
	}
}
