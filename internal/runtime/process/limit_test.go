package process

import (
	"testing"
	"time"

	"lodestar/internal/protocol/spec"
)

func TestAScheduledRunEndsAtItsTimeoutWithNoAgent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	run := hook("run", "trap 'exit 0' TERM; sleep 600 & wait")
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(time.Second)
	r.Start(run)
	var left record
	r.loop.Await(func() bool {
		left, _ = readRecord(r.Own("instances", run.ID), run.ID)
		return left.PID != 0
	})
	r.Close()
	r.loop.Await(func() bool { return !left.lives() })
	if r.open(); r.awaitExit("run").Problem != "still running after 1s" {
		t.Errorf("got %+v", r.awaitExit("run"))
	}
}
