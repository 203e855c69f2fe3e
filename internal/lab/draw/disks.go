package draw

import (
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// drawSlowDisks widens the gap between a write and its sync, and often ends the process in it.
func (d *drawer) drawSlowDisks() {
	targets := []scenario.Target{member(scenario.Target{Role: scenario.Ground}, d.IntN(lan.Replicas)), {Role: scenario.Relay, Site: pick(d, d.relays...)}}
	for _, c := range d.clusters {
		targets = append(targets,
			scenario.Target{Role: scenario.Controller, Site: c.name, Index: d.IntN(lan.Replicas)},
			scenario.Target{Role: scenario.Machine, Site: c.name, Index: d.IntN(c.machines)})
	}
	for _, target := range targets {
		if !d.chance(0.2) {
			continue
		}
		slow := scenario.Fault{Kind: scenario.SlowDisk, Target: target, For: d.span(time.Minute, 2*time.Hour), By: d.span(time.Second, 20*time.Second)}
		faults := []scenario.Fault{slow}
		if end := d.fault(pick(d, scenario.Kill, scenario.PowerOff), target); d.chance(0.6) {
			end.At = d.span(time.Second, 2*time.Minute)
			if target.Role == scenario.Machine && d.chance(0.5) {
				end.Kind = scenario.KillAgent
			}
			faults = append(faults, end)
		}
		d.ambush(d.moment(), target, world.Write, 8, time.Millisecond, faults...)
	}
}

// loseTwoDisks gives two controllers old or empty disks, often while the third has missed a commit.
func (d *drawer) loseTwoDisks(controllers scenario.Target) {
	order, missed := d.Perm(lan.Replicas), d.span(time.Minute, 2*time.Hour)
	var faults []scenario.Fault
	for _, index := range order[:2] {
		faults = append(faults, scenario.Fault{At: missed, Kind: pick(d, scenario.StaleDisk, scenario.Wipe), Target: member(controllers, index), For: d.span(time.Second, 10*time.Minute)})
	}
	if d.chance(0.7) {
		faults = append(faults, scenario.Fault{
			Kind: pick(d, scenario.Partition, scenario.Split, scenario.Pause, scenario.Kill), Target: member(controllers, order[2]), For: missed + d.span(time.Second, time.Hour),
		})
	}
	d.at(pick(d, append(d.opTimes, d.moment())...), faults...)
}

// loseTwoGroundDisks comes after the last op, so that the third replica has every intent.
func (d *drawer) loseTwoGroundDisks(ground scenario.Target) {
	order, at := d.Perm(lan.Replicas), d.lastOp()+recovery/3+d.span(time.Second, 3*time.Hour)
	for _, index := range order[:2] {
		d.at(at, scenario.Fault{Kind: pick(d, scenario.StaleDisk, scenario.Wipe), Target: member(ground, index), For: d.span(time.Second, 10*time.Minute)})
	}
}

func (d *drawer) flip(target scenario.Target, at time.Duration) {
	flip := sim.Flip{Target: target, At: at, Restart: d.span(time.Second, time.Hour)}
	if d.chance(0.5) {
		flip.Writes, flip.Delay = int(d.scale(1, 20)), time.Duration(d.scale(float64(time.Millisecond), float64(3*time.Second)))
	}
	d.flips = append(d.flips, flip)
}

// flipAny hits some of a cluster's nodes, or a relay, at any time.
func (d *drawer) flipAny(group scenario.Target, count int) {
	for range d.few() {
		d.flip(member(group, d.IntN(count)), d.moment()+pick(d, 0, d.moment()))
	}
}

// flipOneByOne lets a group catch up between two flips, each of which is found within two hours.
func (d *drawer) flipOneByOne(group scenario.Target) {
	for at := pick(d, append(d.opTimes, d.moment())...) / time.Duration(pick(d, 1, 3)); at < 2*d.duration; at += recovery + 2*time.Hour {
		d.flip(member(group, d.IntN(lan.Replicas)), at)
	}
}
