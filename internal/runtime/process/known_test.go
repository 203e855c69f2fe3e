package process

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

func TestLimitAnAppThatSharesItsUserCanChangeAnothersModes(t *testing.T) {
	needRoot(t)
	r := newRigAs(t, "4321")
	others := r.Path("data", "db")
	must(0, provideData(others, 4321, 4321))
	r.Start(script("a", "chmod 0 "+others))
	r.awaitExit("a")
	knownbug.Shows(t, func() error {
		if mode := must(os.Stat(others)).Mode(); mode.Perm() != 0o700 {
			return fmt.Errorf("another app's data now has the mode %v", mode)
		}
		return nil
	})
}

// Nothing knows such a run's timeout meanwhile, which is what onSilence: wait is for.
func TestTheNextAgentEndsARunThatLostItsAgentAndItsShim(t *testing.T) {
	r := newRig(t)
	run := hook("run", "exec sleep 600")
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(5*time.Minute)
	r.Start(run)
	var left record
	r.loop.Await(func() bool {
		left, _ = readRecord(r.Own("instances", run.ID), run.ID)
		return left.PID != 0
	})
	r.Close()
	must(0, unix.Kill(left.Shim, unix.SIGKILL))
	must(unix.Wait4(left.Shim, nil, 0, nil))
	if r.open(); birth(left.PID) == left.Birth {
		t.Error("the next agent has left it running")
	}
}

func TestKnownBugARollbacksHookLeavesTheDataWhereUsersCannotBeMapped(t *testing.T) {
	r, data := servingUnmapped(t)
	back := hook("hook", `touch $LODESTAR_DATA/new && exec sleep 100`)
	back.Rollback = true
	r.Start(back)
	r.loop.Await(func() bool { return unix.Access(data+"/new", unix.F_OK) == nil })
	owner := must(ownerOf(data))
	r.Stop("hook")
	r.awaitExit("hook")
	knownbug.ShowsIf(t, owner.uid != 1000, "the serving instance's user has lost the data")
}
