package place

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// A stateful replica runs only at its home. The homes are given, in the record.

// HomesOf lists the homes of a version's replicas, as far as they have any.
func (a *App) HomesOf(version *order.Version) []int {
	return a.Record.Homes[:min(int(version.Spec.Replicas), len(a.Record.Homes))]
}

// NeedsHomes reports whether the target's replicas should be given any homes that they lack.
// A home is for good, so none is chosen for a rollout that cannot use it yet.
func (v *View) NeedsHomes() bool {
	r := v.Record
	onHold := r.Phase.Undecided() && v.OnHold()
	hookWaits := r.Hook != nil || v.InDoubt || v.Known.Floor.Bars(r.Generation)
	return r.SeeksMachines() && !onHold && (r.Phase != app.Hooking || !hookWaits)
}

// atHome lists the homes at which a version may run now.
func (v *View) atHome(version *order.Version) (machines []int) {
	for replica, home := range v.HomesOf(version) {
		if !v.originalAtHand(home) || v.Retired(home) {
			continue
		}
		s := v.slot(home)
		runs := s.Version == version.ID && s.Phase != order.Idle
		if !s.Foreign(replica, v.Record.Purged) && (runs || v.fits(version, home)) {
			machines = append(machines, home)
		}
	}
	if len(machines) == 0 && len(version.Spec.Hooks.BeforeRollout) == 0 {
		if home, found := v.borrowedHome(version); found {
			return []int{home}
		}
	}
	return machines
}

// MayClear picks, of the machines that must set the app's data aside to become a version's homes, those that may do so now.
// That stops their instances, so one that serves waits while maxUnavailable of the other replicas do not.
func MayClear(v *View, version *order.Version, homes, machines []int) (now []int) {
	unavailable := 0
	for _, home := range homes[:min(len(homes), int(version.Spec.Replicas))] {
		if home >= 0 && v.atHand(home) && !v.Retired(home) {
			s := v.slot(home)
			unavailable += oneIf(s.Clearing || s.Phase < order.Healthy || s.Version == version.ID && !s.proven())
		}
	}
	batch := version.Spec.Rollout.Batch(int(version.Spec.Replicas))
	for _, machine := range machines {
		s := v.slot(machine)
		serves := s.Phase >= order.Healthy && !s.Clearing
		if !serves || unavailable < batch {
			now, unavailable = append(now, machine), unavailable+oneIf(serves)
		}
	}
	return now
}

// homeless says why a stateful replica has nowhere to run, if one has not.
func (v *View) homeless(version *order.Version) string {
	if !version.Spec.Stateful {
		return ""
	}
	homes := v.HomesOf(version)
	replica := slices.IndexFunc(homes, v.Retired)
	if replica < 0 {
		replica = len(homes)
	} else if replica < int(version.Spec.Replicas) && v.MayRunOn(homes[replica]) {
		return mayHaveTwin(v, replica, homes[replica])
	}
	if replica < int(version.Spec.Replicas) {
		return fmt.Sprintf("replica %d waits for a machine that fits the spec, is not drained, and is free of the app's other data", replica)
	}
	return v.misfitHome(version)
}

func mayHaveTwin(v *View, replica, home int) string {
	why := fmt.Sprintf("replica %d may still be running on machine %d, which is out of reach; %s", replica, home, MayStillRun)
	if home >= v.Size {
		why += ", for which machines must first be raised again"
	}
	return why
}

// homeAway names a home that is a copy, or has been out of reach for longer than a reboot.
func (v *View) homeAway(version *order.Version) string {
	for replica, home := range v.HomesOf(version) {
		switch {
		case v.MayRunOn(home):
			return mayHaveTwin(v, replica, home)
		case v.Retired(home) || v.originalAtHand(home):
		case v.atHand(home):
			return fmt.Sprintf("replica %d waits for machine %d, which runs on a copy of its data; enlist it if the original is gone", replica, home)
		case v.passed(v.Machines[home].Since, v.Grace()):
			return fmt.Sprintf("replica %d waits for machine %d, which has its data; bring it back, or retire it with --switched-off once it is off", replica, home)
		}
	}
	return ""
}

// leavingHome counts the replicas that are being stopped on retired machines, and will then get new homes.
func (v *View) leavingHome(version *order.Version) (leaving int) {
	if !version.Spec.Stateful {
		return 0
	}
	for _, home := range v.HomesOf(version) {
		leaving += oneIf(v.atHand(home) && v.Retired(home) && !v.mayMove(home))
	}
	return leaving
}

// stray reports whether a slot has a stateful replica whose home is elsewhere, or is about to be.
func (v *View) stray(s *Slot) bool {
	moved := len(v.Record.Homes) > 0 && !slices.Contains(v.Record.Homes, s.Machine)
	return app.IsStateful(s.Detail) && (moved || v.Retired(s.Machine))
}

// misfitHome names a replica whose home cannot take a version.
func (v *View) misfitHome(version *order.Version) string {
	if !version.Spec.Stateful {
		return ""
	}
	for replica, home := range v.HomesOf(version) {
		if !v.atHand(home) || v.Retired(home) {
			continue
		}
		if why := v.Misfit(version, home); why != "" {
			return fmt.Sprintf("replica %d has its data on machine %d, which %s; change that, or retire the machine, or purge the app", replica, home, why)
		}
	}
	return ""
}

// borrowedHome is where a rollout that lowers replicas is proven, if none that remains can
// have a machine until it has settled. It is the highest home that could be taken then. Its
// replica keeps its number and its data meanwhile, so a revert finds all that it needs.
func (v *View) borrowedHome(version *order.Version) (home int, found bool) {
	r, remaining := v.Record, v.HomesOf(version)
	if !r.Phase.Undecided() || version != r.Version || !app.IsStateful(r.Good) {
		return 0, false
	}
	before := v.HomesOf(r.Good)
	mayYetRun := slices.ContainsFunc(remaining, func(home int) bool { return !v.mayMove(home) })
	if len(before) <= len(remaining) || mayYetRun {
		return 0, false
	}
	if len(v.Best(version, 1, r.Homes)) > 0 || v.rebooting() || v.stoppedHome(version, r.Homes) != nil {
		return 0, false
	}
	for at, home := range slices.Backward(before[len(remaining):]) {
		if v.originalAtHand(home) && v.Eligible(version, home) && !v.slot(home).Foreign(len(remaining)+at, r.Purged) {
			return home, true
		}
	}
	return 0, false
}

// Unhoused says why the generation must fail for the sake of its replicas' data, before
// anything is stopped for it. A replica cannot move without leaving its data, and a hook at
// a borrowedHome would prepare data that is then set aside.
func (v *View) Unhoused() string {
	r := v.Record
	if why := lastingMisfit(*v, r.Version); why != "" || !r.Version.Spec.Stateful {
		return why
	}
	hasRun := r.Hook != nil || r.Version.Spec.Job && r.Phase != app.Hooking
	if len(r.Version.Spec.Hooks.BeforeRollout) == 0 || hasRun {
		return ""
	}
	if _, found := v.borrowedHome(r.Version); found {
		return "replica 0 has no machine, and the others hold data that a revert would need; add a machine, or first lower replicas in a deploy with no hook"
	}
	return ""
}

// MayRunOn reports whether the app's instance may still be running on a retired machine that is out of reach.
func (v *View) MayRunOn(machine int) bool {
	duty := v.Controls.Duties[machine]
	mayRun := duty.Action == message.Retire && duty.MayRun
	if machine >= v.Size { // a lower count does not say that it is off
		isHome := slices.Contains(v.Record.Homes, machine) && v.Record.Replicated() != nil
		mayRun = isHome && (mayRun || duty.Action != message.Retire)
	}
	if !mayRun || machine >= len(v.Machines) || v.Machines[machine].Present {
		return false
	}
	if s := v.Slots[machine]; v.Machines[machine].Heard {
		return s != nil && (s.Version != 0 || s.Busy)
	}
	target := v.Record.Target()
	if target == nil { // a record that was lost has none until its intents come again
		return v.Known.HomesForgotten()
	}
	return target.Spec.IsService()
}

// MayStillRun tells a person how to end the wait for such a machine.
const MayStillRun = "bring it back, or switch it off and retire it with --switched-off"

// mayMove reports whether a home has been given up, and its replica has had time to stop.
func (v *View) mayMove(home int) bool {
	switch s := v.Slots[home]; {
	case home >= len(v.Machines): // its agent may have yet to connect
		return v.passed(0, v.wall(Hiccup))
	case !v.Retired(home):
		return false
	case !v.atHand(home): // its agent may only be restarting
		return !v.MayRunOn(home) && v.passed(v.Machines[home].Since, v.wall(Hiccup))
	default:
		return s == nil || s.Version == 0 && !v.Stopping(s)
	}
}

// stoppedHome is the last resort for a new home: the machine of the highest replica that
// neither the target nor its revert would run. It is nil while another may only be rebooting.
func (v *View) stoppedHome(version *order.Version, homes []int) (found *Slot) {
	if v.rebooting() {
		return nil
	}
	highest := -1
	for _, wanted := range []*order.Version{v.Record.Target(), v.Record.Good} {
		if app.IsStateful(wanted) {
			highest = max(highest, int(wanted.Spec.Replicas)-1)
		}
	}
	for _, machine := range v.Best(version, len(v.Machines), nil) {
		s := v.slot(machine)
		replica := slices.Index(homes, machine)
		if owner, known := s.Owner(v.Record.Purged); replica < 0 && known {
			replica = owner
		}
		// A borrowed home still runs as its rollout settles, and the next may begin at once.
		if replica > highest && (s.Version == 0 || s.Version == app.IDOf(v.Record.Good)) {
			found, highest = s, replica
		}
	}
	return found
}
