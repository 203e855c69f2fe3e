package procs

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestNoSignalReachesTheNextProcessOfANumber(t *testing.T) {
	t.Parallel()
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	now, _ := Find(child.Process.Pid)
	earlier := now
	earlier.Start--
	for _, err := range []error{earlier.Signal(syscall.SIGKILL), earlier.SignalGroup(syscall.SIGKILL)} {
		if !errors.Is(err, syscall.ESRCH) {
			t.Errorf("a signal for the process before it: %v", err)
		}
	}
	if self, _ := Find(os.Getpid()); !now.DescendsFrom(self.PID) || !now.DescendsFrom(self.Parent) || self.DescendsFrom(now.PID) {
		t.Error("its ancestors are wrong")
	}
	if err := errors.Join(now.Signal(syscall.SIGTERM), child.Wait()); err == nil || err.Error() != "signal: terminated" {
		t.Errorf("it ended with %v", err)
	}
}

func TestATreeHasNoChildOfAnEarlierProcessOfItsNumber(t *testing.T) {
	t.Parallel()
	table := Table{{PID: 5, Parent: 9, Start: 10}, {PID: 9, Parent: 1, Start: 20}, {PID: 12, Parent: 9, Start: 20}}
	if tree := table.Trees(func(p Process) bool { return p.PID == 9 }); len(tree) != 2 || tree[1].PID != 12 {
		t.Errorf("got %v", tree)
	}
}
