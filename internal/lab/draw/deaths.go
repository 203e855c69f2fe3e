package draw

import (
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

func (d *drawer) drawFlipsAndDeaths(script *sim.Script) {
	for _, name := range d.relays {
		d.flipAny(scenario.Target{Role: scenario.Relay, Site: name}, 1)
	}
	for _, c := range d.clusters {
		d.drawDeaths(script, c)
		d.flipAny(scenario.Target{Role: scenario.Controller, Site: c.name}, lan.Replicas+script.Standbys[c.name])
		d.flipAny(scenario.Target{Role: scenario.Machine, Site: c.name}, c.machines)
	}
	script.Flips, script.Rescues = d.flips, true
}

// drawDeaths hits standbys as any node is hit, and takes nodes of a cluster for good.
func (d *drawer) drawDeaths(script *sim.Script, c cluster) {
	controllers, count := scenario.Target{Role: scenario.Controller, Site: c.name}, lan.Replicas+script.Standbys[c.name]
	for index := lan.Replicas; index < count; index++ {
		d.hitSingle(member(controllers, index), 20)
	}
	switch bereft := d.drew(func(f scenario.Fault) bool { return f.Target.Site == c.name && f.For == forGood }); {
	case bereft:
	case count > lan.Replicas && d.chance(0.4):
		d.replaceControllers(c, count)
	case d.chance(0.15):
		d.burnRack(script, c, count)
	}
}

func (d *drawer) powerCut(c cluster, controllers int) []scenario.Fault {
	return append(
		d.onAll(scenario.PowerOff, scenario.Target{Role: scenario.Controller, Site: c.name}, controllers),
		d.onAll(scenario.PowerOff, scenario.Target{Role: scenario.Machine, Site: c.name}, c.machines)...)
}

// replaceControllers is a death, a power cut, a second death and perhaps another cut.
// The first cut often falls while the standby takes its place.
func (d *drawer) replaceControllers(c cluster, count int) {
	controllers, order := scenario.Target{Role: scenario.Controller, Site: c.name}, d.Perm(count)
	first := d.moment() / 2
	d.at(first, scenario.Fault{Kind: scenario.PowerOff, Target: member(controllers, order[0]), For: forGood})
	cut := first + d.span(10*time.Minute, time.Hour)
	if d.chance(0.4) {
		d.ambush(first+4*time.Minute, member(controllers, lan.Replicas), world.Write, 8, time.Second, d.powerCut(c, count)...)
	} else {
		d.at(cut, d.powerCut(c, count)...)
	}
	// The cluster must have had its keepers together for long enough to replace the first.
	second := cut + recovery/3 + d.moment()/2
	d.at(second, scenario.Fault{Kind: scenario.PowerOff, Target: member(controllers, order[1]), For: forGood})
	if d.chance(0.5) {
		d.at(second+d.span(time.Minute, time.Hour), d.powerCut(c, count)...)
	}
}

// burnRack is a power cut from which too many keepers do not return, or only hours after the crew's override.
func (d *drawer) burnRack(script *sim.Script, c cluster, count int) {
	at := d.moment()
	override := sim.Override{Cluster: c.name, At: at + d.span(20*time.Minute, 3*time.Hour)}
	faults, away := d.powerCut(c, count), pick(d, forGood, override.At-at+d.span(time.Minute, 4*time.Hour))
	if d.chance(0.5) {
		faults[d.IntN(lan.Replicas)].For = away
	}
	for _, machine := range d.Perm(c.machines)[:d.between(c.machines/2, c.machines-1)] {
		faults[count+machine].For = away
		if away == forGood {
			override.Gone = append(override.Gone, machine)
		}
	}
	d.at(at, faults...)
	script.Overrides = append(script.Overrides, override)
}
