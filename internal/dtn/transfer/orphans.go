package transfer

import (
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
)

// No link repairs what an earlier leader sent, and no signal settles it. An inventory does, but a neighbour that has
// received nothing has no news to put in one, and its next may be an hour off. So on a near link an inherited piece
// is sent again once the neighbour has had time to say that it has it. On a far one, that guess could fill a window.

// inventoryTime is more than a neighbour's budget for status can delay an inventory that it has hurried.
const inventoryTime = time.Minute

func isInherited(f *Flight) bool { return f.Orphan && f.Patch != nil }

// watchOrphans is for a contact that opens, as each does when a leader takes over.
func (c *Channel) watchOrphans() {
	c.orphanAlarm.Stop()
	if c.peer.Contact.Delay <= fleet.Nearby && slices.ContainsFunc(c.underWay(), isInherited) {
		c.orphanAlarm.Within(c.orphanPatience())
	}
}

func (c *Channel) orphanPatience() time.Duration {
	if !c.end.Links.Mends(c.peer.Node) { // a gateway may still have it in its backlog
		return repairTime
	}
	return inventoryTime + 2*c.peer.Contact.Delay
}

func (c *Channel) dropOrphans() {
	if !c.peer.Open {
		return
	}
	now := c.end.Links.Now()
	for _, f := range c.underWay() {
		if !isInherited(f) {
			continue
		}
		if wait := f.Arrives.Add(c.orphanPatience()).Sub(now); wait > 0 {
			c.orphanAlarm.Within(wait)
		} else {
			c.Lost(f)
		}
	}
}
