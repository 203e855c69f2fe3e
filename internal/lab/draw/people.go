package draw

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/spec"
)

func (d *drawer) drawRotations() (rotations []sim.Rotation) {
	var at time.Duration
	for range pick(d, 0, 0, 0, 0, 0, 1, 1, 3) {
		at += d.moment() / 3
		rotations = append(rotations, sim.Rotation{At: at, Sites: append(d.someClusters(0.5), pick(d, spec.GroundName, pick(d, d.relays...)))})
	}
	return rotations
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
	if d.chance(0.15) {
		at := d.moment()
		script.Copies = append(script.Copies, sim.Copy{
			Site: pick(d, pick(d, d.relays...), pick(d, d.clusters...).name), At: at, Age: min(at, d.span(time.Second, 6*time.Hour)), For: d.span(time.Minute, 3*time.Hour),
			Empty: at/time.Second%2 == 1, // drawing a number would change the rest of each seed
		})
	}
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

func (d *drawer) drawJobs(script *sim.Script) {
	var at time.Duration
	for range d.between(1, 4) {
		at += d.moment() / 3
		if clusters := d.someClusters(0.8); len(clusters) > 0 {
			script.Jobs = append(script.Jobs, sim.Job{At: at, Clusters: clusters, Every: pick(d, 0, 0, 10, 30), Takes: d.span(time.Second, 4*time.Minute), Broken: d.chance(0.15)})
		}
	}
}

func (d *drawer) drawFetches(script *sim.Script, apps []*app) {
	for range pick(d, 0, 0, 0, 1, 2) * min(1, len(apps)) {
		script.Fetches = append(script.Fetches, sim.Fetch{
			At: d.moment(), Cluster: pick(d, d.clusters...).name, App: pick(d, apps...).name, Size: int(d.scale(100, 1e6)), Again: d.span(time.Minute, 6*time.Hour),
		})
	}
}
