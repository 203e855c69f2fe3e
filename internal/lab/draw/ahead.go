package draw

import "math/rand/v2"

// drawNeverAhead turns sending ahead off for some clusters and apps.
func drawNeverAhead(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6168656164))}
	seen := map[string]bool{}
	draw := func(name string) {
		if name != "" && !seen[name] && d.chance(0.15) {
			c.NeverAhead = append(c.NeverAhead, name)
		}
		seen[name] = true
	}
	for _, cluster := range c.Scenario.Fleet.Clusters {
		draw(cluster.Name)
	}
	for _, app := range c.Scenario.Apps {
		draw(app.Name)
	}
	for _, command := range c.Commands {
		draw(command.App)
	}
}
