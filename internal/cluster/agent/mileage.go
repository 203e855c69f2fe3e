package agent

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
)

// mileageEvery is how often a running replica's mileage rises. Each rise costs the keepers a
// record. A copy of the disk that is younger than the last one passes for the disk itself.
const mileageEvery = 5 * time.Minute

// leavePatience is the wall time for which an agent that is stopping waits to hear that its last mileage is recorded.
const leavePatience = 2 * time.Second

func mileageTag(app string) string { return app + "@mileage" }

func putBackTag(app string) string { return app + "@putback" }

// PutBackTags lists the tags which say of each replica's data that it has been put back from a copy.
// Set them to a number that is drawn afresh, while the agent is stopped.
func PutBackTags(tags map[string]uint64) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		if app, _, _ := strings.Cut(name, "@"); name == replicaTag(app) && int(tags[name]) > 0 {
			names = append(names, putBackTag(app))
		}
	}
	return names
}

// odometer keeps the order.Mileage of a stateful replica's data.
type odometer struct {
	slot *slot
	// synced is what the controllers are told. A power cut must not take it back.
	synced order.Mileage
	// putBack is as in order.Slot.
	putBack uint64
	// version is the one for which this agent last raised it, at raised.
	version digest.Short
	raised  time.Duration
	storing bool
	next    loop.Timer
	// left is set while the agent waits to stop.
	left func()
}

func (o *odometer) load(tags map[string]uint64) {
	o.synced, o.putBack = order.Mileage(tags[mileageTag(o.slot.app)]), tags[putBackTag(o.slot.app)]
}

// note follows each start and inspection. Most add nothing, so a version that keeps crashing costs no more records than one that runs.
func (o *odometer) note(version *order.Version) {
	s, a := o.slot, o.slot.agent
	recent := o.version == version.ID && a.loop.Elapsed()-o.raised < mileageEvery
	if !version.Spec.Stateful || recent || o.storing {
		return
	}
	o.version, o.raised = version.ID, a.loop.Elapsed()
	stop(&o.next)
	o.next = a.loop.After(mileageEvery, func() {
		if s.current() {
			o.note(s.Version)
		}
	})
	o.raise()
}

func (o *odometer) raise() {
	s, a := o.slot, o.slot.agent
	next := o.synced.Next(a.incarnation)
	o.storing = true
	a.config.Tags.Store(mileageTag(s.app), uint64(next), func(stored bool) {
		if stored && o.storing { // a purge may have overtaken it
			o.synced = next
			s.changed()
		}
		o.storing = false
	})
}

// isLast reports whether the agent waits to stop until the controllers have recorded synced.
func (o *odometer) isLast() bool { return o.left != nil && !o.storing }

// noted takes an order.Order's Noted.
func (o *odometer) noted(mark uint64) {
	if mark == o.putBack {
		o.forgetPutBack()
	}
	if left := o.left; o.isLast() && order.Mileage(mark) == o.synced {
		o.left = nil
		left()
	}
}

func (o *odometer) forgetPutBack() {
	if o.putBack != 0 {
		o.putBack = 0
		o.slot.agent.config.Tags.Set(putBackTag(o.slot.app), 0)
	}
}

func (o *odometer) forget() {
	o.forgetPutBack()
	if o.synced != 0 || o.version != 0 {
		stop(&o.next)
		*o = odometer{slot: o.slot}
		o.slot.agent.config.Tags.Set(mileageTag(o.slot.app), 0)
	}
}

// Leave comes before an orderly stop, and calls done once, within leavePatience. It has the controllers record a last
// mileage of each replica that this agent has run. Any image from before then is told from the disk, however young it is.
func (a *Agent) Leave(done func()) {
	awaited := slices.DeleteFunc(a.sorted(), func(s *slot) bool { return s.odometer.version == 0 || s.replica <= 0 })
	led := slices.ContainsFunc(a.sessions[:], func(s session) bool { return s.up && s.role == order.Leader })
	if len(awaited) == 0 || !led {
		done()
		return
	}
	waiting := len(awaited)
	leave := func(count int) {
		before := waiting
		waiting -= count
		if before > 0 && waiting <= 0 {
			done()
		}
	}
	a.loop.After(a.wall(leavePatience), func() { leave(len(awaited)) })
	for _, s := range awaited {
		s.odometer.left = func() { leave(1) }
		if !s.odometer.storing {
			s.odometer.raise()
		}
	}
}
