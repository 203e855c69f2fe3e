package agent

import (
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/loop"
)

// steadyAfter is how long an instance must stay healthy for its next relapse to count as a first one.
const steadyAfter = time.Hour

// relapses is what a trial forgets at each proof: that the version has lost its health after one.
// A release that exits every few minutes is healthy in nearly every report, and would pass for a sound canary.
type relapses struct {
	count int
	// healthySince is when the instance last became healthy. longest is the longest that one stayed so between two relapses.
	healthySince, longest time.Duration
	// steady clears the count.
	steady loop.Timer
}

func (r *relapses) flapping() bool { return r.count > 1 }

func (r *relapses) clear() {
	stop(&r.steady)
	r.count, r.longest = 0, 0
}

// trackRelapses comes before an event changes the current instance's phase.
func (s *slot) trackRelapses(event Event) {
	r, phase := &s.relapses, s.instance.phase
	switch {
	case event.Ending: // its exit follows
	case event.Healthy && phase == order.Unhealthy:
		s.awaitSteadiness()
	case !event.Healthy:
		stop(&r.steady)
		if phase != order.Proven || event.Refused {
			return
		}
		if r.count++; r.flapping() {
			r.longest = max(r.longest, s.agent.loop.Elapsed()-r.healthySince)
		}
	}
}

// awaitSteadiness starts the wait for an instance to outlast those that relapsed.
func (s *slot) awaitSteadiness() {
	r, wait := &s.relapses, steadyAfter
	if r.healthySince = s.agent.loop.Elapsed(); r.count == 0 {
		return
	}
	if r.flapping() {
		wait = min(wait, 2*r.longest)
	}
	stop(&r.steady)
	r.steady = s.agent.loop.After(wait, func() {
		r.clear()
		s.changed()
	})
}
