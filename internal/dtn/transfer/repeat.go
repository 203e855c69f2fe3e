package transfer

import (
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/protocol/message"
)

const (
	// repeatGap is the least time between copies of an unaccepted notice, and
	// repeatShare the part of a contact that such copies may take.
	repeatGap   = 90 * time.Second
	repeatShare = 0.02
	// noticeCopies is about how often a link sends a notice, to outlast a fade.
	noticeCopies = 5
	// partsInterleaved is about how many parts of files a slow link works on at once. Its repair of one waits for them.
	partsInterleaved = 4
)

// RepeatNotices sends again those that no signal has accepted yet. They are
// tiny, so on a long link this does not wait for the round trip: a contact may
// have failed for a part of its time.
func (c *Channel) RepeatNotices() {
	if !c.peer.Open {
		return
	}
	var waiting []*Flight
	bytes := 0
	for _, f := range c.underWay() {
		switch {
		case f.Notice == nil:
		case !c.end.Flood.StillToSend(f.Notice, c.peer):
			c.Drop(f)
		case !f.Arrives.IsZero() && f.Notice.IsPart():
			waiting = append(waiting, f) // its bytes must not slow the repeats of reports
		case !f.Arrives.IsZero():
			waiting, bytes = append(waiting, f), bytes+len(f.Notice.Signed)
		}
	}
	window := c.peer.Contact
	gap := max(repeatGap, min(window.TimeFor(int64(float64(noticeCopies*bytes)/repeatShare)), window.End.Sub(window.Start)*2/3))
	if c.end.Fleet.Self.Role == message.Cluster {
		gap = max(gap, 2*repeatGap)
	}
	// Only the newest copy of each counts. The others stay, for their signals.
	newest, copies := map[*flood.Notice]*Flight{}, map[*flood.Notice]int{}
	for _, f := range c.underWay() {
		newest[f.Notice] = f
		copies[f.Notice]++
	}
	now, repeated := c.end.Links.Now(), false
	for _, f := range waiting {
		gap := c.jitter(gap, copies[f.Notice] > 2)
		if f.Notice.IsPart() {
			gap = c.signalOverdue(f).Sub(f.Created)
		}
		if newest[f.Notice] != f {
			if now.Sub(f.Arrives) > flightMemory {
				c.Drop(f)
			}
		} else if wait := f.Created.Add(gap).Sub(now); wait > 0 && wait <= gap {
			c.repeatAlarm.Within(wait)
		} else if !c.end.Flood.Queued(f.Notice, c.peer) {
			c.end.Flood.Offer(f.Notice, c.peer)
			repeated = true
		}
	}
	if repeated {
		c.luck = c.end.Loop.Rand().Float64()
	}
}

// repeated reports whether a copy of a notice is queued or under way.
func (c *Channel) repeated(held *flood.Notice) bool {
	return c.end.Flood.Queued(held, c.peer) || slices.ContainsFunc(c.underWay(), func(f *Flight) bool { return f.Notice == held })
}

// signalOverdue is when the link has had a round trip to mend a flight, and the
// plan has brought the signal back. A part of a file is too large to repeat sooner.
func (c *Channel) signalOverdue(f *Flight) time.Time {
	at, from, to := f.Arrives, c.peer.Node, c.end.Fleet.Self.Node
	for range 3 {
		if arrives, planned := c.end.Fleet.Arrival(from, to, at.Add(fleet.SignalDelay)); planned {
			at = arrives
		}
		from, to = to, from
	}
	return at.Add(repairTime + c.peer.Contact.TimeFor(partsInterleaved*message.PartSize))
}

// jitter varies a gap, so that copies do not fall at the same places in each
// window. A wide one can reach any place, and so also comes before an answer could.
func (c *Channel) jitter(gap time.Duration, wide bool) time.Duration {
	if wide {
		return time.Duration(float64(gap) * (0.1 + 1.8*c.luck))
	}
	return time.Duration(float64(gap) * (1 + c.luck/4))
}
