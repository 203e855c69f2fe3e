package place

import (
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// A machine out of reach may be dead, or its agent may only be restarting.

// missingOf counts the replicas of a version for which no machine in reach has anything.
func missingOf(version *order.Version, slots []*Slot) int {
	return int(version.Spec.Replicas) - count(slots, (*Slot).occupied)
}

// mayBeRebooting reports whether a machine in service has been out of reach for less than Grace.
func (v *View) mayBeRebooting(machine int) bool {
	m := &v.Machines[machine]
	return !m.Present && !v.Excused(machine) && !v.passed(m.Since, v.Grace())
}

func (v *View) rebooting() bool {
	for machine := range v.Machines {
		if v.mayBeRebooting(machine) {
			return true
		}
	}
	return false
}

// instancesAway counts the machines that may have an instance, and may only be rebooting.
func (v *View) instancesAway() (away int) {
	for machine := range v.Machines {
		if m := &v.Machines[machine]; !m.Present {
			away += oneIf((!m.Heard || v.slot(machine).occupied()) && v.mayBeRebooting(machine))
		}
	}
	return away
}

// awaited counts the missing replicas that are not replaced yet, because their
// machines went down only a moment ago. A rollout's target waits for none.
func (v *View) awaited(version *order.Version, slots []*Slot) int {
	missing := missingOf(version, slots)
	if missing <= 0 || v.Record.Phase.InProgress() {
		return 0
	}
	return min(missing, v.instancesAway())
}

// replicasOf counts every machine of the site for a version that runs on each.
func (s *Site) replicasOf(version *order.Version) int {
	if version.Spec.Replicas == spec.All {
		return s.Size
	}
	return int(version.Spec.Replicas)
}

// mostDepartures is how often in a row a machine is waited for. One that keeps rebooting would hold the others up for ever.
const mostDepartures = 2

// expected counts the machines that may be rebooting, and could then take a version.
func (d *draft) expected(version *order.Version, counts func(machine int) bool) (machines int) {
	for machine := range d.Machines {
		if m := &d.Machines[machine]; m.Departures <= mostDepartures && d.mayBeRebooting(machine) {
			machines += oneIf(counts(machine) && (!m.Told || d.Eligible(version, machine)))
		}
	}
	return machines
}

// unreplaced counts the replicas of a stateless target that went with their machines a moment ago, and for
// which no other machine is free. A rollback is urgent, and waits only as long as an agent takes to restart.
func (d *draft) unreplaced(target *order.Version, seats []*Slot) int {
	lacking := d.replicasOf(target) - len(seats)
	if lacking <= 0 || target.Spec.Stateful || target.Spec.Runtime == spec.Self {
		return 0
	}
	isUrgent := d.Record.Rollback && d.Record.Phase == app.Rolling
	return min(lacking, d.expected(target, func(machine int) bool {
		m := &d.Machines[machine]
		return (!m.Heard || d.slot(machine).occupied()) && (!isUrgent || !d.passed(m.Since, d.wall(Hiccup)))
	}))
}

// enough is how many of a version must serve before an extra instance goes. That a
// machine is rebooting does not mean that none can take the place of a drained one.
func (d *draft) enough(version *order.Version, seats []*Slot) int {
	if version == nil || !d.Record.SeeksMachines() || version.Spec.Stateful || len(seats) >= d.replicasOf(version) {
		return len(seats)
	}
	expected, awaited := d.expected(version, func(int) bool { return true }), d.awaited(version, d.slots)
	enough := min(d.replicasOf(version), len(seats)+expected) - awaited
	return max(len(seats), enough, min(1, expected))
}

// restarting counts the agents that have lately left with an unproven instance of a
// version. Taken for lost, each would hand its turn to the next machine, so all would
// try a broken version, or the rollout would end without it.
func (v *View) restarting(version *order.Version) int {
	return count(v.inOrder, func(s *Slot) bool { return v.keepsTurn(s, version) })
}

func (v *View) keepsTurn(s *Slot, version *order.Version) bool {
	takesTurns := version.Spec.Runtime == spec.Self || v.Record.Phase == app.Rolling
	m, trying := &v.Machines[s.Machine], s.Version == version.ID && s.Phase != order.Proven
	return takesTurns && trying && !m.Present && !v.passed(m.Since, v.restartPatience(version))
}

// homesRebooting counts the other replicas of a stateful target whose machines went down only
// a moment ago. A rollout would replace a stateless one at once, but nothing makes up for these.
func (v *View) homesRebooting(target *order.Version) (away int) {
	if !target.Spec.Stateful || !v.Record.Phase.InProgress() {
		return 0
	}
	for _, home := range v.HomesOf(target) {
		if v.Retired(home) || v.atHand(home) {
			continue
		}
		m, s := &v.Machines[home], v.slot(home)
		away += oneIf((!m.Heard || s.occupied()) && !v.keepsTurn(s, target) && !v.passed(m.Since, v.Grace()))
	}
	return away
}

// restartPatience is longer for a version of Lodestar itself, which restarts its agents.
func (v *View) restartPatience(version *order.Version) time.Duration {
	if version.Spec.Runtime == spec.Self {
		return v.Grace()
	}
	return v.wall(Hiccup)
}

// absencesCertain reports whether every machine out of reach has been so for longer than a Hiccup.
func (v *View) absencesCertain() bool {
	for machine := range v.Machines {
		if m := &v.Machines[machine]; !m.Present && (m.Up || !v.passed(m.Since, v.wall(Hiccup))) {
			return false
		}
	}
	return true
}

// Unreached lists the machines out of reach that the generation has yet to take effect on.
func (v *View) Unreached() []int { return v.unreached(false) }

// MissedPurge reports whether one of those may have missed the last purge, whatever has followed that.
func (v *View) MissedPurge() bool {
	return v.Record.Purged != 0 && len(v.unreached(true)) > 0
}

func (v *View) unreached(byPurge bool) (machines []int) {
	r := v.Record
	for machine := range v.Machines {
		m := &v.Machines[machine]
		if m.Present || v.Retired(machine) {
			continue
		}
		s := v.slot(machine)
		oldInstance := s.Version != 0 && s.Version != app.IDOf(r.Version) || s.Version == 0 && s.Busy
		oldData := s.DataSince != 0 && s.DataSince < r.Purged
		unknown := !m.Heard && r.MayHaveMissed(machine)
		// What was set going in Kubernetes is within any machine's reach.
		if !s.Watched && (oldInstance && (!byPurge || s.Generation <= r.Purged) || oldData || unknown) {
			machines = append(machines, machine)
		}
	}
	return machines
}

// Stopping reports whether a slot that was emptied has yet to be. An instance that cannot
// be killed would hold up its app for good, so retiring its machine gives it up.
func (v *View) Stopping(s *Slot) bool {
	unfinished := s.Busy || !s.Acknowledged()
	return unfinished && (!v.Retired(s.Machine) || !v.passed(s.Stopped, v.StopWithin(s)))
}

// StopWithin is how long after it was told to stop a slot's process is taken for one that cannot be killed.
func (c *Clock) StopWithin(s *Slot) time.Duration {
	return c.wall(time.Duration(s.Grace)) + c.Grace()
}
