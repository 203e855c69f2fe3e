package place

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// Eligible reports whether a machine may be given a version, as far as is known.
func (v *View) Eligible(version *order.Version, machine int) bool {
	m := &v.Machines[machine]
	// An agent that is out of service still runs Lodestar, so it keeps up with the others.
	keepsUp := version.Spec.Runtime == spec.Self && (m.Present || !v.Retired(machine))
	inService := keepsUp || !v.Excused(machine)
	onCopy := version.Spec.Stateful && m.Copied
	return inService && !onCopy && v.fits(version, machine)
}

// MayOffer reports whether a machine that asks to start one version may be given another
// instead. A drain moves no stateful replica, so its home still may.
func (v *View) MayOffer(version *order.Version, machine int) bool {
	return v.Eligible(version, machine) || version.Spec.Stateful && !v.Retired(machine) && v.fits(version, machine)
}

// fits is false too for a machine below the site's level. It would misread the spec,
// so it gets only the upgrade.
func (v *View) fits(version *order.Version, machine int) bool {
	m := &v.Machines[machine]
	understands := !m.Told || m.Level >= v.Level || v.Name == spec.SelfApp
	return understands && v.Misfit(version, machine) == ""
}

// Misfit says which demand of a version's spec a machine does not meet, if any.
func (v *View) Misfit(version *order.Version, machine int) string {
	m, port := &v.Machines[machine], version.Spec.Port
	if !spec.Selects(version.Spec.Machines, m.Labels) {
		return "lacks the labels under machines"
	}
	if why := v.shortage(version, machine, nowhere); why != "" || port == 0 {
		return why
	}
	own := v.Slots[machine]
	has := own != nil && own.Detail != nil && own.Detail.Spec.Port == port
	for _, s := range m.Slots {
		switch other := v.Apps[s.App]; {
		case s.App == v.Name:
		case s.Detail != nil && s.Detail.Spec.Port == port:
			return fmt.Sprintf("has given port %d to %s", port, s.App)
		case !has && v.keptPort(other) == port && (s.Detail != nil || v.keepsRoom(other, s)):
			return fmt.Sprintf("keeps port %d for the last good release of %s", port, s.App)
		}
	}
	return ""
}

// MisfitEverywhere says why no machine could take a version. One that is away or drained counts as it was last heard.
func (v *View) MisfitEverywhere(version *order.Version) (why string) {
	if version.Spec.Stateful {
		return v.misfitHome(version)
	}
	for machine := range v.Machines {
		if v.Retired(machine) {
			continue
		}
		misfit := v.Misfit(version, machine)
		if misfit == "" || !v.Machines[machine].Told {
			return ""
		}
		why = cmp.Or(why, fmt.Sprintf("no machine fits it, and machine %d %s", machine, misfit))
	}
	return why
}

// Placeable reports whether any instance of a version could start now.
func (v *View) Placeable(version *order.Version) bool {
	if version.Spec.Stateful && len(v.atHome(version)) > 0 {
		return true
	}
	seeksMachine := !version.Spec.Stateful || v.homeless(version) != ""
	return seeksMachine && len(v.Best(version, 1, nil)) > 0
}

// mayHaveRuntime reports whether any machine has a runtime's label, though it be drained
// or away, or has not said since this controller started.
func (s *Site) mayHaveRuntime(runtime string) bool {
	for machine := range s.Machines {
		m := &s.Machines[machine]
		if m.Labels[runtime] != "" && !s.Retired(machine) || !m.Told && !s.Excused(machine) {
			return true
		}
	}
	return false
}

// awaitsReplica reports whether an empty slot is a home, or is becoming one. Other apps
// must count it, or all that begin together would take the same machine, and its port, for good.
func (a *App) awaitsReplica(s *Slot) bool {
	target := a.Record.Target()
	if s.Version != 0 || a.Record.Phase == app.Held || !app.IsStateful(target) {
		return false
	}
	return slices.Contains(a.HomesOf(target), s.Machine) || slices.Contains(a.Settling, s.Machine)
}

// promised reports whether a machine keeps for another app's replica what a version needs.
func (v *View) promised(version *order.Version, machine int) bool {
	return v.portPromised(version, machine) != "" || v.shortage(version, machine, (*App).awaitsReplica) != ""
}

// portPromised names the other app for whose replica a machine keeps a version's port, if any.
func (v *View) portPromised(version *order.Version, machine int) string {
	if version.Spec.Port == 0 {
		return ""
	}
	for _, s := range v.Machines[machine].Slots {
		if other := v.Apps[s.App]; other != v.App && other.Record.HomePort() == version.Spec.Port && other.awaitsReplica(s) {
			return other.Name
		}
	}
	return ""
}
