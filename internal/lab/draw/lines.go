package draw

import (
	"math/rand/v2"

	"lodestar/internal/lab/usage"
)

// drawErrors has the apps of a few cases send their error lines, and some operators search the logs.
func drawErrors(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 625))}
	keeps := d.chance(0.1)
	for i := range c.Commands {
		command := &c.Commands[i]
		command.Settings.Errors = keeps && command.Verb == usage.Deploy && command.App != usage.Model
		command.Searches = command.Verb == usage.Logs && d.chance(0.5)
	}
}
