// Package schedule decides what each contact carries. It is a function from the
// plan, demand and belief to bookings: it has no clock, disk or link of its own.
package schedule

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/span"
)

// Input is all that a booking is made from. Nothing here changes it.
type Input struct {
	// Now is fleet time, and Uptime how long this node has run.
	Now    time.Time
	Uptime time.Duration
	// Fleet has the plan, what each cluster wants, and what each site is believed to hold.
	Fleet  *fleet.Fleet
	Region *fleet.Region
	Links  Links
	Usage  Usage
	// Order is from the last call that returned one.
	Order Order
	// Crowd is nil unless some link takes a carrier.
	Crowd *fleet.Crowd
	// Stretch, if set, says how much longer than planned each contact is supposed to last. Such a
	// booking shows what more time would gain, and nothing may be sent by it.
	Stretch func(contact.Contact) time.Duration

	flying map[digest.Short][]flight
	// insertion is nil unless only some jobs are booked.
	insertion *insertion
}

// Links is the state of this node's own links.
type Links interface {
	// Goodput, Room and Heard are those of link.Links.
	Goodput(peer contact.Node) float64
	Room(peer contact.Node) int64
	Heard(peer contact.Node) time.Time
	// Runs lists the pieces under way to a site, and UnderWay sums them up.
	Runs(peer contact.Node) []fleet.Run
	UnderWay(peer contact.Node) map[digest.Short]span.Set
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 9e9) * float64(time.Second)) }
