package place

import (
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// A rollout may wait without limit: for its hook, for the crew, for a machine that can
// take it, or for its first proof. The version that it found serving goes on meanwhile.

// fallBack keeps that version at its count of replicas, or on its schedule. Any instance
// that serves on one of its seats stands for a replica, and so does one of the target.
func (d *draft) fallBack() {
	good := app.Serving(d.Record)
	if app.Scheduled(good) {
		d.keepSchedule(good)
	}
	if good == nil || !good.Spec.IsService() || d.barsOldCode() || app.UndoesInKubernetes(good, d.target) {
		return
	}
	seats, _ := d.chooseSeats(good, d.slots)
	if !slices.Contains(d.Waiting, good) && d.worthHealing() {
		d.Fallback, d.healing, d.Budget.Enough = good, len(seats) > 0, d.enough(good, seats)
	}
	vacancies := d.vacancies(good, len(seats))
	for _, s := range seats {
		starting := s.Version == d.target.ID && d.pace == paused
		switch {
		case d.taken(s):
		case s.Version == good.ID || s.Up() || s.LosesStandIn(good) || starting:
			d.place(s).Run = s.version()
		case d.Fallback == nil:
		case s.occupied():
			d.place(s).Run = good
		case vacancies > 0:
			d.place(s).Run = good
			vacancies--
		}
	}
}

// vacancies is how many empty seats a version may take. A machine that is only
// rebooting comes back with the replica that one of them would replace.
func (d *draft) vacancies(version *order.Version, seats int) int {
	away := d.instancesAway()
	if away == 0 || version.Spec.Stateful || version.Spec.Replicas == spec.All {
		return seats
	}
	return missingOf(version, d.slots) - away
}

// worthHealing is false while the rollout may soon go on, which saves starting the old
// version once more. A long wait must not keep the app down.
func (d *draft) worthHealing() bool {
	soon := func(since time.Duration) bool { return !d.passed(since, d.Grace()) }
	if d.pace != paused {
		proving := func(s *Slot) bool { return s.Version == d.target.ID && s.Phase == order.Healthy }
		return !slices.ContainsFunc(d.seats, proving) || !soon(d.Progressed)
	}
	fetching := func(s *Slot) bool {
		return s.problem() == "" && (s.Fetch != d.target.Fetch().Key() || soon(s.Ordered))
	}
	aboutToBegin := d.preparing() && slices.ContainsFunc(d.seats, fetching)
	return !aboutToBegin && !soon(d.Progressed)
}

// barsOldCode reports whether onFailure: hold keeps earlier versions off further machines,
// since they could meet what a hook or an instance of a later one has written.
func (v *View) barsOldCode() bool {
	r := v.Record
	if r.Version == nil || r.Version.Spec.Rollout.OnFailure != spec.Hold {
		return false
	}
	mayBeForgotten := v.Known.Floor.Bars(r.Generation) || v.InDoubt
	return mayBeForgotten || !r.NothingTried()
}

// keepSchedule runs the earlier job while no machine can take the generation that replaces it.
func (d *draft) keepSchedule(job *order.Version) {
	r := d.Record
	// A job that follows jobs needs no NothingTried, which a lost log would take.
	yetToRun := app.Scheduled(r.Version) || r.Version.Spec.Job && r.Phase == app.Hooking
	barred := r.Hook != nil || d.barsOldCode() && (len(r.Left) > 0 || !yetToRun)
	serviceMayRun := slices.ContainsFunc(d.slots, (*Slot).inUse) || d.instancesAway() > 0
	if barred || serviceMayRun || slices.Contains(d.Waiting, job) || d.Placeable(r.Version) && d.Untimely == "" {
		return
	}
	seats, _ := d.chooseSeats(job, d.slots)
	d.Fallback = job
	d.schedule(job, seats)
}
