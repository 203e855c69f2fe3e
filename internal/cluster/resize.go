package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/lan"
)

// Resize takes up a charter's count of machines. A lower one counts from the
// next start, and only down to Config.Machines.
func (c *Controller) Resize(charter uint64, machines int) {
	c.chartered = known.Size{Charter: charter, Machines: machines}
	c.commitSize()
}

// commitSize tells every controller and keeper: one that did not know of a machine
// would take its hook and its data for lost.
func (c *Controller) commitSize() {
	if next, last := c.chartered, c.controls.state.Size; c.established && next.Machines > 0 && next.Machines != last.Machines && next.Charter > last.Charter {
		c.keeper.Record(known.Value{Site: &known.Site{Size: next}}, func() {})
		c.controls.propose(controlsCommand{Size: &next}, func() {})
	}
}

// grow also greets the agents that were started before the ground's word came.
func (c *Controller) grow(machines int) {
	if machines <= len(c.machines) {
		return
	}
	c.machines = append(c.machines, make([]machine, machines-len(c.machines))...)
	for _, index := range slices.Sorted(maps.Keys(c.early)) {
		if index < machines {
			delete(c.early, index)
			(*agents)(c).Up(lan.Machine(index))
		}
	}
}
