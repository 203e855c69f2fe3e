package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

func TestAScheduledRunEndsAtItsTimeoutWithNoAgent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	run := hook("run", `trap 'exit 0' TERM; echo >"$LODESTAR_DATA/begun"; sleep 600 & wait`)
	// The agent must be gone by then, so only the shell's start, which syncs nothing, comes between.
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(20*time.Second)
	r.Start(run)
	r.loop.Await(func() bool { return unix.Access(r.Path("data", "web", "begun"), unix.F_OK) == nil })
	r.Close()
	left := must(readRecord(r.Own("instances", run.ID), run.ID))
	r.loop.Await(func() bool { return !left.lives() })
	if r.open(); r.awaitExit("run").Problem != "still running after 20s" {
		t.Errorf("got %+v", r.awaitExit("run"))
	}
}

func TestAScheduledRunEndsWithItsShimWithNoAgent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	run := hook("tethered", `trap "" TERM; sleep 6000 & child=$!; setsid sleep 6000 & echo $$ $child $! >"$LODESTAR_DATA/pids"; wait`)
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(time.Hour)
	r.Start(run)
	var text []byte
	r.loop.Await(func() bool {
		text, _ = os.ReadFile(r.Path("data", "web", "pids")) // it may not have begun
		return len(text) > 0
	})
	r.Close()
	defer r.open()
	pids, left := strings.Fields(string(text)), must(readRecord(r.Own("instances", run.ID), run.ID))
	r.loop.Await(func() bool { return tetheredGroups(t, left.Shim) == 2 })
	killGuard(r, run.ID) // so that only the kernel can end it
	left.signal(unix.SIGKILL)
	for _, pid := range pids {
		r.loop.Await(func() bool { return birth(must(strconv.Atoi(pid))) == "" })
	}
}

// tetheredGroups counts a shim's pipes whose ends both signal.
func tetheredGroups(t *testing.T, shim int) int {
	tooltest.Root(t) // a shim hides its files
	ends := 0
	for _, name := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", shim))) {
		var position, flags int
		info, _ := os.ReadFile(name) // it may have been closed
		if _, err := fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags); err == nil && flags&unix.O_ASYNC != 0 {
			ends++
		}
	}
	return ends / 2
}
