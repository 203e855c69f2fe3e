package homes

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// An app that is not stateful has no homes, but a plain removal promises that its data stays. So the first
// deploy after one waits out a reboot of the machine with the latest data, and says so if it goes on without that.

// redeployed reports whether the target is not stateful, and is the first to run on what a removal has kept.
func (v View) redeployed() bool {
	onMachines := v.Target != nil && v.Target.Spec.Runtime != spec.Kubernetes && v.Target.Spec.Runtime != spec.Self && !v.Target.Spec.IsFiles()
	return onMachines && !stateful(v.Target) && v.Rolling && v.Good == nil && v.Removed > v.Value.Purge
}

// lastUse ranks a machine's data from before the removal. It is zero where there is none, or nothing was noted.
func (v View) lastUse(m Machine) order.Use {
	worked := v.Value.Worked
	switch {
	case !m.HasData() || m.DataSince < v.Value.Purge:
		return order.Use{}
	case m.Version != 0 && m.Generation < v.Removed: // it has missed the removal, and may only have been left behind
		return order.Use{Generation: m.Generation, End: order.FoundStopped}
	case worked.Generation > m.Used.Generation && v.machine(worked.Machine).Slot == m.Slot:
		return order.Use{Generation: worked.Generation, End: order.FoundStopped}
	}
	return m.Used
}

// passedOver lists the machines that are not chosen, and may have later data than one that is.
func (v View) passedOver(chosen func(Machine) bool) []int {
	wanted := max(1, int(v.Target.Spec.Replicas))
	if v.Target.Spec.Replicas == spec.All {
		return nil // each machine gets its instance when it returns
	}
	return v.where(func(_ int, m Machine) bool {
		used := v.lastUse(m)
		asLate := v.where(func(_ int, other Machine) bool { return chosen(other) && v.lastUse(other).Compare(used) >= 0 })
		mayBeLater := !m.Heard || used != order.Use{} && len(asLate) < wanted
		return mayBeLater && !chosen(m) && !m.Drained && !m.Retired
	})
}

// rebootingWithData is Awaited for a target that is redeployed. Once an instance has started elsewhere, a wait would gain nothing.
func (v View) rebootingWithData() (machine int, waits bool) {
	if len(v.where(func(_ int, m Machine) bool { return v.runsTarget(m) })) > 0 {
		return 0, false
	}
	for _, index := range v.passedOver(func(m Machine) bool { return m.Present }) {
		if v.Machines[index].Rebooting {
			return index, true
		}
	}
	return 0, false
}

func (v View) runsTarget(m Machine) bool {
	return m.Present && m.Version == v.Target.ID && m.Generation > v.Removed
}

// LaterData lists the machines that may have later data than a redeployed target has rolled out on.
func (v View) LaterData() []int {
	if !v.redeployed() {
		return nil
	}
	fetch := v.Target.Fetch().Key()
	return v.passedOver(func(m Machine) bool {
		return v.runsTarget(m) || v.Target.Spec.Job && m.Present && (m.Fetch == fetch || m.Generation > v.Removed)
	})
}
