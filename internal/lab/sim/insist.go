package sim

import (
	"slices"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/lab/scenario"
)

// insist makes an attempt each stride until one succeeds, and then goes on.
// The run does not end meanwhile.
func (r *run) insist(at time.Duration, attempt func(succeeded func()), then func()) {
	done := false
	r.unfinished++
	var try func()
	try = func() {
		if done {
			return
		}
		r.world.After(stride, try)
		attempt(func() {
			if !done {
				done, r.unfinished = true, r.unfinished-1
				then()
			}
		})
	}
	r.world.At(at, try)
}

// askControllers gives a command to each in reach, until one succeeds.
func (r *run) askControllers(name string, at time.Duration, command func(c *cluster.Controller, succeeded func()), then func()) {
	r.insist(at, func(succeeded func()) {
		for index := range r.controllers(name) {
			if n := r.controllerOf(name, index); n.host.Reachable() && n.controller != nil {
				command(n.controller, succeeded)
			}
		}
	}, then)
}

// lastingReplica is anyReplica for upgrades, jobs and fetches, whose checks keep within what the
// promises assume. It is nil while a save could be on two disks alone that are about to be lost.
func (r *run) lastingReplica() *node {
	doomed := map[time.Duration]int{}
	for _, f := range r.scenario.Faults {
		if f.Target.Role == scenario.Ground && (f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk) && f.At >= r.now() {
			doomed[f.At]++
		}
	}
	for at, disks := range doomed {
		if disks > 1 && slices.ContainsFunc(r.played, func(f scenario.Fault) bool {
			return f.Target.Role == scenario.Ground && f.At <= min(at, r.now()+stride) && at <= f.At+f.For+stride
		}) {
			return nil
		}
	}
	return r.anyReplica()
}
