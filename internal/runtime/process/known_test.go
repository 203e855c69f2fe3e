package process

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/tooltest"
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

func TestKnownBugAHookTakesTheDataWhereUsersCannotBeMapped(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	if err := unix.Mount("plain", r.Path("data"), "ramfs", 0, "mode=711"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { _ = unix.Unmount(r.Path("data"), unix.MNT_DETACH) }()
	data := r.Path("data", "web")
	must(0, provideData(data, 1000, 1001))
	r.Start(hook("hook", `touch $LODESTAR_DATA/new && exec sleep 100`))
	var made unix.Stat_t
	r.loop.Await(func() bool { return unix.Stat(data+"/new", &made) == nil })
	knownbug.Shows(t, func() error {
		if made.Uid != 1000 {
			return errors.New("the serving instance's user has lost the data")
		}
		return nil
	})
	r.Stop("hook")
	r.awaitExit("hook")
	if must(0, unix.Stat(data+"/new", &made)); made.Uid != 1000 {
		t.Errorf("after the hook, its file is user %d's", made.Uid)
	}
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
