package draw

import (
	"fmt"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// FirstWider is the first seed that also draws what people do beside deploying:
// purges, secrets, staged and held generations, media, added machines and copies
// of nodes; and slow disks, small MTUs, and two disks of a group lost together.
const FirstWider = 2_000_001

// opExtras is the further fields of an op, and whether they may keep it from running.
func (d *drawer) opExtras(kind scenario.OpKind) (fields string, deferred bool) {
	switch {
	case !d.wider:
	case kind == scenario.Remove && d.chance(0.7):
		return `,"purge":true`, false
	case kind != scenario.Deploy:
	case d.chance(0.1):
		return fmt.Sprintf(`,"staged":"%v"`, d.span(time.Minute, 5*time.Hour)), true
	case d.chance(0.1):
		return fmt.Sprintf(`,"pausedAfter":"%v","pausedFor":"%v"`, d.span(time.Second, time.Hour), d.span(time.Second, 5*time.Hour)), true
	case d.chance(0.2):
		return `,"secret":true`, false
	}
	return "", false
}

func (d *drawer) drawPeople(script *sim.Script) {
	for _, c := range d.clusters {
		if d.chance(0.15) {
			script.Holds = append(script.Holds, sim.Hold{Cluster: c.name, At: d.moment(), For: d.span(time.Minute, 4*time.Hour)})
		}
		for range pick(d, 0, 0, 0, 1, 2) {
			takes := d.span(time.Minute, 6*time.Hour)
			script.Journeys = append(script.Journeys, sim.Journey{
				Cluster: c.name, At: d.moment(), Takes: takes, Declared: pick(d, 0, takes/2, takes), Imports: pick(d, 0, 1, 1, 1, 2),
			})
		}
		if last := len(script.Rotations) - 1; d.chance(0.1) {
			at := d.moment() / 2
			if last >= 0 {
				at += script.Rotations[last].At
			}
			script.Rotations = append(script.Rotations, sim.Rotation{At: at, Grows: c.name, By: d.between(1, 4)})
		}
	}
	if !d.widest && d.chance(0.2) {
		d.drawUpgrades(script)
	}
	if d.chance(0.15) {
		at := d.moment()
		script.Copies = append(script.Copies, sim.Copy{
			Site: pick(d, pick(d, d.relays...), pick(d, d.clusters...).name), At: at, Age: min(at, d.span(time.Second, 6*time.Hour)), For: d.span(time.Minute, 3*time.Hour),
			Empty: at/time.Second%2 == 1, // drawing a number would change the rest of each seed
		})
	}
}

// drawUpgrades also takes a relay's disk, at any time until the last has had hours to arrive.
func (d *drawer) drawUpgrades(script *sim.Script) {
	var at time.Duration
	for range d.between(1, 4) {
		at += d.moment() / 3
		kind := d.IntN(4)
		script.Upgrades = append(script.Upgrades, sim.Upgrade{At: at, Broken: kind == 0, Required: kind == 1})
	}
	for range d.between(0, 3) {
		relay := scenario.Target{Role: scenario.Relay, Site: pick(d, d.relays...)}
		d.ambush(d.moment()+d.moment(), relay, world.Write, 20, time.Minute, d.fault(pick(d, scenario.Wipe, scenario.StaleDisk), relay))
	}
}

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
			if end.At = d.span(time.Second, 2*time.Minute); target.Role == scenario.Machine && d.chance(0.5) {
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
