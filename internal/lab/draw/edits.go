package draw

import (
	"math/rand/v2"
	"slices"

	"lodestar/internal/lab/sim"
)

// drawEdits has an administrator apply some fleet files, among the other changes to the fleet, and on both sides of a restore.
func drawEdits(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6564697473)), duration: c.Scenario.Duration}
	for range pick(d, 0, 0, 0, 1, 3) {
		edit := sim.Rotation{At: d.moment(), Edits: pick(d, c.Scenario.Fleet.Clusters...).Name}
		if r := c.Restore; r != nil {
			edit.At = pick(d, edit.At, r.Backup+r.Age/2, r.Backup+r.Age+r.Outage/2)
		}
		later := slices.IndexFunc(c.Rotations, func(r sim.Rotation) bool { return r.At > edit.At })
		if later < 0 {
			later = len(c.Rotations)
		}
		c.Rotations = slices.Insert(c.Rotations, later, edit)
	}
}
