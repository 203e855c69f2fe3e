package schedule

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
)

// Hops is the way of a notice that leaves at some time along a path.
func Hops(path []contact.Contact, leaving time.Time) (route []Hop) {
	for _, c := range path {
		leaves := fleet.Later(leaving, c.Start)
		leaving = leaves.Add(c.Delay)
		route = append(route, Hop{From: c.From, To: c.To, Leaves: leaves, Arrives: leaving})
	}
	return route
}

// Setback is how much later a route between two ends would end if any one of its windows that
// are still to close carried nothing. With no route it takes that of a notice which
// leaves now. It is false if no window can fail, or none would follow.
func Setback(router *contact.Router, ends contact.Link, route []Hop, now time.Time) (worst time.Duration, ok bool) {
	if len(route) == 0 {
		route = Hops(router.Routes(ends.From, ends.To, now).Path(ends.To), now)
	}
	for _, hop := range route {
		window, planned := router.Plan().Next(hop.From, hop.To, hop.Leaves)
		if !planned || window.End.Before(now) || !window.End.Before(contact.Forever) {
			continue
		}
		arrives, follows := router.Arrival(hop.From, ends.To, window.End)
		if !follows {
			return 0, false
		}
		// The bytes take as long in the later window as in the booked one.
		last := route[len(route)-1]
		final, _ := router.Plan().Next(last.From, last.To, last.Leaves)
		worst, ok = max(worst, arrives.Sub(fleet.Later(final.Start, now).Add(final.Delay))), true
	}
	return worst, ok
}
