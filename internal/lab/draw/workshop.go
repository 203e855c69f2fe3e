package draw

import (
	"math/rand/v2"
	"time"

	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// drawWorkshop sizes the computers, and adds builders that die, crawl or go wrong, most often just after a deploy.
// Some never recover, since no release may depend on one.
func drawWorkshop(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6275696c64657273)), duration: c.Scenario.Duration}
	w := &sim.Workshop{Builders: make([][]sim.Spell, pick(d, 0, 0, 1, 3))}
	w.GroundCores, w.GroundMemory, w.ControllerCores = pick(d, 1, 2, 8), pick[units.Size](d, 1<<30, 32<<30), pick(d, 1, 2, 4)
	for i := range w.Builders {
		for range d.between(0, 6) {
			at := d.moment()
			if len(c.Scenario.Ops) > 0 && d.chance(0.7) {
				at = pick(d, c.Scenario.Ops...).At + d.span(time.Second, 20*time.Second)
			}
			w.Builders[i] = append(w.Builders[i], sim.Spell{At: at, Condition: pick(d, simdepot.Sound, simdepot.Dead, simdepot.Slow, simdepot.Wrong)})
		}
	}
	if d.chance(0.3) {
		w.Retention = spec.Retention{Releases: pick(d, 1, 2, 10), Unused: spec.Duration(time.Hour)}
	}
	w.SmallParts = d.chance(0.5)
	c.Workshop = w
}
