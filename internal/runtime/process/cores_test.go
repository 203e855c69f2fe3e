package process

import (
	"fmt"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLimitedInstancesShareNoCoreWhileOneIsFree(t *testing.T) {
	r := newRig(t)
	bound := map[unix.CPUSet]int{}
	for n := range min(2*runtime.NumCPU(), 12) {
		instance := script(fmt.Sprint(n), "exec sleep 600")
		instance.Spec.Resources.CPU = 1
		r.Start(instance)
		r.loop.Await(func() bool { return r.last[instance.ID].Healthy })
		var cores unix.CPUSet
		must(0, unix.SchedGetaffinity(must(readRecord(r.Own("instances", instance.ID), instance.ID)).PID, &cores))
		if bound[cores]++; cores.Count() != 1 || bound[cores] > 1+n/runtime.NumCPU() {
			t.Fatalf("instance %d has %d cores, and is number %d there", n, cores.Count(), bound[cores])
		}
		if n%3 == 0 { // the next agent must find out what is taken
			r.Close()
			r.open()
		}
	}
}
