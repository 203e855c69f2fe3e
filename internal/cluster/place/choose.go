package place

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// HungAfter is how long, in wall time, a machine may take to get a release before it is chosen last.
const HungAfter = 30 * time.Minute

// chooseSeats picks a machine for each replica of a version, best first. short is true if
// there are fewer than it has replicas.
func (v *View) chooseSeats(version *order.Version, slots []*Slot) (seats []*Slot, short bool) {
	var machines []int
	replicas := int(version.Spec.Replicas)
	switch {
	case version.Spec.Stateful:
		machines = v.atHome(version)
	case version.Spec.Replicas == spec.All:
		machines, replicas = v.Best(version, len(v.Machines), nil), v.Size
	default:
		machines = v.Best(version, replicas-max(v.awaited(version, slots), v.withheld(version, slots)), nil)
	}
	seats = make([]*Slot, len(machines))
	for at, machine := range machines {
		seats[at] = v.slot(machine)
	}
	return seats, len(seats) < replicas
}

// How well a machine suits a version, best first.
const (
	provenThere = iota
	startedThere
	placedThere
	fetchingThere
	otherVersionThere
	nothingThere
	shunned
)

func (v *View) suitability(s *Slot, version *order.Version) int {
	switch {
	case s.proves(version), s.Outgoing.Version == version.ID:
		return provenThere
	case s.Unfit == version.ID && s.Phase < order.Healthy:
		return shunned
	case s.Version == version.ID && s.Phase != order.Idle:
		return startedThere
	case s.ShunnedUntil > v.Now || s.problem() != "" || v.hung(s):
		return shunned
	case s.Version == version.ID:
		return placedThere
	case s.Fetch == version.Fetch().Key():
		return fetchingThere
	case s.Version != 0:
		return otherVersionThere
	}
	return nothingThere
}

// hung reports whether a machine has neither got a release nor failed to, as
// one with a dying disk may.
func (v *View) hung(s *Slot) bool {
	preparing := s.Version != 0 && !s.Ran && s.Ask == 0
	fetching := s.Fetch != 0 && !s.Fetched
	return (preparing || fetching) && !s.Restoring && v.passed(s.Ordered, v.wall(HungAfter))
}

// candidate is a machine's case for a replica. Less is better, in the order of the fields.
type candidate struct {
	// Only if no machine has the runtime is one tried that lacks it, and it says so.
	unequipped int
	// A machine with a foreign processor is tried last, since it may emulate the right one.
	// A stateful app does not leave its data for that.
	foreign     int
	suitability int
	empty       int
	// offJobData is 0 where a job last worked.
	offJobData int
	// offRollout is 0 where the rollout will come next, so that a healed replica need not move twice.
	offRollout int
	noData     int
	used       order.Use // later is better
	// crowded is 1 where the reservations would add up to more than the machine has.
	crowded int
	// besideNeed is 1 where a backup would share the disk of what it backs up.
	besideNeed int
	load       int
	machine    int
}

func (x candidate) compare(y candidate) int {
	return cmp.Or(x.unequipped-y.unequipped, x.foreign-y.foreign, x.suitability-y.suitability, x.empty-y.empty, x.offJobData-y.offJobData,
		x.offRollout-y.offRollout, x.noData-y.noData, y.used.Compare(x.used), x.crowded-y.crowded, x.besideNeed-y.besideNeed, x.load-y.load)
}

// Best lists up to most machines in reach, best first. Instances stay where
// they are, and new ones go where the app's latest data is, or to the emptiest machines.
func (v *View) Best(version *order.Version, most int, except []int) []int {
	r, slots := v.Record, v.Present()
	idle := !slices.ContainsFunc(slots, (*Slot).occupied)
	jobData, neededData := v.jobData(version, slots), v.neededData(version)
	// With no instance anywhere, a job's latest data counts for more than a fetch that began while it was away.
	suitability := func(s *Slot) int {
		rank := v.suitability(s, version)
		if idle && rank != shunned && s == jobData {
			return placedThere
		}
		return rank
	}
	candidates, runtime := make([]candidate, 0, len(slots)), version.Spec.Runtime.Label()
	consider := func(machine int, s *Slot) {
		available := v.Machines[machine].Present && v.Eligible(version, machine) && !slices.Contains(except, machine)
		if !available || s.Version == 0 && v.promised(version, machine) {
			return
		}
		c := candidate{
			unequipped: oneIf(v.Machines[machine].Labels[runtime] == ""), suitability: suitability(s), empty: oneIf(s.Version == 0),
			offJobData: oneIf(s != jobData), noData: oneIf(s.DataSince == 0), load: v.load(machine), machine: machine,
			besideNeed: oneIf(slices.Contains(neededData, machine)), crowded: oneIf(v.crowded(version, machine)),
		}
		if keepsData := version.Spec.Stateful && s.DataSince != 0; !keepsData {
			c.foreign = oneIf(v.Machines[machine].Architecture&version.Spec.Derived.Foreign != 0)
		}
		if r.Phase.Undecided() && version != r.Version {
			c.offRollout = oneIf(s.Fetch != r.Version.Fetch().Key())
		}
		if !version.Spec.Stateful || len(r.Homes) == 0 { // a further home has its data set aside
			c.used = v.lastUse(s)
		}
		candidates = append(candidates, c)
	}
	// Most often the machines that have the app are enough, and the others need no look.
	for _, s := range slots {
		if suitability(s) < nothingThere {
			consider(s.Machine, s)
		}
	}
	unequipped := func(c candidate) bool { return c.unequipped > 0 }
	optional := version.Spec.Runtime == spec.Container || version.Spec.Runtime == spec.Kubernetes
	mayBeUnfit := version.Spec.Derived.Foreign != 0 || optional && slices.ContainsFunc(candidates, unequipped)
	if len(candidates) < most || mayBeUnfit {
		candidates = make([]candidate, 0, len(v.Machines))
		unused := &Slot{}
		for machine := range v.Machines {
			consider(machine, cmp.Or(v.Slots[machine], unused))
		}
	}
	if optional && v.mayHaveRuntime(runtime) {
		candidates = slices.DeleteFunc(candidates, unequipped)
	}
	slices.SortStableFunc(candidates, candidate.compare)
	machines := make([]int, min(most, len(candidates)))
	for at := range machines {
		machines[at] = candidates[at].machine
	}
	return machines
}

func (s *Site) load(machine int) (apps int) {
	for _, slot := range s.Machines[machine].Slots {
		apps += oneIf(slot.Version != 0 || slot.Fetch != 0 || s.Apps[slot.App].awaitsReplica(slot))
	}
	return apps
}

// NoteUnfit has a replica move off a machine on which the good version fails, while the
// failed one is left elsewhere. It would use up maxUnavailable, and so keep that running.
func NoteUnfit(r *app.Record, slots []*Slot) {
	if r.Good == nil {
		return
	}
	other := func(s *Slot) bool { return s.Version != 0 && s.Version != r.Good.ID }
	needed := r.Phase.TurnedBack() && slices.ContainsFunc(slots, other)
	for _, s := range slots {
		if s.Version == s.Unfit && s.Phase == order.Proven {
			s.Unfit = 0
		} else if needed && s.Version == r.Good.ID && s.Failure != nil {
			s.Unfit = r.Good.ID
		}
	}
}
