package draw

import (
	"math/rand/v2"
	"slices"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// drawRegions gives the ground a standby, which takes over in any fault of five minutes. The
// lab's restores, upgrades and losses of two disks name three fixed computers, so those cases have none.
func drawRegions(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 380)), duration: c.Scenario.Duration}
	if c.Restore != nil || len(c.Upgrades) > 0 || losesTwoGroundDisks(c.Scenario.Faults) || !d.chance(0.5) {
		return
	}
	c.Regions = &sim.Regions{}
	for range d.few() {
		c.Regions.Replacements = append(c.Regions.Replacements, d.moment())
	}
}

func losesTwoGroundDisks(faults []scenario.Fault) bool {
	losses := slices.DeleteFunc(slices.Clone(faults), func(f scenario.Fault) bool {
		return f.Target.Role != scenario.Ground || !slices.Contains(losingDisk, f.Kind)
	})
	for i := 1; i < len(losses); i++ {
		if losses[i].At <= losses[i-1].At+losses[i-1].For {
			return true
		}
	}
	return false
}
