package draw

import (
	"math/rand/v2"
	"time"

	"lodestar/internal/dtn/wanted"
)

// drawGrants has a provider grant what `contacts wanted` asks for. A later plan, or a restored one, would take the time away again.
func drawGrants(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6772616e74))}
	if len(c.Plans) > 1 || c.Restore != nil || len(c.Commands) > 0 || !d.chance(0.8) {
		return
	}
	c.Grants = &wanted.Terms{Most: d.span(time.Minute, time.Hour), Notice: pick(d, 0, d.span(time.Minute, 2*time.Hour))}
}
