package draw

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
)

// drawOffers has a pipeline send some of a case's versions ahead, to any clusters, before or after their
// deploys. Other builds are never deployed, and some are withdrawn.
func drawOffers(c *Case) (err error) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6f6666657273)), files: c.Files}
	if d.chance(0.4) {
		return nil
	}
	var offers []scenario.Offer
	offer := func(deployed time.Duration, app string, version int) {
		next := scenario.Offer{At: max(0, deployed+time.Minute-d.span(time.Second, 6*time.Hour)).Seconds(), App: app, Version: version}
		for _, cluster := range c.Scenario.Fleet.Clusters {
			if d.chance(0.8) {
				next.Clusters = append(next.Clusters, cluster.Name)
			}
		}
		if len(next.Clusters) == 0 || d.chance(0.3) {
			return
		}
		offers = append(offers, next)
		next.At += d.span(time.Second, time.Hour).Seconds()
		if d.chance(0.3) {
			next.Change = d.scale(0.01, 0.5)
			offers = append(offers, next)
		} else if d.chance(0.2) {
			next.Withdraw = true
			offers = append(offers, next)
		}
	}
	for _, op := range c.Scenario.Ops {
		if op.Kind == scenario.Deploy && op.Version > 0 {
			offer(op.At, op.App, op.Version)
		}
	}
	for _, command := range c.Commands {
		if command.Verb == usage.Deploy && command.Version > 0 {
			offer(command.At, command.App, command.Version)
		}
	}
	slices.SortStableFunc(offers, func(a, b scenario.Offer) int { return cmp.Compare(a.At, b.At) })
	if len(c.Commands) > 0 { // their apps are not the scenario's
		c.Offers = offers
		return nil
	}
	for _, offer := range offers {
		line, _ := json.Marshal(offer)
		d.line(scenario.OffersFile, "%s", line)
	}
	c.Scenario, err = c.Files.Parse(c.Scenario.Name)
	return err
}
