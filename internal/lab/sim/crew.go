package sim

import (
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/cluster"
	"lodestar/internal/ground"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// Hold is a time in which a cluster's crew holds every rollout.
type Hold struct {
	Cluster string
	At, For time.Duration
}

// Journey is media that is exported at a time, and carried to a cluster.
type Journey struct {
	Cluster   string
	At, Takes time.Duration
	// Declared is how long the ground is told that it takes.
	Declared time.Duration
	// Imports is how often the crew imports it: never if it is lost on the way.
	Imports int
}

func (r *run) controllerOf(cluster string, index int) *node {
	return r.nodes[scenario.Target{Role: scenario.Controller, Site: cluster, Index: index}]
}

func (r *run) hold(h Hold) {
	r.crewHeld = append(r.crewHeld, h.Cluster)
	command := func(at time.Duration, reason string, then func()) {
		r.askControllers(h.Cluster, at, func(c *cluster.Controller, succeeded func()) {
			cluster.CrewOf(c, 0).Hold("", reason, func(err error) {
				if err == nil {
					r.world.Logger("lab").Info("the crew's hold", "cluster", h.Cluster, "reason", reason)
					succeeded()
				}
			})
		}, then)
	}
	command(h.At, "a spacewalk", func() {
		r.log.Add(record.Event{Kind: record.Held, Asked: record.Seconds(r.now()), T: record.Seconds(r.now() + h.For), Cluster: h.Cluster})
		command(r.now()+h.For, "", func() { r.keepLifted(h.Cluster) })
	})
}

// keepLifted is the crew of a small cluster. If that loses its disk, the ground gives back the hold that it last heard of.
func (r *run) keepLifted(name string) {
	if r.scenario.Small[name] == 0 {
		return
	}
	r.world.After(4*time.Hour, func() {
		for index := range r.controllers(name) {
			if n := r.controllerOf(name, index); n != nil && n.host.Reachable() && n.controller != nil {
				cluster.CrewOf(n.controller, 0).Hold("", "", func(error) {}) // it is tried again
			}
		}
		r.keepLifted(name)
	})
}

func (r *run) carry(j Journey) {
	var cargo ground.Cargo
	r.insist(j.At, func(succeeded func()) {
		if n := r.anyReplica(); n != nil {
			n.ground.Export(api.Administrator("courier"), j.Cluster, j.Declared, func(exported ground.Cargo, err error) {
				if err == nil {
					cargo = exported
					succeeded()
				}
			})
		}
	}, func() {
		r.world.Logger("lab").Info("exported", "cluster", j.Cluster, "notices", len(cargo.Notices))
		for trip := range j.Imports {
			r.unload(j.Cluster, cargo, r.now()+time.Duration(trip+1)*j.Takes)
		}
	})
}

func (r *run) unload(cluster string, cargo ground.Cargo, at time.Duration) {
	carried := record.Event{Kind: record.Carried, Asked: record.Seconds(r.now()), T: record.Seconds(at), Cluster: cluster}
	r.log.Add(carried)
	r.insist(at, func(succeeded func()) {
		if n := r.controllerOf(cluster, r.random.IntN(r.controllers(cluster))); n.host.Reachable() && n.controller != nil {
			n.load(cargo, func(err error) {
				// Media that a key's rotation has overtaken is refused for good.
				r.world.Logger("lab").Info("imported", "cluster", cluster, "error", err)
				succeeded()
			})
		}
	}, func() {})
}

// pause holds a generation that was just saved, and later resumes it.
func (r *run) pause(op *scenario.Op, generation uint64) {
	steer := func(verb api.Verb) func(func()) {
		return func(answered func()) {
			r.history.submissions++
			if n := r.anyReplica(); n != nil {
				order := api.Steering{Verb: verb, App: op.App, Generation: generation, RequestID: fmt.Sprint(verb, "-", op.Line)}
				n.ground.Steer(api.Administrator(op.Operator), order, func(_ api.Saved, err error) {
					r.history.submissions++
					if err == nil || api.KindOf(err) == api.Conflict { // it has begun everywhere
						answered()
					}
				})
			}
		}
	}
	r.insist(r.now()+op.PausedAfter, steer(api.Pause), func() { r.insist(r.now()+op.PausedFor, steer(api.Resume), func() {}) })
}
