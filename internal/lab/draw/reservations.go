package draw

import (
	"math/rand/v2"
	"slices"

	"lodestar/internal/lab/usage"
)

// drawReservations has the apps of some cases reserve GPUs and memory, most often where there are two to compete.
func drawReservations(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 431))}
	share := 0.1
	if slices.ContainsFunc(c.Commands, func(command usage.Command) bool { return command.App == usage.DB }) {
		share = 0.4
	}
	if !d.chance(share) {
		return
	}
	last := map[string]usage.Command{}
	for i := range c.Commands {
		deploy := &c.Commands[i]
		s, before := &deploy.Settings, last[deploy.App]
		switch {
		case deploy.Verb != usage.Deploy:
			continue
		case deploy.Version == before.Version:
			s.GPUs, s.Memory = before.Settings.GPUs, before.Settings.Memory
		case s.Kubernetes || s.Furnished:
		case s.MaxSurge > 0:
			s.Memory = pick(d, 0, 1, 3)
		default:
			s.GPUs, s.Memory = pick(d, 0, 1, 1, 1, 2), pick(d, 0, 0, 1, 3)
		}
		last[deploy.App] = *deploy
	}
}
