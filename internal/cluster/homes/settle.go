package homes

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// Settle gives a home to each of a version's replicas that has none, as far as it can. It also
// lists the machines that must set the app's data aside before they can be one.
func (v View) Settle(version *order.Version) (homes, setAside []int) {
	homes = v.inUse(version)
	for replica := range replicasOf(version) {
		if replica < len(homes) && !v.mayMove(homes[replica]) {
			if m := v.machine(homes[replica]); m.inService() && m.Foreign(replica, v.Value.Purge) && !v.missing(replica) {
				setAside = append(setAside, homes[replica])
			}
			continue
		}
		home, usable := v.find(version, replica, homes)
		if home >= 0 && !usable {
			setAside = append(setAside, home)
		}
		if !usable {
			break
		}
		if stopped := slices.Index(homes, home); stopped > replica {
			homes[stopped] = known.NoHome
		}
		homes = with(homes, replica, home)
	}
	return homes, setAside
}

// inUse is a copy of the homes. If the app is becoming stateful, and runs at those of
// replicas that the version lacks, they replace the ones that it has left.
func (v View) inUse(version *order.Version) []int {
	homes := slices.Clone(v.homesOf(version))
	higher := v.homes()[len(homes):]
	if v.Good == nil || stateful(v.Good) {
		return append(homes, higher...)
	}
	running := slices.DeleteFunc(slices.Clone(higher), func(home int) bool {
		used := v.runsGood(v.machine(home)) || v.Good.Spec.Job && v.workedOn(home)
		return !v.machine(home).Present || !used
	})
	instances := len(v.where(func(_ int, m Machine) bool { return m.Present && v.runsGood(m) }))
	whole := v.Good.Spec.Job || v.Good.Spec.Replicas != spec.All && instances >= int(v.Good.Spec.Replicas)
	for replica, home := range homes {
		m := v.machine(home)
		left, replaced := m.Heard && m.Version == 0 && (m.Fetch == 0 || v.Good.Spec.Job), !m.Present && whole && !v.workedOn(home)
		if unused := left || replaced || v.mayMove(home); unused && len(running) > 0 {
			homes[replica], running, higher = running[0], running[1:], nil
		}
	}
	return append(homes, higher...)
}

// mayMove reports whether a home has been given up, and its replica has had time to stop.
func (v View) mayMove(home int) bool {
	m := v.machine(home)
	if !m.Present {
		return m.Retired && !m.Restarting && !m.MayRun
	}
	return m.Retired && m.Version == 0 && !m.Stopping
}

// find picks a machine for a replica, or gives -1. One that is not usable must be cleared first.
func (v View) find(version *order.Version, replica int, homes []int) (home int, usable bool) {
	if v.Value.HomesForgotten() {
		return -1, false
	}
	if v.Value.Homes.Of(replica) == known.NoHome && slices.ContainsFunc(v.claimants(replica), v.leftBehind) {
		return -1, false
	}
	isHome := func(index int) bool { return slices.Contains(homes, index) }
	if own := slices.DeleteFunc(v.claimants(replica), isHome); replica >= len(homes) && len(own) > 0 { // its home was dropped while it was stopped
		if len(own) > 1 {
			return -1, false
		}
		return own[0], true
	}
	free := slices.DeleteFunc(v.Rank(version), func(index int) bool {
		owner, known := v.Machines[index].Owner(v.Value.Purge)
		return isHome(index) || known && owner >= len(homes) || v.untagged(v.Machines[index])
	})
	if at := slices.IndexFunc(free, v.needsNoClearing); at >= 0 {
		return free[at], true
	}
	if len(free) > 0 {
		return free[0], false
	}
	home = v.stoppedHome(version, homes)
	return home, home >= 0 && v.Machines[home].Vacant()
}

// needsNoClearing is true of a vacant machine, and of one whose data an app takes with it as it becomes stateful.
func (v View) needsNoClearing(index int) bool {
	m := v.Machines[index]
	_, owned := m.Owner(v.Value.Purge)
	inherited := len(v.homes()) == 0 || v.runsGood(m) && !stateful(v.Good)
	return m.Vacant() || inherited && !owned && m.Replica != order.Stale
}

// stoppedHome is the last resort: the machine of the highest replica that neither the
// target nor its revert would run. It is -1 while another may only be rebooting.
func (v View) stoppedHome(version *order.Version, homes []int) (found int) {
	found = -1
	if slices.ContainsFunc(v.Machines, func(m Machine) bool { return m.away() && !m.Drained && m.Rebooting }) {
		return found
	}
	highest := max(replicasOf(v.Target), replicasOf(v.Good)) - 1
	for _, index := range v.Rank(version) {
		m, replica := v.Machines[index], slices.Index(homes, index)
		if owner, known := m.Owner(v.Value.Purge); replica < 0 && known {
			replica = owner
		}
		// A stand-in still runs as its rollout settles, and the next may begin at once.
		if replica > highest && (m.Version == 0 || v.runsGood(m)) {
			found, highest = index, replica
		}
	}
	return found
}

// Awaited is a machine out of reach that may have the latest data of an app which is becoming
// stateful. A home elsewhere would be for good, so the rollout waits until the machine returns or
// is retired. If other instances had taken over before, it waits only as long as a reboot takes.
func (v View) Awaited() (machine int, waits bool) {
	if v.redeployed() {
		return v.rebootingWithData()
	}
	if !stateful(v.Target) || stateful(v.Good) || !v.Rolling || v.Value.HomesForgotten() {
		return 0, false
	}
	homes, redeployed := v.homesOf(v.Target), v.Good == nil && v.Removed > v.Value.Purge && len(v.homes()) == 0
	lastUsed := func(index int, m Machine) bool {
		usedUntilRemoved := redeployed && m.HasData() && m.DataSince >= v.Value.Purge && m.Used.End != order.MovedOff
		inUse := m.Version != 0 && m.Generation >= v.Value.Purge // one that missed a purge has nothing to wait for
		return inUse || v.workedOn(index) || usedUntilRemoved
	}
	inReach := len(v.where(func(index int, m Machine) bool { return m.Present && lastUsed(index, m) }))
	for index, m := range v.Machines {
		needed := !slices.Contains(homes, index) && (len(homes) < replicasOf(v.Target) || slices.Contains(v.homes(), index))
		mayHave := lastUsed(index, m) || !m.Heard && (v.Good != nil || redeployed)
		if m.away() && needed && mayHave && (m.Rebooting || inReach < v.expected(lastUsed(index, m))) {
			return index, true
		}
	}
	return 0, false
}

// expected is how many machines in reach must have an app's latest data, to show that it has none that is
// wanted on one that is away. If that one is not known to have had any, it counts only where some is surely missing.
func (v View) expected(knownToHave bool) int {
	switch good, wanted := v.Good, replicasOf(v.Target); {
	case good == nil && knownToHave:
		return wanted
	case good == nil:
		return 1
	case good.Spec.Runtime == spec.Kubernetes:
		return 0
	case !knownToHave && (good.Spec.Job || v.Value.Floor.Generation >= v.Value.LastVerdict().Proven):
		return 0 // a job's machine is on record, and after a loss every instance may be missing
	case good.Spec.Replicas == spec.All:
		return wanted
	default:
		return min(wanted, int(good.Spec.Replicas))
	}
}
