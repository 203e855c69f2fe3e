package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/usage"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// slotsVolume is an agent's state, where a controller has world.StateVolume.
const slotsVolume = "slots"

func (n *node) alone() bool { return lan.Places(n.controllers) == 1 }

// bootCombined starts a controller and its machine's agent in one process.
func (r *run) bootCombined(n *node, p *world.Process, c spec.Cluster, index int) error {
	own, machine := lan.Join(p.Post, lan.Replica(index), p.Net(), lan.Machine(index), p.GuestNet())
	if err := r.bootController(n, p, own, c, index); err != nil {
		return err
	}
	config := agent.Config{KV: p.Volume(slotsVolume), Net: machine, Depot: n.spares}
	if n.controller != nil {
		config.Depot = n.controller.SharedDepot()
	}
	return r.bootAgent(n, p, config)
}

// offerPlace gives the crew's override to a small cluster's standby, for as long as none of its controllers votes.
func (r *run) offerPlace(o Override) {
	if r.scenario.Small[o.Cluster] < 2 {
		return
	}
	r.insist(o.At, func(succeeded func()) {
		for index := range r.controllers(o.Cluster) {
			if n := r.controllerOf(o.Cluster, index); n.host.Reachable() && n.controller != nil {
				succeeded()
			} else if n.host.Reachable() {
				n.member.TakePlace(func(error) {})
			}
		}
	}, func() {})
}

// Growth gives a small cluster three controllers. The new ones start at At, and each
// node that it had gets the new configuration, and restarts, within Takes of that.
type Growth struct {
	Cluster   string
	At, Takes time.Duration
}

func (r *run) grow(g Growth) {
	r.calmAfter = max(r.calmAfter, g.At+g.Takes)
	r.world.At(g.At, func() {
		installed, random := r.machinesOf(g.Cluster), r.world.NewRand("growth of "+g.Cluster)
		for index := range r.controllers(g.Cluster) {
			if n := r.controllerOf(g.Cluster, index); n.runtime == nil {
				installed = append(installed, n)
			}
		}
		r.grown[g.Cluster] = g.At + g.Takes
		r.witnessRough(record.Event{Kind: record.Grown, Asked: record.Seconds(r.now()), T: record.Seconds(r.now() + g.Takes), Cluster: g.Cluster})
		r.addControllers(*r.scenario.Cluster(g.Cluster), r.scenario.Small[g.Cluster])
		for _, n := range installed {
			r.world.After(time.Duration(random.Int64N(int64(g.Takes))), func() {
				n.controllers = lan.Replicas
				r.restart(n, 0, restartTime)
			})
		}
	})
}

// aloneUntil gives each small cluster the time by which its growth must have given it more keepers, if it has grown.
func (r *run) aloneUntil() map[string]time.Duration {
	until := map[string]time.Duration{}
	for name := range r.scenario.Small {
		until[name] = math.MaxInt64
		if r.grown[name] > 0 {
			until[name] = r.grown[name] + usage.Joining
		}
	}
	return until
}

// image is a cluster's only controller, put back with nobody's word.
type image struct {
	fault   scenario.Fault
	noticed bool
	// led is when the site was last seen to have a leader, up to the first look after the image was taken.
	led time.Duration
}

func (r *run) watchImages(faults []scenario.Fault) {
	for _, f := range faults {
		if f.Kind == scenario.StaleDisk && !f.Told && f.By > 0 && r.scenario.Small[f.Target.Site] == 1 && r.scenario.Combined(f.Target) {
			r.images = append(r.images, &image{fault: f})
		}
	}
}

// lookAtImages witnesses what raises cluster-went-back.
func (r *run) lookAtImages() {
	for _, i := range r.images {
		if r.now() <= i.fault.At-i.fault.By+stride {
			if leader, _ := r.leading(i.fault.Target.Site); leader != nil {
				i.led = r.now()
			}
		}
		if !i.noticed && r.now() > i.fault.At {
			_, report := r.leading(i.fault.Target.Site)
			i.noticed = slices.ContainsFunc(report.Losses, func(l message.Loss) bool { return l.Kind == message.LostHistory })
		}
	}
}

// unnoticedImages demands that a site finds out, if the ground had shown a hook that its image knows nothing of.
func unnoticedImages(r *run) (findings []score.Finding) {
	events := r.log.Events()
	for _, i := range r.images {
		f := i.fault
		forgotten := func(hook record.Event) bool {
			return hook.Kind == record.Hook && hook.Cluster == f.Target.Site && hook.T > (f.At-f.By+stride).Seconds() && slices.ContainsFunc(events, func(e record.Event) bool {
				return e.Kind == record.Shown && e.Cluster == hook.Cluster && e.App == hook.App && e.Generation == hook.Generation && e.T < f.At.Seconds()
			})
		}
		// A disk that is lost afterwards takes the evidence with it, and the ground's floors follow anyway.
		lostAgain := slices.ContainsFunc(r.played, func(later scenario.Fault) bool {
			return later != f && later.Target.Site == f.Target.Site && later.At >= f.At-f.By && slices.Contains([]scenario.FaultKind{scenario.Wipe, scenario.StaleDisk, scenario.CorruptDisk}, later.Kind)
		})
		// The image of a wiped site that has yet to lead again is an empty disk, which waits for the ground.
		empty := slices.ContainsFunc(r.played, func(earlier scenario.Fault) bool {
			return earlier.Kind == scenario.Wipe && earlier.Target == f.Target && earlier.At >= i.led
		})
		if !i.noticed && !empty && !lostAgain && r.restorer.lost == 0 && slices.ContainsFunc(events, forgotten) {
			findings = append(findings, score.Finding{Promise: score.Ordered, Text: fmt.Sprintf("%s was put back at %.0f s, and nobody noticed", f.Target.Site, f.At.Seconds())})
		}
	}
	return findings
}
