package draw

import (
	"math/rand/v2"

	"lodestar/internal/lab/usage"
)

// drawOwnValues gives each cluster its own secret and file in some cases, whatever their theme.
func drawOwnValues(c *Case) {
	if d := (&drawer{Rand: rand.New(rand.NewPCG(c.Seed, 620))}); !d.chance(0.15) {
		return
	}
	for i := range c.Commands {
		if deploy := &c.Commands[i]; deploy.Verb == usage.Deploy && deploy.App != usage.Model {
			deploy.Settings.Secret, deploy.Settings.Own = true, true
		}
	}
}
