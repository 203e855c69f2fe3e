package procs

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestATetheredChildOutlivesTheThreadsOfItsParent(t *testing.T) {
	t.Parallel()
	child := exec.Command("cat")
	child.SysProcAttr = &syscall.SysProcAttr{}
	input, err := child.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	var doomed sync.WaitGroup
	for i := range 200 {
		doomed.Go(func() {
			if runtime.LockOSThread(); i == 100 { // by now the main thread, which never ends, is out of use
				err = StartTethered(child.SysProcAttr, child.Start)
			}
		})
		doomed.Wait()
	}
	if err != nil {
		t.Fatal(err)
	}
	if input.Close(); child.Wait() != nil {
		t.Errorf("it ended with %v", child.ProcessState)
	}
}
