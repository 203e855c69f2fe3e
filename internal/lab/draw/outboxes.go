package draw

import (
	"math/rand/v2"
	"time"

	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// drawOutboxes has some clusters send files home. Many are put in just before a fault.
func drawOutboxes(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 390)), duration: c.Scenario.Duration}
	if !d.chance(0.3) {
		return
	}
	for i := range c.Commands {
		if command := &c.Commands[i]; command.Verb == usage.Deploy {
			command.Settings.Outbox = !command.Settings.Kubernetes
		}
	}
	for _, name := range []string{"dumps", "science"}[:d.between(1, 2)] {
		cluster := pick(d, c.Scenario.Fleet.Clusters...)
		box := sim.Outbox{Cluster: cluster.Name, Name: name, Terms: spec.Box{Keep: pick(d, 0, 0, 1, 3), Priority: pick(d, "", "bulk")}}
		const largest = 300_000
		if d.chance(0.3) {
			box.Terms.Limit = units.Size(largest)
		}
		for range d.between(1, 8) {
			drop := sim.Drop{At: d.moment(), Machine: d.IntN(cluster.Machines), Files: pick(d, 1, 1, 2, 30)}
			drop.Size = int(d.scale(1, largest)) / drop.Files
			if len(c.Scenario.Faults) > 0 && d.chance(0.5) {
				drop.At = max(time.Second, pick(d, c.Scenario.Faults...).At-time.Duration(d.scale(float64(time.Second/10), float64(10*time.Minute))))
			}
			box.Drops = append(box.Drops, drop)
		}
		c.Outboxes = append(c.Outboxes, box)
	}
}
