package process

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/shim"
)

func guardsOf(id string) procs.Table {
	return procs.List().Where(func(p procs.Process) bool { return slices.Equal(p.Arguments(), []string{shim.GuardName, id}) })
}

func killGuard(r *rig, id string) {
	r.loop.Await(func() bool { return len(guardsOf(id)) == 1 })
	must(0, guardsOf(id)[0].Signal(unix.SIGKILL))
	r.loop.Await(func() bool { return len(guardsOf(id)) == 0 })
}

// newGroupWithNoAgent starts a run, and closes its agent. It then stops the shim, so that the run begins a group unseen.
func newGroupWithNoAgent(r *rig, name string) (left record, leader int) {
	run := hook(name, `cd "$LODESTAR_DATA"; echo $$ >first; until [ -e go ]; do sleep 0.01; done
		setsid env -i /bin/sh -c 'echo $$ >leader; exec sleep 6000' & wait`)
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(time.Hour)
	await := func(file string) (pid int) {
		r.loop.Await(func() bool {
			text, _ := os.ReadFile(r.Path("data", "web", file)) // it may have yet to be written
			pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
			return pid != 0
		})
		return pid
	}
	r.Start(run)
	await("first")
	r.Close()
	left = must(readRecord(r.Own("instances", run.ID), run.ID))
	left.signal(unix.SIGSTOP)
	must(0, unix.Waitid(unix.P_PID, left.Shim, new(unix.Siginfo), unix.WSTOPPED, nil))
	must(0, os.WriteFile(r.Path("data", "web", "go"), nil, 0o644))
	return left, await("leader")
}

func TestAGroupThatHasJustBegunEndsWithItsShimWithNoAgent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	left, leader := newGroupWithNoAgent(r, "guarded")
	defer r.open()
	left.signal(unix.SIGKILL)
	r.loop.Await(func() bool { return birth(leader) == "" && len(guardsOf(left.Instance.ID)) == 0 })
}

func TestLimitAGroupThatHasJustBegunEndsWithItsShimGuardAndAgent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	left, leader := newGroupWithNoAgent(r, "unguarded")
	killGuard(r, left.Instance.ID)
	left.signal(unix.SIGKILL)
	must(unix.Wait4(left.Shim, nil, 0, nil))
	r.loop.Idle(100 * time.Millisecond)
	knownbug.ShowsIf(t, birth(leader) != "", "it lives on")
	r.open()
	r.loop.Await(func() bool { return birth(leader) == "" })
}

func TestAGuardEndsWithItsRun(t *testing.T) {
	t.Parallel()
	r, run := newRig(t), hook("ordinary", "true")
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(time.Hour)
	r.Start(run)
	if exit := r.awaitExit("ordinary"); exit.Problem != "" {
		t.Errorf("got %+v", exit)
	}
	r.loop.Await(func() bool { return len(guardsOf(run.ID)) == 0 })
}
