package process

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
