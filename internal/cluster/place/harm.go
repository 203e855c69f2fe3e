package place

import (
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
)

// A release may bring down each machine that it gets, which no agent can report.
// Replacing its lost replicas would then take the whole site, a few machines at a time.

// young is how soon after it was given a version a machine must go silent, for a proven
// version to be a likely cause.
const young = 24 * time.Hour

// Lost is what the record's list of that name should now be. Later leaders need it, since
// they know nothing of a machine that they have not heard.
func (v *View) Lost() []int {
	r := v.Record
	switch {
	case r.Phase == app.Rolling && !r.Passed:
		return v.lostInTrial()
	case r.Version == nil || !r.Spreads(r.Version):
		return r.Lost
	}
	lost, _ := v.crashed(r.Version)
	lost = slices.DeleteFunc(lost, func(machine int) bool {
		return !slices.Contains(r.Lost, machine) && !v.passed(v.Machines[machine].Since, v.Grace())
	})
	// The loss of one replica among several is everyday, and takes no entry in the log.
	if len(lost)+len(r.Lost) <= 1 && r.Version.Spec.Replicas != 1 {
		return r.Lost
	}
	return lost
}

// lostInTrial only grows: a machine that returns unproven has cleared the version of nothing.
func (v *View) lostInTrial() []int {
	r := v.Record
	lost := slices.Clone(r.Lost)
	if app.IDOf(r.Good) == r.Version.ID {
		return lost
	}
	for _, s := range v.inOrder {
		m, started := &v.Machines[s.Machine], s.Ran || s.Permitted != 0
		if trying := s.Version == r.Version.ID && s.Phase != order.Proven && started; !trying || m.Present {
			continue
		}
		if !slices.Contains(lost, s.Machine) && v.passed(m.Since, v.restartPatience(r.Version)) {
			lost = append(lost, s.Machine)
		}
	}
	return lost
}

// lostInService leaves the retired machines out of the record's Lost.
func (v *View) lostInService() []int {
	return slices.DeleteFunc(slices.Clone(v.Record.Lost), v.Retired)
}

// batch is how many machines may try a version together.
func (v *View) batch(version *order.Version) int {
	return version.Spec.Rollout.Batch(min(v.Size, v.replicasOf(version)))
}

// suspected reports whether the rollout's version may be what brought machines down during
// its trial. One alone may be chance, and so may more: the generation waits, and does not
// fail. What runs in Kubernetes does so whichever machine follows it.
func (v *View) suspected() bool {
	r := v.Record
	onTrial := r.Phase == app.Rolling && !r.Passed && !app.RunsInKubernetes(r.Version)
	return onTrial && len(v.lostInService()) >= max(2, v.batch(r.Version))
}

// returnedSeats are the only ones that a suspected version gets: where it has been before.
func (v *View) returnedSeats(version *order.Version, slots []*Slot) []*Slot {
	back := slices.DeleteFunc(slices.Clone(slots), func(s *Slot) bool {
		return !slices.Contains(v.Record.Lost, s.Machine) || !v.mayPlace(version, s.Machine)
	})
	slices.SortStableFunc(back, func(x, y *Slot) int { return v.suitability(x, version) - v.suitability(y, version) })
	return back[:min(len(back), v.batch(version))]
}

func (v *View) mayPlace(version *order.Version, machine int) bool {
	if version.Spec.Stateful {
		return slices.Contains(v.atHome(version), machine)
	}
	return v.Eligible(version, machine)
}

// crashed lists the silent machines that a generation's version may have brought down, and
// counts the other silent ones.
func (v *View) crashed(version *order.Version) (crashed []int, others int) {
	for machine := range v.Machines {
		m := &v.Machines[machine]
		if m.Present || v.Retired(machine) {
			continue
		}
		s := v.slot(machine)
		if soonAfter := s.Version == version.ID && s.Ran && m.Since-s.Ordered < young; soonAfter || slices.Contains(v.Record.Lost, machine) {
			crashed = append(crashed, machine)
		} else {
			others++
		}
	}
	return crashed, others
}

// withheld counts the missing replicas that are not replaced, since the version seems to bring
// down each machine that it gets. The first losses look just like a rack's, so each replica
// moves once, or twice if it is the only one, and once more for each unrelated loss.
func (v *View) withheld(version *order.Version, slots []*Slot) int {
	missing := missingOf(version, slots)
	if missing <= 0 || !v.Record.Spreads(version) {
		return 0
	}
	crashed, others := v.crashed(version)
	return min(missing, max(0, len(crashed)-others-max(2, int(version.Spec.Replicas))))
}
