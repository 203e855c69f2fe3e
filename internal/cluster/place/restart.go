package place

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// RestartOutcome says what came of the last request to restart a settled app, once that is known.
func (v *View) RestartOutcome() (problem string, known bool) {
	target, slots := v.Record.Target(), v.Present()
	if target == nil || v.Record.Phase == app.Held {
		return "the app stopped running a good release meanwhile", true
	}
	seats, _ := v.chooseSeats(target, slots)
	for _, s := range seats {
		if s.fails(target) && s.Phase != order.Proven {
			return note("the instance on machine %d: %s", s.Machine, s.Failure.Problem), true
		}
	}
	switch {
	case len(seats) == 0:
		return "no machine in reach can run the app", v.absencesCertain()
	case slices.ContainsFunc(seats, func(s *Slot) bool { return !s.proves(target) }):
		return stuck(seats), stuck(seats) != ""
	}
	if machines := v.unrestarted(target, slots); len(machines) > 0 {
		return note("machines %v are out of reach, and may still have an instance that was not restarted", machines), v.awaited(target, slots) == 0
	}
	return "", true
}

// unrestarted lists the machines out of reach that may run an earlier instance. One that
// this leader has never heard counts while a replica is unaccounted for.
func (v *View) unrestarted(target *order.Version, slots []*Slot) (machines []int) {
	behind, short := v.Unreached(), target.Spec.Replicas == spec.All || missingOf(target, slots) > 0
	for machine := range v.Machines {
		if unheard := !v.Machines[machine].Heard && !v.Retired(machine); short && unheard || slices.Contains(behind, machine) {
			machines = append(machines, machine)
		}
	}
	return machines
}
