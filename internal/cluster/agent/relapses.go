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
	Count int `cbor:"1,keyasint,omitempty"`
	// Longest is the longest that an instance stayed healthy between two relapses.
	Longest time.Duration `cbor:"2,keyasint,omitempty"`
	// healthySince is when the instance last became healthy. An agent that restarts begins the wait anew.
	healthySince time.Duration
	// steady clears the count.
	steady loop.Timer
}

// IsZero leaves a version that has not relapsed out of the stored slot.
func (r relapses) IsZero() bool { return r.Count == 0 }

func (r *relapses) flapping() bool { return r.Count > 1 }

func (r *relapses) clear() {
	stop(&r.steady)
	r.Count, r.Longest = 0, 0
}

// trackRelapses comes before an event changes the current instance's phase.
func (s *slot) trackRelapses(event Event) {
	r, phase := &s.Relapses, s.instance.phase
	switch {
	case event.Ending: // its exit follows
	case event.Healthy && phase == order.Unhealthy:
		s.awaitSteadiness()
	case !event.Healthy:
		stop(&r.steady)
		// An earlier agent's instance is not proven to this one, so what that agent stored decides.
		wasWell := s.instance.adopted && s.trial.proved && s.Well != 0
		if phase != order.Proven && !wasWell || event.Refused {
			return
		}
		lasted := s.agent.loop.Elapsed() - r.healthySince
		if wasWell {
			lasted = max(lasted, time.Duration(s.agent.recorder.Now()-s.Well)*time.Second)
		}
		s.edited, s.instance.adopted = true, false
		r.Count++
		if r.flapping() {
			r.Longest = max(r.Longest, lasted)
		}
	}
}

// awaitSteadiness starts the wait for an instance to outlast those that relapsed.
func (s *slot) awaitSteadiness() {
	r, wait := &s.Relapses, steadyAfter
	r.healthySince = s.agent.loop.Elapsed()
	if r.Count == 0 {
		return
	}
	if r.flapping() {
		wait = min(wait, 2*r.Longest)
	}
	stop(&r.steady)
	r.steady = s.agent.loop.After(wait, func() {
		r.clear()
		s.edited = true
		s.changed()
	})
}
