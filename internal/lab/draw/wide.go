package draw

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// FirstWide is the first seed that also draws app crashes, changes of plan,
// restores from backup and lone epoch requests. Lower ones stay as they were, so that they replay.
const FirstWide = 1_000_001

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

// drew reports whether any fault so far matches, ambushes included.
func (d *drawer) drew(match func(scenario.Fault) bool) bool {
	return slices.ContainsFunc(d.faults, match) ||
		slices.ContainsFunc(d.ambushes, func(a sim.Ambush) bool { return slices.ContainsFunc(a.Faults, match) })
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

func costsTheGroundADisk(f scenario.Fault) bool {
	return f.Target.Role == scenario.Ground && (f.For == forGood || slices.Contains(losingDisk, f.Kind))
}

// drawRestore leaves alone a ground that loses a disk or a replica anyway, and
// keys that a restore would forget: both are beyond what the promises assume.
func (d *drawer) drawRestore(rotations []sim.Rotation) *sim.Restore {
	if len(rotations) > 0 || len(d.flips) > 0 || d.drew(costsTheGroundADisk) {
		return nil
	}
	return &sim.Restore{Backup: d.moment(), Age: d.span(time.Minute, 8*time.Hour), Outage: d.span(time.Second, time.Hour)}
}

// drawPlans tells the fleet of its windows bit by bit. Each plan but the last
// misses some, and may run out before the next has reached every node.
func (d *drawer) drawPlans(whole *contact.Plan) (plans []sim.Replan, err error) {
	var at time.Duration
	for range pick(d, 0, 1, 1, 3) {
		next := at + d.moment()/3
		horizon, missed := scenario.Epoch.Add(next+d.span(3*time.Hour, 48*time.Hour)), pick(d, 0, 0.1, 0.3)
		schedule := whole.Schedule()
		schedule.Contacts = slices.DeleteFunc(slices.Clone(schedule.Contacts), func(c contact.Contact) bool {
			return c.Start.After(horizon) || d.chance(missed)
		})
		part, err := contact.NewPlan(schedule)
		if err != nil {
			return nil, err
		}
		plans, at = append(plans, sim.Replan{At: at, Plan: part}), next
	}
	return append(plans, sim.Replan{At: at, Plan: whole}), nil
}
