package transfer

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// A refusal is heard a round trip late, and all that was sent meanwhile is refused too. So a piece waits
// until its relay has room by this node's count, or will have by the booking. See journal/waiting-for-room.md.

const (
	// refusalPause is how long a neighbour that keeps having no room is left alone. The first pause is shorter.
	refusalPause, firstRefusalPause = 2 * time.Minute, 2 * time.Second
	// longestPause bounds it on a link that is paid for, or has a budget.
	longestPause = 16 * time.Minute
	// countLife is how long the count overrules a booking. A relay whose custody changes says so each minute.
	countLife = 5 * time.Minute
)

// room is what a sender knows of a neighbour's.
type room struct {
	// charged is the custody that a relay has been sent, and that its latest inventory does not show.
	charged int64
	// countedUntil is countLife after that inventory came.
	countedUntil time.Duration

	// Classes from refusedClass down are held back until refusedUntil.
	refusedClass link.Class
	refusedUntil time.Duration
	// refusedFor is the last such pause.
	refusedFor time.Duration
	// refusedTries counts the tries in a row that were refused. Flights numbered above retriedAfter are the next.
	refusedTries                int
	newestRefused, retriedAfter uint64
	// probe is the latest piece of that try.
	probe *Flight
}

func custodySpace(f *Flight) int64 {
	if f.Patch == nil || len(f.Bound) == 0 {
		return 0
	}
	return f.Patch.Space(span.One(f.Index))
}

func (r *room) noteLaunch(f *Flight) {
	f.charge = custodySpace(f)
	r.charged += f.charge
	if r.tests(f) {
		r.probe = f
	}
}

// tests reports whether a flight's acceptance would show that the refusals are over.
func (r *room) tests(f *Flight) bool {
	return r.refusedTries > 0 && f.Patch != nil && f.number > r.newestRefused && f.Class >= r.refusedClass
}

// noteTaken keeps an accepted piece's charge until the next inventory.
func (c *Channel) noteTaken(f *Flight) {
	f.charge = 0
	if c.tests(f) {
		c.refusedTries = 0
		c.end.Changed(c.peer)
	}
}

// recharge follows an inventory, once that has ended the flights that it shows.
func (c *Channel) recharge() {
	c.charged, c.countedUntil = 0, c.end.Loop.Elapsed()+countLife
	for _, f := range c.underWay() {
		f.charge = 0
		if f.Missed.IsZero() && !f.doubted {
			f.charge = custodySpace(f)
		}
		c.charged += f.charge
	}
}

// forgetRefusals is for a new contact, which may find anything changed.
func (r *room) forgetRefusals() {
	r.refusedTries, r.refusedUntil = 0, r.refusedUntil-max(0, r.refusedFor-refusalPause)
	r.refusedFor = min(r.refusedFor, refusalPause)
}

// HasRoom reports whether a piece that takes some space should be sent now. If early, it is booked for when the relay has more room.
func (c *Channel) HasRoom(class link.Class, space int64, early bool) bool {
	if c.peer.Role != message.Relay || class == link.Spare || c.peer.Custody+c.charged+space <= c.peer.Limit(fleet.PriorityOf(class)) {
		return true
	}
	// Only a booking can tell what a far relay will have passed on by the time that a piece lands.
	counts := c.peer.Contact.Delay <= fleet.Nearby || c.refusedTries > 0 && class >= c.refusedClass
	overruled := counts && c.end.Loop.Elapsed() < c.countedUntil
	return !early && !overruled
}

// pause follows the refusal of a piece.
func (c *Channel) pause(f *Flight) {
	now := c.end.Loop.Elapsed()
	c.newestRefused = max(c.newestRefused, f.number)
	if f.Class < c.refusedClass {
		c.refusedTries, c.refusedFor = 0, min(c.refusedFor, refusalPause)
	}
	if f.number > c.retriedAfter || c.refusedTries == 0 {
		c.refusedTries, c.retriedAfter = c.refusedTries+1, c.lastNumber
	}
	if now >= c.refusedUntil || f.Class < c.refusedClass {
		c.refusedClass = f.Class
	}
	if now >= c.refusedUntil {
		c.refusedFor = nextRefusalPause(c, now)
	}
	c.refusedUntil = now + c.refusedFor
}

// nextRefusalPause doubles while refusals follow each other.
func nextRefusalPause(c *Channel, now time.Duration) time.Duration {
	f := c.end.Fleet
	switch paid := f.FreeRate(f.Self, c.peer) < contact.MaxRate; {
	case paid && c.refusedTries > 2 && c.refusedClass != link.Urgent:
		return min(2*max(c.refusedFor, refusalPause), longestPause)
	case paid:
		return refusalPause
	case c.refusedFor != 0 && now-c.refusedUntil < refusalPause:
		return min(2*c.refusedFor, refusalPause)
	}
	return min(firstRefusalPause+8*c.peer.Contact.Delay, refusalPause)
}

// Paused is how long pieces of a class must wait, after a refusal. A neighbour that has refused two
// tries lacks room that no count shows, as on a full disk. It is then sent one piece at a time until it takes one.
func (c *Channel) Paused(class link.Class) time.Duration {
	if class < c.refusedClass {
		return 0
	}
	wait := max(0, c.refusedUntil-c.end.Loop.Elapsed())
	if probe := c.probe; c.refusedTries > 1 && probe != nil && !probe.over && c.tests(probe) {
		answered := probe.Created.Add(2*c.peer.Contact.Delay + c.peer.Contact.TimeFor(message.PieceSize) + refusalPause)
		wait = max(wait, answered.Sub(c.end.Links.Now()))
	}
	return wait
}
