package cluster

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// warn has the machines whose turn comes next check their files while the present turns last.
func (c *Controller) warn(a *tracked, next []*place.Slot) {
	for _, s := range next {
		if !s.Warned {
			s.Warned = true
			c.send(s.Machine, order.ToAgent{Next: a.Name})
		}
	}
}

// expect tells the machines that are likely to run a release that this leader is still building it.
// It is only advice. The generation has not begun, and its placement may differ.
func (c *Controller) expect(release digest.Short) {
	if !c.office.Established {
		return
	}
	for _, a := range c.sorted {
		for _, intent := range a.Record.Waiting {
			due := !intent.Paused && intent.NotBefore <= c.now()
			if intent.Release.Short() != release || !due {
				continue
			}
			replicas := int(intent.Spec.Replicas)
			if intent.Spec.Replicas == spec.All {
				replicas = len(c.machines)
			}
			for _, machine := range c.view(a).Best(order.NewVersion(intent.Release, intent.Spec, a.Record.Restart), max(1, replicas), nil) {
				c.send(machine, order.ToAgent{Expect: intent.Release})
			}
		}
	}
}
