package place

import (
	"cmp"
	"slices"
)

// Proves reports whether a settled service is proven on each machine in reach that it should have.
func (v *View) Proves() bool {
	target := v.Record.Target()
	seats, short := v.chooseSeats(target, v.Present())
	return len(seats) > 0 && !slices.ContainsFunc(seats, func(s *Slot) bool { return !s.proves(target) }) && (!short || v.absencesCertain())
}

// Hindrance says what keeps it from that until someone acts, if anything does.
func (v *View) Hindrance() string {
	target := v.Record.Target()
	seats, _ := v.chooseSeats(target, v.Present())
	if len(seats) == 0 {
		return "no machine in reach can run it"
	}
	if need := v.AwaitedNeed(target); need.Stuck {
		return cmp.Or(stuck(seats), need.Text)
	}
	return stuck(seats)
}

// hasFailedFiles reports whether a slot uses a release of some Files that has since been reverted.
func (v *View) hasFailedFiles(s *Slot) bool {
	return slices.ContainsFunc(s.Detail.Spec.Uses, func(name string) bool {
		files := v.Apps[name]
		return files != nil && files.Record.Phase.TurnedBack() && s.Detail.Spec.Used[name] != v.Record.Target().Spec.Used[name]
	})
}
