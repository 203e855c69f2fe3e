package cluster

import (
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/spec"
)

// Some releases harm in ways that no agent reports as a failure: they exit just after each
// proof, or they bring the machine down. The leader sees both from outside.

// mostRelapses is how often a proven instance may exit during its rollout.
const mostRelapses = 3

// noteProof follows a slot's proofs. Only a machine's first is progress, or a version
// that proves itself over and over would never be seen to stall.
func (c *Controller) noteProof(a *tracked, s *place.Slot, status order.Slot) {
	if !a.Record.Phase.InProgress() || status.Version != app.IDOf(a.Record.Target()) {
		return
	}
	relapses, before := a.relapses[s.Machine]
	switch {
	case status.Phase == order.Proven && !before:
		a.Progressed = c.loop.Elapsed()
	case status.Phase == order.Idle && s.Phase == order.Proven:
		relapses++
	default:
		return
	}
	if a.relapses == nil {
		a.relapses = map[int]int{}
	}
	a.relapses[s.Machine] = relapses
}

// noteLosses records the machines that have gone silent while they tried a version
// that none has proven. It reports whether it committed.
func (c *Controller) noteLosses(a *tracked, version *order.Version) bool {
	r := a.Record
	if r.Phase != app.Rolling || r.Passed || app.IDOf(r.Good) == version.ID {
		return false
	}
	lost := slices.Clone(r.Lost)
	for index, m := range c.machines {
		s := a.Slots[index]
		trying := s != nil && s.Version == version.ID && s.Phase != order.Proven && (s.Ran || s.Permitted != 0)
		if trying && !m.Present && !slices.Contains(lost, index) && c.passed(m.Since, c.restartPatience(version)) {
			lost = append(lost, index)
		}
	}
	if len(lost) > len(r.Lost) {
		c.change(a, func(r *app.Record) { r.Lost = lost })
	}
	return a.committing
}

// lost lists those of them that are still in service.
func (c *Controller) lost(a *tracked) []int {
	return slices.DeleteFunc(slices.Clone(a.Record.Lost), c.controls.retired)
}

// turns is how many machines may try a version together.
func (c *Controller) turns(version *order.Version) int {
	replicas := c.size
	if version.Spec.Replicas != spec.All {
		replicas = min(replicas, int(version.Spec.Replicas))
	}
	return version.Spec.Rollout.Batch(replicas)
}

// suspected reports whether a version may be what brought those machines down. One alone
// may be chance, and so may more: the generation waits, and does not fail. What runs
// outside does so whichever machine follows it.
func (c *Controller) suspected(a *tracked, version *order.Version) bool {
	return a.Record.Phase == app.Rolling && !a.Record.Passed && !app.RunsOutside(version) && len(c.lost(a)) >= max(2, c.turns(version))
}

// retry lets a suspected version start only where it has been before, while the last
// good one keeps its replicas elsewhere.
func (c *Controller) retry(a *tracked, version *order.Version, slots []*place.Slot) {
	good, turns := a.Record.Good, c.turns(version)
	if good != nil && (good.Spec.Job || version.Spec.Rollout.OnFailure == spec.Hold) {
		good = nil
	}
	back := slices.DeleteFunc(slices.Clone(slots), func(s *place.Slot) bool {
		return !slices.Contains(a.Record.Lost, s.Machine) || !c.mayPlace(a, version, s.Machine)
	})
	slices.SortStableFunc(back, func(x, y *place.Slot) int { return c.suitability(x, version) - c.suitability(y, version) })
	for turn, s := range back {
		if turn < turns && s.Version != version.ID {
			c.order(a, s, order.Order{Run: version})
		} else if turn >= turns && s.Version == version.ID && good != nil && c.mayPlace(a, good, s.Machine) {
			c.order(a, s, order.Order{Run: good})
		}
	}
	if c.permitRestarts(a, slots); good == nil {
		return
	}
	missing := missingOf(good, slots)
	for _, s := range c.choose(a, good, slots).chosen {
		if s.Version == 0 && (missing > 0 || good.Spec.Replicas == spec.All) {
			missing--
			c.order(a, s, order.Order{Run: good})
		}
	}
}

func (c *Controller) mayPlace(a *tracked, version *order.Version, index int) bool {
	if version.Spec.Stateful {
		return slices.Contains(c.atHome(a, version), index)
	}
	return c.eligible(a, version, index)
}

// young is how soon after it was given a version a machine must go silent, for a proven
// version to be a likely cause.
const young = 24 * time.Hour

// felled lists the silent machines that a generation's version may have brought down, and
// counts the other silent ones.
func (c *Controller) felled(a *tracked, version *order.Version) (felled []int, others int) {
	for index, m := range c.machines {
		switch s := a.Slots[index]; {
		case m.Present || c.controls.retired(index):
		case slices.Contains(a.Record.Lost, index), s != nil && s.Version == version.ID && s.Ran && m.Since-s.Ordered < young:
			felled = append(felled, index)
		default:
			others++
		}
	}
	return felled, others
}

// withheld counts the missing replicas that are not replaced, since the version seems to bring
// down each machine that it gets. The first losses look just like a rack's, so each replica
// moves once, or twice if it is the only one, and once more for each unrelated loss.
func (c *Controller) withheld(a *tracked, version *order.Version, slots []*place.Slot) int {
	missing := missingOf(version, slots)
	if missing <= 0 || !a.Record.Spreads(version) {
		return 0
	}
	felled, others := c.felled(a, version)
	return min(missing, max(0, len(felled)-others-max(2, int(version.Spec.Replicas))))
}

// noteFelled records those machines for later leaders, once they are silent for longer than
// a reboot takes, and forgets those that have returned. It reports whether it committed.
func (c *Controller) noteFelled(a *tracked, version *order.Version) bool {
	r := a.Record
	// Until the version has passed, the list is noteLosses'.
	if !r.Spreads(version) || r.Phase == app.Rolling && !r.Passed || !c.canRecord() {
		return false
	}
	lost, _ := c.felled(a, version)
	lost = slices.DeleteFunc(lost, func(index int) bool {
		return !slices.Contains(r.Lost, index) && !c.passed(c.machines[index].Since, c.grace())
	})
	// The loss of one replica among several is everyday, and takes no entry in the log.
	if !slices.Equal(lost, r.Lost) && (len(lost)+len(r.Lost) > 1 || version.Spec.Replicas == 1) {
		c.change(a, func(r *app.Record) { r.Lost = lost })
	}
	return a.committing
}

// felling says why replicas are withheld, if any are.
func (c *Controller) felling(a *tracked, version *order.Version, slots []*place.Slot) string {
	if version == nil || c.withheld(a, version, slots) == 0 {
		return ""
	}
	felled, _ := c.felled(a, version)
	return truncate(fmt.Sprintf("machines %v went silent soon after they started this release, so no other gets it; bring them back, retire them, or roll back", felled), app.LongestNote)
}
