package place

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
)

// hookSeat is the seat on which the generation's hook should run now, or nil if it must
// wait. It goes where the app's data is, if any seat has some.
func (v *View) hookSeat(seats []*Slot) *Slot {
	if v.dataAway(seats) || v.runLacksNeed() != "" {
		return nil
	}
	withData := slices.ContainsFunc(seats, (*Slot).HasData)
	for _, s := range seats {
		if s.has(v.Record.Version) && !s.Hook.State.Open() && s.HasData() == withData {
			return s
		}
	}
	return nil
}

// runLacksNeed is NeedGone for a job that has yet to spend its one run.
func (v *View) runLacksNeed() string {
	if r := v.Record; r.Phase == app.Hooking && r.Hook == nil && r.Version.Spec.Job {
		return v.NeedGone(r.Version.Spec)
	}
	return ""
}

// dataAway reports whether a stateful app may have data only at homes that are not among its seats.
func (v *View) dataAway(seats []*Slot) bool {
	version := v.Record.Version
	if !version.Spec.Stateful || slices.ContainsFunc(seats, (*Slot).HasData) {
		return false
	}
	return slices.ContainsFunc(v.HomesOf(version), func(home int) bool {
		return !v.Retired(home) && (!v.Machines[home].Heard || v.slot(home).HasData())
	})
}

// MayHaveForgottenRun lists the silent machines that may be making a scheduled run, of which the site has lost its record.
func (s *Site) MayHaveForgottenRun(a *App) (silent []int) {
	if floor := a.Known.Floor; a.Known.Run.Declared >= s.Rebuilt || max(floor.Generation, floor.Hooks) == 0 || !app.Scheduled(a.Record.InForce()) {
		return nil
	}
	for index := range s.Machines {
		m, slot := &s.Machines[index], a.Slots[index]
		if !m.Present && !s.Retired(index) && (!m.Heard || slot != nil && slot.Hook.State.Open()) {
			silent = append(silent, index)
		}
	}
	return silent
}

// AwaitedRun says so if a scheduled job is kept waiting by a machine, once that has lasted.
func (v *View) AwaitedRun() string {
	run := v.Known.Run
	if silent := v.MayHaveForgottenRun(v.App); len(silent) > 0 && known.TermsOf(v.Record.InForce()).Waits && v.passed(v.Machines[silent[0]].Since, v.Grace()) {
		return note("the cluster has lost its record, and machine %d is silent, and may still be running the job; bring it back, or retire it", silent[0])
	}
	if run.Runs.State != message.RunOpen || !cmp.Or(run.Terms, known.TermsOf(v.Record.InForce())).Waits {
		return ""
	}
	machine := run.Claim.Machine
	if v.Retired(machine) || v.originalAtHand(machine) || !v.passed(v.Machines[machine].Since, v.Grace()) {
		return ""
	}
	return note("machine %d is silent, and may still be running the job; bring it back, or retire it", machine)
}
