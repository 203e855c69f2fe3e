package place

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
)

// An app that has no homes still prefers the machine with its latest data.

// WorkedOn reports whether a machine has the data of the job's last success, and no replica has used that since.
func (a *App) WorkedOn(machine int) bool {
	s, last := a.Slots[machine], a.Known.Worked
	kept := s != nil && s.DataSince != 0 && s.Replica == 0
	return kept && last.Machine == machine && last.Generation > a.Record.Purged
}

// jobData is the slot in which a job last worked, if a version should follow it there.
func (a *App) jobData(version *order.Version, slots []*Slot) *Slot {
	r, worked := a.Record, a.Known.Worked
	// Only a fetch ties a service that has no homes to its hook's machine, so nothing may outrank that.
	tied := !version.Spec.Job && !version.Spec.Stateful && len(version.Spec.Hooks.BeforeRollout) > 0
	afterService := r.Good != nil && !r.Good.Spec.Job
	if tied || afterService || !a.WorkedOn(worked.Machine) {
		return nil
	}
	own := a.Slots[worked.Machine]
	usedLater := func(s *Slot) bool { return a.lastUse(s).Compare(a.lastUse(own)) > 0 }
	// A service may have taken the job's place since, and ended elsewhere.
	if replaced := r.Good == nil || worked.Generation < r.Proven; replaced && slices.ContainsFunc(slots, usedLater) {
		return nil
	}
	return own
}

// lastUse is when an instance, a job or this rollout's hook last worked on an empty slot's data.
// It only breaks ties, so it draws no instance away from the machine that has fetched for its hook.
func (a *App) lastUse(s *Slot) order.Use {
	if s.Version != 0 || !s.HasData() {
		return order.Use{}
	}
	r, worked, used := a.Record, a.Known.Worked, s.Used
	if used == (order.Use{}) { // what was moved off may have gone on here, where nothing was noted
		used = a.lastMove()
	}
	// Only a hook gives a slot a number under which nothing was ordered.
	hooked := s.Generation == r.Generation && s.OrderedBy < s.Generation && s.Hook.State != order.HookDeclined
	switch {
	case r.Phase == app.Rolling && hooked:
		return order.Use{Generation: r.Generation, End: order.FoundRunning}
	case worked.Machine == s.Machine && worked.Generation > used.Generation:
		return order.Use{Generation: worked.Generation}
	}
	return used
}

// lastMove is the latest note of a version that was moved off a machine.
func (a *App) lastMove() (last order.Use) {
	for _, s := range a.inOrder {
		if s.Used.End == order.MovedOff {
			last.Generation = max(last.Generation, s.Used.Generation)
		}
	}
	return last
}

// neededData lists the homes of the apps that a stateful job needs. It may keep their only other copy.
func (v *View) neededData(version *order.Version) (machines []int) {
	if !version.Spec.Job || !version.Spec.Stateful {
		return nil
	}
	for _, name := range version.Spec.Addressed() {
		if needed := v.shownOf(name); app.IsStateful(needed) {
			machines = append(machines, v.Apps[name].HomesOf(needed)...)
		}
	}
	return machines
}
