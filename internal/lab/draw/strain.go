package draw

import (
	"math/rand/v2"
	"time"

	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/simdepot"
)

// drawCheckers gives some grounds more builders than replicas, since only then do builders always check each other.
func drawCheckers(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x636865636b657273)), duration: c.Scenario.Duration}
	if len(c.Workshop.Builders) < 3 || !d.chance(0.5) {
		return
	}
	for range d.between(2, 5) {
		var spells []sim.Spell
		for range d.between(0, 4) {
			spells = append(spells, sim.Spell{At: nearRequest(d, c, 20*time.Second), Condition: pick(d, simdepot.Sound, simdepot.Sound, simdepot.Dead, simdepot.Slow, simdepot.Wrong)})
		}
		c.Workshop.Builders = append(c.Workshop.Builders, spells)
	}
}

// drawLenders has some machines, or all, fail at the parts that they are lent.
func drawLenders(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6c656e64657273))}
	if !d.chance(0.1) {
		return
	}
	for range d.between(1, 3) {
		c.Workshop.Lenders = append(c.Workshop.Lenders, pick(d, simdepot.Sound, simdepot.Dead, simdepot.Slow, simdepot.Wrong))
	}
}

// drawRush overloads the ground once, most often just as an operator asks for something.
func drawRush(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x72757368)), duration: c.Scenario.Duration}
	if !d.chance(0.1) {
		return
	}
	lasts := d.span(10*time.Second, 40*time.Second)
	c.Rush = &sim.Rush{At: max(0, nearRequest(d, c, lasts)-lasts), For: lasts, Sync: d.span(300*time.Millisecond, 3*time.Second)}
}

// nearRequest is most often a time soon after an op or a command.
func nearRequest(d *drawer, c *Case, within time.Duration) time.Duration {
	at := d.moment()
	switch {
	case !d.chance(0.8):
	case len(c.Commands) > 0:
		at = pick(d, c.Commands...).At
	case len(c.Scenario.Ops) > 0:
		at = pick(d, c.Scenario.Ops...).At
	}
	return at + d.span(time.Second, within)
}
