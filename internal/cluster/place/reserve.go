package place

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A service reserves its resources for as long as a machine has it, and nothing evicts it. A job reserves
// nothing here. It needs a machine where the services leave room, and the agent has runs take turns at that.

func demand(version *order.Version, resource spec.Resource) int64 {
	if version == nil || version.Spec.Job {
		return 0
	}
	return version.Spec.Resources.Of(resource)
}

// reservation is what an app has of a resource in a slot. That covers the release which it may have to go back to.
func reservation(s *Slot, fallback *order.Version, resource spec.Resource) int64 {
	if s == nil || s.Detail == nil {
		return 0
	}
	return max(demand(s.Detail, resource), demand(fallback, resource))
}

// keepsRoom reports whether an app's revert would return to an empty slot, since its upgrade has fewer replicas or other machines.
func (v *View) keepsRoom(a *App, s *Slot) bool {
	r, fallback := a.Record, v.keptFor(a)
	mayRevert := r.Phase == app.Reverting || (r.Phase.Undecided() || r.Phase == app.Running) && r.Version.Spec.Rollout.OnFailure != spec.Hold
	if !mayRevert || fallback == nil || !takesRoom(fallback.Spec) {
		return false
	}
	suits := func(s *Slot) bool {
		return !v.Excused(s.Machine) && spec.Selects(fallback.Spec.Machines, v.Machines[s.Machine].Labels)
	}
	if fallback.Spec.Stateful {
		return slices.Contains(a.HomesOf(fallback), s.Machine)
	}
	if !s.Acknowledged() { // Used comes only with the answer to a stop
		return suits(s)
	}
	comesFirst := func(other *Slot) bool {
		return suits(other) && (other.Detail != nil || cmp.Or(other.Used.Compare(s.Used), s.Machine-other.Machine) > 0)
	}
	left := s.Used.Generation > r.Removed
	return left && suits(s) && (fallback.Spec.Replicas == spec.All || count(a.inOrder, comesFirst) < int(fallback.Spec.Replicas))
}

// expecting picks the slots in which an app's target counts, although it is not there yet.
type expecting func(*App, *Slot) bool

func nowhere(*App, *Slot) bool { return false }

// prepares reports whether a slot is a home, or is getting the target's release.
func (a *App) prepares(s *Slot) bool {
	target := a.Record.Target()
	return a.awaitsReplica(s) || target != nil && s.Fetch == target.Fetch().Key()
}

// reservedByOthers sums the other apps' reservations on a machine.
func (v *View) reservedByOthers(machine int, resource spec.Resource, expected expecting) (sum int64) {
	for _, s := range v.Machines[machine].Slots {
		switch other := v.Apps[s.App]; {
		case other == v.App:
		case expected(other, s):
			sum += max(reservation(s, v.keptFor(other), resource), demand(other.Record.Target(), resource))
		case s.Detail == nil && v.keepsRoom(other, s):
			sum += demand(v.keptFor(other), resource)
		default:
			sum += reservation(s, v.keptFor(other), resource)
		}
	}
	return sum
}

// shortage says what a machine lacks for a version, if anything. An app keeps what it has, even under an offer that was lowered.
func (v *View) shortage(version *order.Version, machine int, expected expecting) string {
	offer, own := v.Machines[machine].Offer, v.Slots[machine]
	runs := own != nil && own.Version == version.ID && own.Phase != order.Idle
	for resource, amount := range version.Spec.Resources.All() {
		unbounded := offer.Admits(resource, math.MaxInt64)
		kept := amount <= reservation(own, v.Record.Fallback(), resource) && (runs || !resource.IsDevice() || offer.Admits(resource, amount))
		if unbounded || kept && !v.neverHad(own, resource, amount) {
			continue
		}
		if free := offer.Of(resource) - v.reservedByOthers(machine, resource, expected); free < amount {
			return fmt.Sprintf("has %s unreserved, where it needs %s", resource.Text(max(free, 0)), resource.Text(amount))
		}
	}
	return ""
}

// neverHad reports whether a slot reserves an amount only for a fallback that is not known to have stayed
// there, and other apps' instances have that room. A smaller upgrade may take a machine that the fallback does not fit.
// A revert that comes from outside may have given its room up, so it also yields to what others keep for their own.
func (v *View) neverHad(own *Slot, resource spec.Resource, amount int64) bool {
	if own == nil || amount <= demand(own.Detail, resource) {
		return false
	}
	if own.Settled.Good == app.IDOf(v.Record.Fallback()) && !own.Settled.Left {
		return false
	}
	m, taken := &v.Machines[own.Machine], int64(0)
	for _, s := range m.Slots {
		switch other := v.Apps[s.App]; {
		case other == v.App:
		case isSentBack(v.Record) && !isSentBack(other.Record) && (s.Detail != nil || v.keepsRoom(other, s)):
			taken += max(demand(s.Detail, resource), demand(v.keptFor(other), resource))
		default:
			taken += demand(s.Detail, resource)
		}
	}
	return taken > 0 && !m.Offer.Admits(resource, taken+amount)
}

func isSentBack(r *app.Record) bool { return r.Cause == message.ByCrew || r.Cause == message.WithGroup }

// crowded reports whether a version would overfill a machine, once all that is on its way there has come.
func (v *View) crowded(version *order.Version, machine int) bool {
	m := &v.Machines[machine]
	for resource, amount := range version.Spec.Resources.All() {
		size := cmp.Or(m.Offer.Of(resource), m.Hardware.Of(resource))
		if size != 0 && amount > size-v.reservedByOthers(machine, resource, (*App).prepares) {
			return true
		}
	}
	return false
}

// costsReplica reports whether an upgrade that has yet to start would leave fewer instances than are up,
// since other apps have the room. A machine that is too small by itself is like one without the labels.
func (d *draft) costsReplica() bool {
	wanted := &d.target.Spec
	upgrades := d.Record.NothingTried() && !d.Record.Rollback && !wanted.Stateful && !wanted.Job
	if !d.short || !upgrades || count(d.slots, (*Slot).Up) <= len(d.seats) {
		return false
	}
	return slices.ContainsFunc(d.slots, func(s *Slot) bool {
		m := &d.Machines[s.Machine]
		for resource, amount := range wanted.Resources.All() {
			if !m.Offer.Admits(resource, amount) {
				return false
			}
		}
		return s.Up() && spec.Selects(wanted.Machines, m.Labels) && d.shortage(d.target, s.Machine, nowhere) != ""
	})
}

// awaitedRoom says so, if a version lacks a machine and one would do but for its resources.
func (d *draft) awaitedRoom(version *order.Version) string {
	if version.Spec.Resources.IsZero() {
		return ""
	}
	first := ""
	for machine, m := range d.Machines {
		if !d.atHand(machine) || d.Excused(machine) || !spec.Selects(version.Spec.Machines, m.Labels) {
			continue
		}
		why := d.shortage(version, machine, (*App).awaitsReplica)
		if why == "" {
			continue
		}
		// A machine that is full says more than one that has no such device.
		why = note("too few machines have room: machine %d %s", machine, why)
		first = cmp.Or(first, why)
		if m.Offer.HasDevices() || !version.Spec.Resources.HasDevices() {
			return why
		}
	}
	return first
}

// lackedRoom is awaitedRoom for a settled version, unless each of its replicas has a machine.
func (d *draft) lackedRoom(version *order.Version) string {
	if version.Spec.Stateful || !d.short || missingOf(version, d.slots) <= d.instancesAway() {
		return ""
	}
	return d.awaitedRoom(version)
}

// lackedHome is homeless, with the cause if that may be a want of room.
func (d *draft) lackedHome(version *order.Version) string {
	why := d.homeless(version)
	if why == "" || why == d.misfitHome(version) || d.awaitedRoom(version) == "" {
		return why
	}
	return note("%s; %s", why, d.awaitedRoom(version))
}

// CrowdedOutBy reports whether another app has the port, or room, that the generation's version lacks on a machine with its labels.
func (v *View) CrowdedOutBy(other *App) bool {
	wanted, old := v.Record.Version, other.Record.Target()
	return slices.ContainsFunc(other.inOrder, func(s *Slot) bool {
		if s.Detail == nil || !spec.Selects(wanted.Spec.Machines, v.Machines[s.Machine].Labels) {
			return false
		}
		competes := wanted.Spec.Port != 0 && wanted.Spec.Port == old.Spec.Port
		for resource, amount := range wanted.Spec.Resources.All() {
			if !v.Machines[s.Machine].Offer.Admits(resource, amount) {
				return false
			}
			competes = competes || amount > 0 && reservation(s, v.keptFor(other), resource) > 0 && v.shortage(wanted, s.Machine, (*App).awaitsReplica) != ""
		}
		return competes
	})
}
