package cluster

import (
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

func newDock(c *Controller) *outbox.Dock {
	return outbox.NewDock(outbox.DockConfig{
		Loop: c.loop, KV: c.config.KV, Blobs: c.config.Blobs, Net: c.net, Place: c.place, Alone: c.keeper.Seats().Alone,
		Store: c.config.Crates, Link: c.node, Ground: c.config.Ground, Others: c.otherComputers,
		OwnMachine: func() (int, bool) { return c.keeper.Seats().Holder(c.place), c.config.HostsAgent },
		GivenUp:    c.isRetiredComputer, Epoch: c.outboxEpoch, GroundEpoch: func() uint64 { return c.heard },
		Lost:       func(loss message.Loss) { c.recordLosses([]message.Loss{loss}) },
		Purged:     func(app string) uint64 { return c.keeper.App(app).Purge },
		Remembered: func(box message.Box) int64 { return c.keeper.Site().Crates.Of(box).Order },
		Changed:    c.reporter.changed,
		Heard:      func() { c.wake.Within(0) },
	})
}

// isRetiredComputer reports whether a controller shares its computer with a machine that is retired.
func (c *Controller) isRetiredComputer(controller lan.Peer) bool {
	if controller.Machine || !c.config.HostsAgent {
		return false
	}
	number := c.keeper.Seats().Holder(controller.Index)
	return number < c.size && c.controls.retired(number)
}

func (c *Controller) outboxEpoch() uint64 {
	return c.keeper.Site().Log.Epoch + 1
}

// otherComputers lists the machines in service, but for one that this process runs. With none, a standby is the other computer.
func (c *Controller) otherComputers() (machines []int) {
	own := c.keeper.Seats().Holder(c.place)
	for index := range c.size {
		if hosted := c.config.HostsAgent && index == own; !hosted && !c.controls.retired(index) {
			machines = append(machines, index)
		}
	}
	for number := range c.config.Member.Count() {
		if retired := number < c.size && c.controls.retired(number); number != own && !retired && len(machines) == 0 {
			machines = append(machines, lan.Standby(number).Index)
		}
	}
	return machines
}

// Carry is outbox.Dock.Carry.
func (c *Controller) Carry() []digest.Sum { return c.outbox.Carry() }

// NotHome is outbox.Dock.NotHome.
func (c *Controller) NotHome() []digest.Sum { return c.outbox.NotHome() }

// LeftOut is outbox.Dock.LeftOut.
func (c *Controller) LeftOut() string {
	return c.outbox.LeftOut()
}

// Backlog is outbox.Dock.Backlog.
func (c *Controller) Backlog() string {
	return c.outbox.Backlog()
}
