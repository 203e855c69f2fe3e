package draw

import (
	"math/rand/v2"

	"lodestar/internal/lab/scenario"
)

// drawSamples has a few cases' machines take the logbook's samples. They then never sleep, and play more slowly.
func drawSamples(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 60)), files: c.Files}
	if d.chance(0.05) {
		d.line(scenario.HeaderFile, "samples: true")
		c.Scenario.Samples = true
	}
}
