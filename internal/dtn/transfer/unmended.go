package transfer

import (
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// No link repairs a piece that a gateway has lost, and an idle site's next inventory is an hour off. Lateness
// alone proves nothing, since a gateway may have a backlog. So a piece is given up some time after a later one
// has been accepted, or after an inventory has missed it and no more are coming in.

type unmended struct {
	unmendedAlarm *loop.Alarm
	// lastLanded is when a signal last accepted a piece.
	lastLanded time.Time
}

// watchUnmended is for news of a missed piece, or of some that have landed, in order of number.
func (c *Channel) watchUnmended(landed []*Flight) {
	if c.end.Links.Mends(c.peer.Node) {
		return
	}
	now, last := c.end.Links.Now(), map[link.Class]uint64{}
	for _, f := range landed {
		c.lastLanded, last[f.Precedence] = now, f.number
	}
	for _, f := range c.underWay() {
		if f.Patch != nil && !f.Orphan && !f.Arrives.IsZero() && f.overtaken.IsZero() && f.number < last[f.Precedence] {
			f.overtaken = now
		}
	}
	c.unmendedAlarm.Within(repairTime)
}

func (c *Channel) dropUnmended() {
	now := c.end.Links.Now()
	for _, f := range c.underWay() {
		since := f.overtaken
		if since.IsZero() && !f.Missed.IsZero() {
			since = fleet.Later(f.Missed, c.lastLanded)
		}
		if since.IsZero() || !c.peer.Open { // the next contact begins with an inventory
			continue
		}
		if wait := fleet.Later(since, f.Arrives).Add(repairTime + c.peer.Contact.TimeFor(message.PieceSize)).Sub(now); wait > 0 {
			c.unmendedAlarm.Within(wait)
		} else {
			c.Lost(f)
		}
	}
}
