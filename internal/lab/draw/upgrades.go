package draw

import (
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// drawUpgrades also takes disks and power from nodes while they change their programs.
func (d *drawer) drawUpgrades(script *sim.Script) {
	sites := append([]string{spec.GroundName}, d.relays...)
	for _, c := range d.clusters {
		sites = append(sites, c.name)
	}
	var at time.Duration
	for range d.between(1, 4) {
		at += d.moment() / time.Duration(pick(d, 3, 3, 100))
		upgrade := sim.Upgrade{At: at, Together: pick(d, 1, 2, 5)}
		for _, index := range d.Perm(len(sites))[:pick(d, len(sites), len(sites), d.between(1, len(sites)))] {
			upgrade.Sites = append(upgrade.Sites, sites[index])
		}
		switch d.IntN(6) {
		case 0:
			upgrade.Broken, upgrade.Flaw = true, pick(d, sim.Ends, sim.Hangs, sim.Deaf, sim.Unsigned)
		case 1: // those that have upgraded must go back
			upgrade.Broken, upgrade.Flaw, upgrade.Only = true, pick(d, sim.Ends, sim.Hangs), new(d.between(1, 3))
		case 2:
			upgrade.Required = true
		}
		script.Upgrades = append(script.Upgrades, upgrade)
		for range d.between(0, 3) {
			d.hitTrial(script, at)
		}
	}
	if d.chance(0.2) {
		at += d.moment()
		script.Upgrades = append(script.Upgrades, sim.Upgrade{At: at, Sites: script.Upgrades[0].Sites, Remove: true})
		d.hitTrial(script, at)
	}
}

func (d *drawer) hitTrial(script *sim.Script, from time.Duration) {
	c := pick(d, d.clusters...)
	target := pick(d,
		scenario.Target{Role: scenario.Ground, Index: d.IntN(lan.Replicas)},
		scenario.Target{Role: scenario.Relay, Site: pick(d, d.relays...)},
		scenario.Target{Role: scenario.Controller, Site: c.name, Index: d.IntN(lan.Replicas + script.Standbys[c.name])},
		scenario.Target{Role: scenario.Machine, Site: c.name, Index: d.IntN(c.machines)})
	kind := pick(d, scenario.Wipe, scenario.Wipe, scenario.StaleDisk, scenario.PowerOff, scenario.FillDisk, scenario.Partition)
	fault := d.fault(kind, target)
	// The ground loses one disk at a time, and an ambush may spring at any.
	if costsTheGroundADisk(fault) && (script.Restore != nil || len(d.flips) > 0 || d.drew(costsTheGroundADisk)) {
		fault.Kind = scenario.PowerOff
	}
	d.ambush(from, target, world.WriteThrough, 6, 3*time.Minute, fault)
}
