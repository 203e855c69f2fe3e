package homes

import (
	"slices"

	"lodestar/internal/cluster/order"
)

// Followed moves the homes with an app that is not stateful, which would otherwise
// return to stale data when it next is.
func (v View) Followed() []int {
	// Recall would bring back a home that this had dropped.
	unsure := v.Value.HomesForgotten() || v.Value.Begun.Generation < v.Value.Floor.Generation
	if stateless := v.Good != nil && !stateful(v.Good) && !stateful(v.Target); !stateless || unsure || len(v.homes()) == 0 {
		return v.homes()
	}
	jobHasWorked := v.Good.Spec.Job && v.Value.Worked.Generation >= v.Value.LastVerdict().Proven
	started := v.where(func(index int, m Machine) bool {
		worked := jobHasWorked && v.workedOn(index) && !m.Retired
		ran := v.runsGood(m) && m.Ran || m.Phase == order.Proven && !stateful(m.Detail)
		return m.Present && (worked || ran)
	})
	if len(started) == 0 {
		return v.homes()
	}
	return v.among(started)
}

// among gives each home that the app has left to another of the machines that run it.
// If none is spare, the homes end before the first whose data is known to be stale.
func (v View) among(started []int) []int {
	homes := slices.Clone(v.homes())
	var stale, kept []int
	for replica, home := range homes {
		m := v.machine(home)
		switch _, untouched := m.Owner(v.Value.Purge); {
		case m.Present && m.Version != 0, slices.Contains(started, home):
		case untouched || m.Version != 0 || !m.Heard:
			kept = append(kept, replica)
		default:
			stale = append(stale, replica)
		}
	}
	spare := slices.DeleteFunc(slices.Clone(started), func(machine int) bool { return slices.Contains(homes, machine) })
	for at, replica := range slices.Concat(stale, kept) {
		if at < len(spare) {
			homes[replica] = spare[at]
		}
	}
	switch {
	case len(stale) <= len(spare):
		return homes
	case stale[len(spare)] == 0: // with none at all, a replica's old tag would draw it back
		return started[:1]
	}
	return homes[:stale[len(spare)]]
}
