// Package footprint keeps the processes that share a machine with apps small.
package footprint

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/wait"
)

// A process is at rest if it allocates under restingBytes in restAfter, by the wall clock.
const (
	restAfter    = 10 * time.Second
	restingBytes = 1 << 20
)

// ShrinkWhenIdle gives an agent's machine back the memory that any bout of work
// took: starting, fetching, checking files, serving others. The machine is its apps'.
func ShrinkWhenIdle(ctx context.Context) {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for before, worked := uint64(0), true; wait.For(ctx, restAfter); before = allocated[0].Value.Uint64() {
		metrics.Read(allocated)
		working := allocated[0].Value.Uint64()-before > restingBytes
		if worked && !working {
			Shrink()
			metrics.Read(allocated)
		}
		worked = working
	}
}

// Shrink frees the spare heap, and the program's own pages, most of which belong
// to other roles and ran only to initialise them. What is needed is read again.
func Shrink() {
	debug.FreeOSMemory()
	debug.FreeOSMemory() // pools are emptied over two collections

	mappings, _ := os.ReadFile("/proc/self/smaps") // without it, only the heap shrinks
	for _, m := range unchangedFiles(string(mappings)) {
		// The kernel frees no page that another process maps, so each lets go of
		// those for the last to free. Both are only advice.
		for _, advice := range []uintptr{unix.MADV_PAGEOUT, unix.MADV_DONTNEED} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.from, m.to-m.from, advice)
		}
	}
}

type mapping struct{ from, to uintptr }

// unchangedFiles lists the mappings in smaps that can be read again from their
// files. One that a loader relocated is read-only too, but has anonymous pages.
func unchangedFiles(smaps string) (found []mapping) {
	var last mapping
	readOnlyFile := false
	for line := range strings.Lines(smaps) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"):
			_, err := fmt.Sscanf(fields[0], "%x-%x", &last.from, &last.to)
			readOnlyFile = err == nil && !strings.Contains(fields[1], "w") && len(fields) > 5 && strings.HasPrefix(fields[5], "/")
		case readOnlyFile && fields[0] == "Anonymous:" && fields[1] == "0":
			found = append(found, last)
		}
	}
	return found
}
