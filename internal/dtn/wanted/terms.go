// Package wanted works out which extra minutes of contact would save the most lateness.
//
// It books a region's work twice: on the plan, with some caution, and as if every window that may still be asked for lasted longer. What
// arrives sooner in the second booking needs the time by which its links ran over. Both bookings are thrown away, so
// nothing is ever sent on time that was not granted.
package wanted

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
)

// Terms are what a provider would grant.
type Terms struct {
	// Most is how much later a window may end, and Notice how long before its planned end that must be asked.
	Most, Notice time.Duration
}

// Usual are the terms of a request that names none.
var Usual = Terms{Most: 15 * time.Minute, Notice: time.Hour}

// spares applies terms to one region's contacts.
type spares struct {
	Terms
	in *schedule.Input
}

// after is the time that may be asked for after a contact.
func (s spares) after(c contact.Contact) time.Duration {
	plan := s.in.Fleet.Plan.Planned()
	planned, listed := plan.Next(c.From, c.To, c.Start)
	if !listed || planned != c || c.End.Before(s.in.Now.Add(s.Notice)) || !s.learnsOf(c) {
		return 0
	}
	return room(plan, c, s.Most)
}

// doubtful is the end of a contact that is not counted on, if more can be asked for. A booking knows
// neither the weather nor the size of a patch that is not made yet, and it is too late to ask once those are known.
func (s spares) doubtful(c contact.Contact) time.Duration {
	const share, longest = 5, 12 * time.Minute
	if s.after(c) == 0 {
		return 0
	}
	return min(c.End.Sub(c.Start)/share, longest)
}

// learnsOf reports whether a contact's sender would use more of it. A near link follows the radio, and any other needs the new plan first.
func (s spares) learnsOf(c contact.Contact) bool {
	f := s.in.Fleet
	if c.Delay <= fleet.Nearby && !f.Plan.IsOneWay(c.From, c.To) && !f.Plan.Metered(c.From, c.To) {
		return true
	}
	arrives, routed := f.Arrival(f.Ground.Node, c.From, s.in.Now)
	return routed && arrives.Before(c.End)
}

// room is how much of some time fits between a contact and its link's next.
func room(plan *contact.Plan, c contact.Contact, most time.Duration) time.Duration {
	until := contact.Forever
	if next, follows := plan.Next(c.From, c.To, c.End); follows {
		until = next.Start
	}
	return max(0, min(most, until.Sub(c.End)))
}
