package procs

import (
	"runtime"
	"sync"
	"syscall"
)

// lastingThread runs what it is sent, on a thread that ends only with the process.
var lastingThread = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// StartTethered calls start, which must start a child with attr. The kernel kills that child when this process dies.
//
// Linux sends Pdeathsig when the thread that forked ends, and Go ends any thread on which a
// locked goroutine returns. A child that was forked on an ordinary thread could so be killed at any time.
func StartTethered(attr *syscall.SysProcAttr, start func() error) error {
	attr.Pdeathsig = syscall.SIGKILL
	result := make(chan error)
	lastingThread() <- func() { result <- start() }
	return <-result
}
