package transfer

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
)

// A far neighbour's word of a failed window may come only after the next one has closed, so the best-ranked
// work would lose two. But windows mostly fail both ways at once, and a neighbour speaks in each that works.
// So what was sent into a window from which nothing came back is doubted, and is booked again.
// It stays on record, since it may have arrived. See journal/silent-windows.md.

type silence struct {
	silenceAlarm *loop.Alarm
	// failsOneWay is set if the last silent window's pieces had arrived. Silence then counts for nothing, until one is really lost.
	failsOneWay bool
}

// awaitLastWord has the contact that has just closed judged, once all that was said in it should be here.
func (c *Channel) awaitLastWord() {
	if delay := c.peer.Contact.Delay; delay > fleet.Nearby && len(c.PiecesUnderWay()) > 0 {
		c.silenceAlarm.Within(delay + fleet.LandingTime)
	}
}

func (c *Channel) doubtSilentWindow() {
	from, to, silent := c.silentWindow()
	if !silent {
		return
	}
	doubted, canWait := false, c.wordComesInTime(to)
	for _, f := range c.underWay() {
		if f.Patch != nil && !f.silent && !f.Orphan && !f.Created.Before(from) && f.Created.Before(to) {
			f.silent, f.doubted = true, !c.failsOneWay && !canWait
			doubted = f.doubted
		}
	}
	if doubted {
		c.pieces, c.runs = nil, nil
		c.end.Changed(c.peer)
	}
}

// wordComesInTime reports whether the neighbour can say what it lacks while the first contact after
// some time is still open. Nothing is then worth sending again on a guess.
func (c *Channel) wordComesInTime(after time.Time) bool {
	self := c.end.Fleet.Self
	out, sends := c.end.Fleet.NextContact(self, c.peer, after)
	back, answers := c.end.Fleet.NextContact(c.peer, self, after)
	return sends && answers && back.Start.Add(back.Delay).Before(out.End)
}

// silentWindow is the latest contact from the neighbour, if that is the first in which it was not heard.
// Later ones do not count, or a neighbour that hears and is not heard would be sent the same pieces in each.
func (c *Channel) silentWindow() (from, to time.Time, silent bool) {
	self, plan, now := c.end.Fleet.Self, c.end.Fleet.Plan, c.end.Links.Now()
	back, planned := plan.Previous(c.peer.Node, self.Node, now.Add(-c.peer.Contact.Delay))
	if !planned || back.Delay <= fleet.Nearby || back.End.Add(back.Delay).After(now) {
		return from, to, false
	}
	// A link that has only just started has heard nobody, which proves nothing.
	heard := c.end.Links.Heard(c.peer.Node)
	if heard.IsZero() || c.end.Fleet.HasTerms(self, c.peer) {
		return from, to, false
	}
	before, earlier := plan.Previous(c.peer.Node, self.Node, back.Start.Add(-time.Second))
	heardBefore := !earlier || !heard.Before(before.Start)
	return back.Start, back.End, heardBefore && heard.Before(back.Start)
}

// Doubted is the pieces that were sent into a silent window. It must not be changed by the caller.
func (s *flights) Doubted() map[digest.Short]span.Set {
	s.PiecesUnderWay()
	return s.doubted
}
