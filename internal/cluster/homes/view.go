// Package homes decides which machine each stateful replica runs on, and whether its data is fit to use.
//
// A replica runs only at its home, and on its own data. A home is recorded before the first start,
// and changes only when its machine is retired or a person says so. The new one must hold nothing of
// the app by then: what is left there is another replica's, or stale. Where that is not certain, the replica waits.
//
// Nothing here does anything but compute.
package homes

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
)

// Machine is one machine, and what it last said of the app.
type Machine struct {
	*order.Slot
	// FirstEpoch and StartEpoch are as in order.FromAgent.
	FirstEpoch, StartEpoch uint64
	// Present is set while it is in reach, and Heard if it has been under this leader.
	Present, Heard bool
	// Copied is set if its agent runs on data that was last used elsewhere.
	Copied           bool
	Drained, Retired bool
	// Restarting and Rebooting are set while it has been away for less than its agent's restart, or its own, takes.
	Restarting, Rebooting bool
	// MayRun is set if it is retired and out of reach, and nobody has said that it is off.
	MayRun bool
	// Stopping is set until an instance that was told to stop has done so.
	Stopping bool
}

// inService reports whether the machine is in reach, and its data still counts.
func (m Machine) inService() bool { return m.Present && !m.Retired }

func (m Machine) away() bool { return !m.Present && (!m.Retired || m.MayRun) }

// View is all that an app's homes depend on.
type View struct {
	App      string
	Value    known.App
	Machines []Machine
	// Good is the last good version, and Target the one that the app is moving to. Either may be nil.
	Good, Target *order.Version
	// Rolling is set until the newest generation has settled.
	Rolling bool
	// Removed is the app's last removal.
	Removed uint64
	// Declared is the site's last declaration, and ByHand is set if a person made that.
	Declared uint64
	ByHand   bool
	// Booting is set while machines beyond those listed may have yet to connect.
	Booting bool
	// Rank lists the machines in reach that could take a version, best first.
	Rank func(version *order.Version) []int
	// Copy is what a version with a restore would load on a machine.
	Copy func(version *order.Version, machine int) order.Copy
}

func stateful(version *order.Version) bool { return version != nil && version.Spec.Stateful }

func replicasOf(version *order.Version) int {
	if !stateful(version) {
		return 0
	}
	return int(version.Spec.Replicas)
}

// machine takes one that has left the cluster, and known.NoHome, for retired.
func (v View) machine(index int) Machine {
	if index >= len(v.Machines) {
		return Machine{Slot: &order.Slot{}, Heard: true, Retired: true, Restarting: v.Booting}
	}
	return v.Machines[index]
}

// where lists the machines that pass a test.
func (v View) where(test func(index int, m Machine) bool) (machines []int) {
	for index, m := range v.Machines {
		if test(index, m) {
			machines = append(machines, index)
		}
	}
	return machines
}

func (v View) homes() []int { return v.Value.Homes.Machines }

// homesOf lists the homes of a version's replicas, as far as they have any.
func (v View) homesOf(version *order.Version) []int {
	return v.homes()[:min(replicasOf(version), len(v.homes()))]
}

// unhoused is the first of a version's replicas that has no home in service.
func (v View) unhoused(version *order.Version) (replica int, found bool) {
	for replica := range replicasOf(version) {
		if v.machine(v.Value.Homes.Of(replica)).Retired {
			return replica, true
		}
	}
	return 0, false
}

// runsGood reports whether a machine has been given the last good version, whether or not a restart has reached it.
func (v View) runsGood(m Machine) bool {
	if v.Good == nil || m.Version == 0 {
		return false
	}
	return m.Version == v.Good.ID || v.Value.Alike(m.Detail, v.Good)
}

// workedOn reports whether a job last succeeded on a machine, and no replica is known to have used that data since.
func (v View) workedOn(index int) bool {
	m, last := v.machine(index), v.Value.Worked
	untouched := !m.Heard || m.DataSince != 0 && m.Replica == 0
	return last.Generation > v.Value.Purge && last.Machine == index && untouched
}

// with returns a copy of some homes in which a replica has a machine.
func with(homes []int, replica, machine int) []int {
	homes = slices.Concat(homes, slices.Repeat([]int{known.NoHome}, max(0, replica+1-len(homes))))
	homes[replica] = machine
	return homes
}

// Moved is the app's homes with other machines. Any that were forgotten are still to be found.
func (v View) Moved(machines []int) known.Homes {
	next := v.Value.Homes.Moved(machines)
	next.Disks = v.Value.OwnDisks()
	if v.Value.HomesForgotten() {
		next.Forgotten = max(next.Forgotten, v.Value.Floor.Generation)
	}
	return next
}
