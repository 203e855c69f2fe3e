package draw

import (
	"math/rand/v2"
	"time"

	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
)

// drawRestores gives most stateful services of some cases a restore, and the first cluster files to load.
func drawRestores(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 400)), duration: c.Scenario.Duration}
	if !d.chance(0.5) {
		return
	}
	// Deploys of one version differ in nothing that would restart it.
	without, used := d.between(1, 8), false
	for i := range c.Commands {
		if command := &c.Commands[i]; command.Verb == usage.Deploy && command.Version != without {
			command.Settings.Restores = command.Settings.Stateful && !command.Settings.Job
			used = used || command.Settings.Restores
		}
	}
	if !used {
		return
	}
	cluster := c.Scenario.Fleet.Clusters[0]
	box := sim.Outbox{Cluster: cluster.Name, Name: sim.RestoreBox}
	for range d.between(1, 4) {
		at := pick(d, d.span(2*time.Minute, 5*time.Minute), d.moment())
		box.Drops = append(box.Drops, sim.Drop{At: at, Machine: d.IntN(cluster.Machines), Files: 1, Size: 1000})
	}
	c.Outboxes = append(c.Outboxes, box)
}
