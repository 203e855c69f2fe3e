package agent

import (
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
)

// mileageEvery is how often a running replica's mileage rises. Each rise costs the keepers a
// record. A copy of the disk that is younger than the last one passes for the disk itself.
const mileageEvery = 5 * time.Minute

func mileageTag(app string) string { return app + "@mileage" }

// odometer keeps the order.Mileage of a stateful replica's data.
type odometer struct {
	// synced is what the controllers are told. A power cut must not take it back.
	synced order.Mileage
	// version is the one for which this agent last raised it, at raised.
	version digest.Short
	raised  time.Duration
	storing bool
	next    loop.Timer
}

// noteMileage follows each start and inspection. Most add nothing, so a version that keeps crashing costs no more records than one that runs.
func (s *slot) noteMileage(version *order.Version) {
	a, o := s.agent, &s.odometer
	recent := o.version == version.ID && a.loop.Elapsed()-o.raised < mileageEvery
	if !version.Spec.Stateful || recent || o.storing {
		return
	}
	next := o.synced.Next(a.incarnation)
	o.version, o.raised, o.storing = version.ID, a.loop.Elapsed(), true
	stop(&o.next)
	o.next = a.loop.After(mileageEvery, func() {
		if s.current() {
			s.noteMileage(s.Version)
		}
	})
	a.config.Tags.Store(mileageTag(s.app), uint64(next), func(stored bool) {
		if stored && o.storing { // a purge may have overtaken it
			o.synced = next
			s.changed()
		}
		o.storing = false
	})
}

func (s *slot) forgetMileage() {
	if s.odometer != (odometer{}) {
		stop(&s.odometer.next)
		s.odometer = odometer{}
		s.agent.config.Tags.Set(mileageTag(s.app), 0)
	}
}
