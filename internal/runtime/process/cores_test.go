package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/cgroup"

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

func TestAProcessOnAMachineThatStatesItsCoresHasAQuotaInPlaceOfABinding(t *testing.T) {
	probe := cgroup.OfCPU(fmt.Sprint("probe-", os.Getpid()))
	if err := errors.Join(probe.LimitCPU(0.25), probe.Remove()); err != nil {
		t.Skip("this user cannot make control groups: ", err)
	}
	r := newRig(t)
	r.config.CPUQuotas = true
	instance := script(fmt.Sprint("quota-", os.Getpid()), "exec sleep 600")
	instance.Spec.Resources = spec.Resources{CPU: 0.25, Memory: 64 << 20}
	r.Start(instance)
	r.loop.Await(func() bool { return r.last[instance.ID].Healthy })
	started := must(readRecord(r.Own("instances", instance.ID), instance.ID))
	words := func(group cgroup.Dir, name string) []string {
		text, _ := os.ReadFile(filepath.Join(string(group), name)) // each version has its own files
		return strings.Fields(string(text))
	}
	quota := append(words(started.CPUGroup, "cpu.max"), words(started.CPUGroup, "cpu.cfs_quota_us")...)
	var cores unix.CPUSet
	if must(0, unix.SchedGetaffinity(started.PID, &cores)); cores.Count() != runtime.NumCPU() || !slices.Contains(quota, "25000") {
		t.Errorf("it has %d cores, and the quota %v", cores.Count(), quota)
	}
	for _, group := range []cgroup.Dir{started.Cgroup, started.CPUGroup} {
		if !slices.Contains(words(group, "cgroup.procs"), fmt.Sprint(started.PID)) {
			t.Errorf("it is not in %s", group)
		}
	}
	r.Stop(instance.ID)
	r.loop.Await(func() bool { return r.last[instance.ID].Exited })
	if _, err := os.Stat(string(started.CPUGroup)); err == nil {
		t.Error("its group is left behind")
	}
}
