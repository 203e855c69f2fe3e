package draw

import (
	"fmt"
	"strings"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// FirstWidest is the first seed that also draws flipped bits, upgrades of every kind of
// site, faults on standbys, the crew's override, waves, jobs and fetches.
const FirstWidest = 10_000_001

func (d *drawer) drawWidest(script *sim.Script, apps []*app) {
	if d.chance(0.3) {
		d.drawJobs(script)
	}
	for range pick(d, 0, 0, 0, 1, 2) * min(1, len(apps)) {
		script.Fetches = append(script.Fetches, sim.Fetch{
			At: d.moment(), Cluster: pick(d, d.clusters...).name, App: pick(d, apps...).name, Size: int(d.scale(100, 1e6)), Again: d.span(time.Minute, 6*time.Hour),
		})
	}
	if d.chance(0.4) {
		d.drawFleetUpgrades(script)
	}
	for _, name := range d.relays {
		d.flipAny(scenario.Target{Role: scenario.Relay, Site: name}, 1)
	}
	for _, c := range d.clusters {
		d.drawDeaths(script, c)
		d.flipAny(scenario.Target{Role: scenario.Controller, Site: c.name}, lan.Replicas+script.Standbys[c.name])
		d.flipAny(scenario.Target{Role: scenario.Machine, Site: c.name}, c.machines)
	}
	d.hitAddedMachines(script)
	script.Flips, script.Rescues = d.flips, true
}

func (d *drawer) hitAddedMachines(script *sim.Script) {
	for _, c := range d.clusters {
		for _, growth := range script.Rotations {
			for added := 0; growth.Grows == c.name && added < growth.By; added++ {
				target := scenario.Target{Role: scenario.Machine, Site: c.name, Index: c.machines + added}
				if kind := pick(d, onAnyNode...); kind != scenario.Split {
					d.ambush(growth.At+pick(d, time.Second, d.moment()), target, world.Write, 8, 3*time.Second, d.fault(kind, target))
				}
			}
		}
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

// drawFleetUpgrades also takes disks and power from nodes while they change their programs.
func (d *drawer) drawFleetUpgrades(script *sim.Script) {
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
			upgrade.Broken, upgrade.Flaw = true, pick(d, sim.Ends, sim.Hangs, sim.Deaf)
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

// drawWaves is an op's waves, if it has any.
func (d *drawer) drawWaves(targets []string) string {
	if !d.widest || len(targets) < 2 || !d.chance(0.3) {
		return ""
	}
	var waves []string
	for _, index := range d.Perm(len(targets))[:d.between(1, len(targets)-1)] {
		waves = append(waves, string(list(targets[index:index+1])))
	}
	return fmt.Sprintf(`,"waves":[%s]`, strings.Join(waves, ","))
}

// resumeHalted deploys to every cluster an app whose waves may have halted: a canary
// failed, or skipped the generation for a newer one.
func (d *drawer) resumeHalted(apps []*app) {
	for _, a := range apps {
		if a.halted && !a.tooBig {
			a.versions++
			d.line(scenario.OpsFile, `{"at":"%v","operator":"op0","op":"deploy","app":%q,"clusters":%s,"version":%d,"change":0.1}`, d.duration, a.name, list(d.someClusters(1)), a.versions)
			d.opTimes = append(d.opTimes, d.duration)
		}
	}
}

func (d *drawer) drawJobs(script *sim.Script) {
	var at time.Duration
	for range d.between(1, 4) {
		at += d.moment() / 3
		if clusters := d.someClusters(0.8); len(clusters) > 0 {
			script.Jobs = append(script.Jobs, sim.Job{At: at, Clusters: clusters, Every: pick(d, 0, 0, 10, 30), Takes: d.span(time.Second, 4*time.Minute), Broken: d.chance(0.15)})
		}
	}
}
