package draw

import (
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

const (
	forGood = 10_000 * time.Hour
	// recovery is the time that a group gets between two losses of a disk, where
	// the promises assume one at a time.
	recovery = 3 * time.Hour
)

var (
	// keepingDisk are the faults that lose nothing that was synced.
	keepingDisk = []scenario.FaultKind{scenario.Kill, scenario.PowerOff, scenario.Pause, scenario.Partition, scenario.Split, scenario.FillDisk, scenario.SkewClock}
	losingDisk  = []scenario.FaultKind{scenario.Wipe, scenario.StaleDisk, scenario.CorruptDisk}
	// onAnyNode may not change, or every seed would draw something else.
	onAnyNode = []scenario.FaultKind{
		scenario.Kill, scenario.KillAgent, scenario.PowerOff, scenario.Pause, scenario.Wipe, scenario.StaleDisk,
		scenario.Partition, scenario.Split, scenario.CorruptDisk, scenario.FillDisk, scenario.SkewClock,
	}
)

func (d *drawer) drawFaults() {
	ground := scenario.Target{Role: scenario.Ground}
	d.hitGroup(ground)
	if d.chance(0.1) { // someone will have to vouch for the survivors
		gone := d.moment() / 2
		d.at(gone, scenario.Fault{Kind: scenario.PowerOff, Target: d.anyMember(ground), For: forGood})
		d.at(gone+d.moment()/2, d.onAll(scenario.PowerOff, ground, lan.Replicas)...)
	} else if d.chance(0.15) {
		d.loseTwoGroundDisks(ground)
	} else if d.chance(0.35) {
		d.flipOneByOne(ground)
	} else {
		d.loseDisksOneByOne(ground)
	}
	for _, name := range d.relays {
		d.hitSingle(scenario.Target{Role: scenario.Relay, Site: name}, 40)
		if from := d.moment(); d.chance(0.15) {
			d.lies = append(d.lies, sim.Lie{Relay: name, From: from, Until: from + d.span(10*time.Minute, 4*time.Hour)})
		}
	}
	for _, c := range d.clusters {
		d.hitCluster(c)
	}
}

// few is usually none or one, so that some runs are calm in most places.
func (d *drawer) few() int { return pick(d, 0, 0, 0, 1, 1, 2, 4) }

func (d *drawer) fault(kind scenario.FaultKind, target scenario.Target) scenario.Fault {
	f := scenario.Fault{Kind: kind, Target: target, For: d.span(time.Second, 40*time.Minute)}
	switch kind {
	case scenario.CorruptDisk:
		f.For = 0
	case scenario.SkewClock:
		behind := pick(d, true, false)
		f.By = d.span(5*time.Second, pick(d, 2*time.Hour, 400*24*time.Hour))
		if behind {
			f.By = -f.By
		}
	}
	return f
}

// at plays faults together at a drawn moment.
func (d *drawer) at(moment time.Duration, faults ...scenario.Fault) {
	for _, f := range faults {
		f.At = max(0, moment+f.At)
		d.faults = append(d.faults, f)
	}
}

// strike plays faults together, at any moment or while a process is at work.
func (d *drawer) strike(watched scenario.Target, actions int, faults ...scenario.Fault) {
	if d.chance(0.3) {
		d.at(d.moment(), faults...)
		return
	}
	action := pick(d, world.Write, world.Send)
	if watched.Role == scenario.Relay {
		action = world.Write
	}
	d.ambush(d.moment(), watched, action, actions, 3*time.Second, faults...)
}

// ambush strikes within so many actions, and then within a delay.
func (d *drawer) ambush(from time.Duration, watched scenario.Target, action world.Action, actions int, delay time.Duration, faults ...scenario.Fault) {
	d.ambushes = append(d.ambushes, sim.Ambush{
		From: from, Watch: watched, Action: action, Count: int(d.scale(1, float64(actions+1))),
		Delay: time.Duration(d.scale(float64(10*time.Microsecond), float64(delay))), Faults: faults,
	})
}

// hitSingle hits a relay or a machine, which may lose anything at any time.
func (d *drawer) hitSingle(target scenario.Target, actions int) {
	for range d.few() {
		if f := d.fault(pick(d, onAnyNode...), target); f.Kind != scenario.Split && (f.Kind != scenario.KillAgent || target.Role == scenario.Machine) {
			d.strike(target, actions, f)
		}
	}
}

func member(group scenario.Target, index int) scenario.Target {
	group.Index = index
	return group
}

func (d *drawer) anyMember(group scenario.Target) scenario.Target {
	return member(group, pick(d, 0, 1, 2, scenario.Leader, scenario.Leader))
}

// hitGroup hits one, two or all three replicas at once.
func (d *drawer) hitGroup(group scenario.Target) {
	for range d.few() {
		var faults []scenario.Fault
		if d.chance(0.2) {
			faults = d.onAll(scenario.PowerOff, group, lan.Replicas)
		} else {
			for range pick(d, 1, 1, 2, 3) {
				faults = append(faults, d.fault(pick(d, keepingDisk...), d.anyMember(group)))
			}
		}
		d.strike(member(group, d.IntN(lan.Replicas)), 60, faults...)
	}
}

func (d *drawer) onAll(kind scenario.FaultKind, group scenario.Target, count int) []scenario.Fault {
	dark := d.span(time.Second, 20*time.Minute)
	faults := make([]scenario.Fault, count)
	for i := range faults {
		faults[i] = scenario.Fault{Kind: kind, Target: member(group, i), For: dark + d.span(time.Second, time.Minute)}
	}
	return faults
}

func (d *drawer) loseDisksOneByOne(group scenario.Target) {
	var free time.Duration
	for _, op := range d.opTimes {
		if op < free || d.chance(0.85) {
			continue
		}
		free = op + recovery
		if target := member(group, d.IntN(lan.Replicas)); group.Role == scenario.Ground && d.chance(0.4) {
			// This op is about to make it write, and it may have the only copy.
			d.ambush(op, target, world.Write, 4, 50*time.Millisecond, d.fault(scenario.Wipe, target))
			continue
		}
		if d.chance(0.6) {
			d.at(op+d.span(time.Second, 30*time.Minute), d.fault(pick(d, losingDisk...), d.anyMember(group)))
			continue
		}
		// One replica misses a commit. Of the two that have it, one stays away
		// and the other comes back without it.
		order, missed := d.Perm(lan.Replicas), d.span(time.Minute, time.Hour)
		d.at(op,
			scenario.Fault{At: -10 * time.Second, Kind: scenario.Partition, Target: member(group, order[0]), For: missed + 15*time.Second},
			scenario.Fault{At: missed, Kind: scenario.Kill, Target: member(group, order[1]), For: d.span(time.Minute, 30*time.Minute)},
			scenario.Fault{At: missed, Kind: pick(d, scenario.StaleDisk, scenario.Wipe), Target: member(group, order[2]), For: time.Second})
	}
}

func (d *drawer) lastOp() time.Duration { return slices.Max(append(d.opTimes, 0)) }

func (d *drawer) hitCluster(c cluster) {
	controllers := scenario.Target{Role: scenario.Controller, Site: c.name}
	machines := scenario.Target{Role: scenario.Machine, Site: c.name}
	busy, actions := member(controllers, d.IntN(lan.Replicas)), 60
	if d.chance(0.5) { // a machine is busy only in a rollout
		busy, actions = member(machines, d.IntN(c.machines)), 12
	}
	if d.chance(0.2) {
		d.strike(busy, actions, d.fault(pick(d, scenario.Split, scenario.Pause, scenario.Kill), member(controllers, scenario.Leader)))
	}
	d.hitGroup(controllers)
	for i := range c.machines {
		if d.chance(0.6) {
			d.hitSingle(member(machines, i), 8)
		}
		if d.chance(0.1) { // frozen between a question and its answer, to wake a generation later
			d.ambush(d.moment()/2, member(machines, i), world.Send, 8, 100*time.Microsecond,
				scenario.Fault{Kind: scenario.Pause, Target: member(machines, i), For: d.span(30*time.Minute, 6*time.Hour)})
		}
	}
	powerCut := func() { d.strike(busy, actions, d.powerCut(c, lan.Replicas)...) }
	if d.chance(0.25) {
		powerCut()
	}
	if d.chance(0.25) {
		d.loseTwoDisks(controllers)
		return
	}
	switch d.IntN(9) {
	case 0:
		d.strike(busy, actions, d.onAll(scenario.Wipe, controllers, pick(d, 2, 3, 3))...)
	case 1: // in the last rollouts, so that no newer generation hides what is forgotten
		d.ambush(d.lastOp(), member(machines, d.IntN(c.machines)), world.Write, 8, 10*time.Second, d.onAll(scenario.Wipe, controllers, lan.Replicas)...)
	case 2:
		d.at(d.moment()/2, scenario.Fault{Kind: scenario.PowerOff, Target: d.anyMember(controllers), For: forGood})
		powerCut()
	default:
		d.loseDisksOneByOne(controllers)
	}
}

// drew reports whether any fault so far matches, ambushes included.
func (d *drawer) drew(match func(scenario.Fault) bool) bool {
	return slices.ContainsFunc(d.faults, match) ||
		slices.ContainsFunc(d.ambushes, func(a sim.Ambush) bool { return slices.ContainsFunc(a.Faults, match) })
}

func costsTheGroundADisk(f scenario.Fault) bool {
	return f.Target.Role == scenario.Ground && (f.For == forGood || slices.Contains(losingDisk, f.Kind))
}

// drawCrashes spares a machine the third crash, which would rightly fail a
// good release.
func (d *drawer) drawCrashes() {
	for _, c := range d.clusters {
		for i := range c.machines {
			target := scenario.Target{Role: scenario.Machine, Site: c.name, Index: i}
			for range pick(d, 0, 0, 1, 2) {
				// A machine writes only in a rollout, or just after a boot.
				if crash := (scenario.Fault{Kind: scenario.CrashApps, Target: target}); d.chance(0.7) {
					d.ambush(d.moment(), target, world.Write, 8, 30*time.Second, crash)
				} else {
					d.ambush(d.moment(), target, world.Send, 1, time.Hour, crash)
				}
			}
		}
	}
}

// drawLoneEpochRequests cuts one controller off for long enough to request an epoch and be
// answered, while the others go on. Then it has the only disk in reach.
func (d *drawer) drawLoneEpochRequests() {
	for _, c := range d.clusters {
		if !d.chance(0.1) {
			continue
		}
		controllers, order := scenario.Target{Role: scenario.Controller, Site: c.name}, d.Perm(lan.Replicas)
		alone := d.duration/2 + d.moment()
		d.ambush(0, member(controllers, order[0]), world.Send, 20, time.Minute,
			scenario.Fault{Kind: scenario.Split, Target: member(controllers, order[0]), For: alone + time.Minute},
			scenario.Fault{At: alone, Kind: scenario.Kill, Target: member(controllers, order[1]), For: d.span(20*time.Minute, 6*time.Hour)},
			scenario.Fault{At: alone, Kind: scenario.Wipe, Target: member(controllers, order[2]), For: time.Second})
	}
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
