package process

import (
	"bytes"
	"errors"
	"os"
	"runtime/pprof"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test stands for a first instance, which has made the directory and has yet to give it away.
func TestAHookDoesNotReturnNewDataToRoot(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	data, user, hook := r.Path("data", "web"), r.userOf("web"), script("hook", "")
	hook.Hook, hook.Spec.Hooks.BeforeRollout = true, hook.Spec.Command
	unlock := r.lockData("web")
	must(0, os.MkdirAll(data, 0o700))
	r.Start(hook)
	for waits := false; !waits && !r.last[hook.ID].Exited; {
		polled := false
		r.loop.After(time.Millisecond, func() { polled = true })
		r.loop.Await(func() bool { return polled })
		var stacks bytes.Buffer
		must(0, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		waits = bytes.Contains(stacks.Bytes(), []byte(".lockData"))
	}
	early := r.last[hook.ID].Exited
	must(0, provideData(data, user.uid, user.gid))
	unlock()
	r.awaitExit("hook")
	var after unix.Stat_t
	if must(0, unix.Stat(data, &after)); early || int(after.Uid) != user.uid {
		t.Errorf("the data is user %d's; whether the hook ran before it was settled is %v", after.Uid, early)
	}
}

func TestNoCommandRunsIfItsDataChangesAsItIsProvided(t *testing.T) {
	for passes := range 2 {
		r := newRig(t)
		instance, checks := script("guarded", "touch $LODESTAR_DATA/ran"), 0
		instance.CheckData = func() error {
			if checks++; checks > passes {
				return errors.New("the data changed")
			}
			return nil
		}
		r.Start(instance)
		exit := r.awaitExit("guarded")
		_, made := os.Stat(r.Path("data", "web"))
		if _, ran := os.Stat(r.Path("data", "web", "ran")); !exit.Refused || ran == nil || (made == nil) != (passes == 1) {
			t.Errorf("after %d checks: %+v; the directory: %v; the command's file: %v", passes, exit, made, ran)
		}
	}
}
