package cluster

import (
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/site"
)

// Resize takes up a charter's count of machines. A lower one counts only down to Config.Machines.
func (c *Controller) Resize(charter uint64, machines int) {
	c.chartered = known.Size{Charter: charter, Machines: machines}
	c.commitSize()
}

// commitSize tells every controller and keeper: one that did not know of a machine
// would take its hook and its data for lost.
func (c *Controller) commitSize() {
	if next, last := c.chartered, c.controls.Size(); c.office.Established && next.Machines > 0 && next.Machines != last.Machines && next.Charter > last.Charter {
		c.keeper.Record(known.Value{Site: &known.Site{Size: next}}, func() {})
		c.controls.propose(site.Command{Size: &next}, func() {})
	}
}

// recount follows the newest count of machines that the keepers or the log have. It is the count that a restart
// would give: a machine that stayed in service until then would take new replicas, and lose their data.
func (c *Controller) recount() {
	newest := c.keeper.Site().Size
	if logged := c.controls.Size(); logged.Charter > newest.Charter {
		newest = logged
	}
	if machines := max(c.config.Machines, newest.Machines); machines != c.size {
		c.size = machines
		c.track(machines)
		c.office.ReviewMembers()
		c.machinesChanged()
	}
}

// track makes room for so many machines. Those beyond the count are as if retired: one may
// have been started before the ground's word came, or still run what it had before a lower count.
func (c *Controller) track(machines int) {
	c.machines = append(c.machines, make([]place.Machine, max(0, machines-len(c.machines)))...)
	c.sessions = append(c.sessions, make([]session, len(c.machines)-len(c.sessions))...)
}
