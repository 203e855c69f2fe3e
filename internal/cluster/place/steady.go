package place

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
)

// Disturbance is the last time that some needed app was down, or gained or lost an instance.
type Disturbance struct {
	// App is empty if no service is needed.
	App string
	// At is the present while App has no healthy instance.
	At time.Duration
}

// LastDisturbance looks at each service that a version needs, directly or through others. A new
// leader sees every instance arrive, so it vouches for nothing before its own time. A service that
// needs this app in turn is left out, or a release would be excused by the harm that it does.
func (v *View) LastDisturbance(version *order.Version) (last Disturbance) {
	names := slices.Sorted(maps.Keys(version.Spec.Needs))
	for i := 0; i < len(names); i++ {
		name, at := names[i], v.Now
		if shown := v.shownOf(name); shown != nil {
			if !shown.Spec.IsService() || v.neededBy(name, map[string]bool{}) {
				continue
			}
			further := slices.DeleteFunc(slices.Sorted(maps.Keys(shown.Spec.Needs)), func(next string) bool { return slices.Contains(names, next) })
			names, at = append(names, further...), v.of(name).steadySince()
		}
		if at >= last.At {
			last = Disturbance{App: name, At: at}
		}
	}
	return last
}

func (v *View) steadySince() (since time.Duration) {
	if !v.Serves() {
		return v.Now
	}
	for _, s := range v.inOrder {
		since = max(since, s.HealthySince, s.Stopped)
		if m := &v.Machines[s.Machine]; !m.Present && s.occupied() {
			since = max(since, m.Since)
		} else if s.occupied() && !s.healthy() {
			since = max(since, s.Ordered)
		}
	}
	return since
}
