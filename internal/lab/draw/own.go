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

// drawComposeKeys gives the containers of some cases the keys of a converted Compose project.
func drawComposeKeys(c *Case) {
	if d := (&drawer{Rand: rand.New(rand.NewPCG(c.Seed, 621))}); !d.chance(0.5) {
		return
	}
	for i := range c.Commands {
		c.Commands[i].Settings.Composed = c.Commands[i].Settings.Container
	}
}
