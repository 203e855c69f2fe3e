package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/lan"
)

// size is how many machines one of the ground's charters gives the cluster. It
// goes through the log: a controller that did not know of a machine would take
// its hook and its data for lost.
type size struct {
	Charter  uint64 `cbor:"1,keyasint"`
	Machines int    `cbor:"2,keyasint"`
}

// Resize takes up a charter's count of machines. A lower one counts from the
// next start, and only down to Config.Machines.
func (c *Controller) Resize(charter uint64, machines int) {
	c.chartered = size{Charter: charter, Machines: machines}
	c.commitSize()
}

func (c *Controller) commitSize() {
	if next, last := c.chartered, c.desk.state.Size; c.role == order.Leader && next.Machines > 0 && next.Machines != last.Machines && next.Charter > last.Charter {
		c.desk.propose(deskCommand{Size: &next}, func() {})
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
