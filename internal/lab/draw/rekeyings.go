package draw

import (
	"math/rand/v2"
	"time"

	"lodestar/internal/lab/sim"
)

// drawRekeyings has thieves copy members' disks, and an administrator change the keys of sites of every role.
func drawRekeyings(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6b657973)), duration: c.Scenario.Duration}
	// A copy of a site has no files outside its data, and a liar would take the marks of hops for bundles.
	if len(c.Copies)+len(c.Lies) > 0 || !d.chance(0.15) {
		return
	}
	for range pick(d, 1, 2, 4) {
		one := sim.Rekeying{At: d.moment(), Site: pick(d, c.Scenario.Fleet.Sites()...).Name, Supersede: pick(d, 0, 10*time.Minute, 2*time.Hour)}
		if d.chance(0.5) {
			one.Stolen, one.Supersede = new(d.IntN(3)), 0
		}
		c.Rekeyings = append(c.Rekeyings, one)
	}
}
