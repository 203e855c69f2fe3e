package draw

import (
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/lan"
)

// smallShare is how many clusters have one or two controllers.
const smallShare = 0.15

// mostReplicas is the most that an app of an even seed has.
const mostReplicas = 3

func (d *drawer) drawSize(c cluster) cluster {
	if s := (&drawer{Rand: d.shrinking}); s.chance(smallShare) {
		c.machines = pick(s, 1, 1, 2, 2, 3)
		c.small = pick(s, 1, 1, 2)
	}
	return c
}

// shrink fits a case that was drawn for three controllers to its small clusters, and draws what only they meet.
func (d *drawer) shrink(c *Case) (err error) {
	d.Rand = d.shrinking
	small := slices.DeleteFunc(slices.Clone(d.clusters), func(c cluster) bool { return c.small == 0 })
	if len(small) == 0 {
		return nil
	}
	d.line(scenario.HeaderFile, "small:")
	for _, one := range small {
		d.line(scenario.HeaderFile, "  %s: %d", one.name, one.small)
		d.faults = one.fit(d, d.faults)
		for i := range c.Ambushes {
			c.Ambushes[i].Watch, c.Ambushes[i].Faults = one.own(c.Ambushes[i].Watch), one.fit(d, c.Ambushes[i].Faults)
		}
		for i := range c.Flips {
			c.Flips[i].Target = one.own(c.Flips[i].Target)
		}
		// A copy of its one computer is a whole second site, which nothing could tell from the first.
		c.Copies = slices.DeleteFunc(c.Copies, func(copied sim.Copy) bool { return copied.Site == one.name })
		c.Overrides = slices.DeleteFunc(c.Overrides, func(o sim.Override) bool { return o.Cluster == one.name })
		if len(c.Commands) == 0 && one.machines < mostReplicas { // package score counts on as many replicas throughout
			c.Rotations = slices.DeleteFunc(c.Rotations, func(r sim.Rotation) bool { return r.Grows == one.name })
		}
		d.drawSmallFate(c, one)
	}
	c.Scenario, err = d.parse(c.Scenario.Name)
	return err
}

// own gives a controller that the cluster has for any that was drawn.
func (c cluster) own(t scenario.Target) scenario.Target {
	if t.Site == c.name && t.Role == scenario.Controller {
		t.Index = max(0, t.Index) % c.small
	}
	return t
}

// fit brings every computer back in the end, and announces most images.
func (c cluster) fit(d *drawer, faults []scenario.Fault) (fitted []scenario.Fault) {
	for _, f := range faults {
		f.Target = c.own(f.Target)
		if f.Target.Site == c.name && f.For == forGood {
			f.For = d.span(time.Minute, 6*time.Hour)
		}
		if f.Target.Site == c.name && f.Target.Index < c.small && f.Kind == scenario.StaleDisk {
			f.Target.Role, f.Told = scenario.Controller, true
		}
		// What was drawn for several controllers at once hits one computer once.
		if f.Target.Site != c.name || !slices.ContainsFunc(fitted, func(other scenario.Fault) bool {
			return other.At == f.At && other.Kind == f.Kind && other.Target == f.Target
		}) {
			fitted = append(fitted, f)
		}
	}
	return fitted
}

func (d *drawer) drawSmallFate(c *Case, one cluster) {
	first := scenario.Target{Role: scenario.Controller, Site: one.name}
	for i, command := range c.Commands {
		if command.Verb == usage.Strike && command.For == forGood && command.Clusters[0] == one.name {
			c.Commands[i].For = d.span(time.Minute, 6*time.Hour)
		}
	}
	switch at := d.moment(); d.IntN(4) {
	case 0: // the first computer dies, or is put back with nobody's word
		if one.small == 2 && one.machines > 1 {
			d.at(at, scenario.Fault{Kind: scenario.PowerOff, Target: first, For: forGood})
			c.Overrides = append(c.Overrides, sim.Override{Cluster: one.name, At: at + d.span(time.Minute, 2*time.Hour), Gone: []int{0}})
			c.Rescues = true
		} else if len(c.Upgrades)+len(c.Jobs)+len(c.Holds)+len(c.Fetches) == 0 { // their checks excuse nothing
			d.at(at+d.duration/2, scenario.Fault{Kind: scenario.StaleDisk, Target: first, For: d.span(time.Second, time.Hour), By: d.span(time.Minute, at+d.duration/2)})
		}
	case 1:
		if len(c.Upgrades) == 0 || one.machines >= lan.Replicas {
			c.Growths = append(c.Growths, sim.Growth{Cluster: one.name, At: at, Takes: d.span(time.Second, time.Hour)})
		}
	}
}
