package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/spec"
)

// answerRestarts ends the requests to restart an app once it is known what came
// of them. Answering when one is recorded would call a restart done that has
// taken the app down. A rollout meanwhile replaces the instances too, and is waited for.
func (c *Controller) answerRestarts(a *tracked, slots []*place.Slot) {
	waits := func(e *oneOff) bool { return e.restarting && e.App == a.Name }
	if a.Record.Phase.InProgress() || !slices.ContainsFunc(c.controls.oneOffs, waits) {
		return
	}
	problem, known := c.restartOutcome(a, slots)
	for _, e := range slices.Clone(c.controls.oneOffs) {
		if known && waits(e) {
			c.controls.finish(e, problem)
		}
	}
}

func (c *Controller) restartOutcome(a *tracked, slots []*place.Slot) (problem string, known bool) {
	target := a.Record.Target()
	if target == nil || a.Record.Phase == app.Held {
		return "the app stopped running a good release meanwhile", true
	}
	chosen := c.choose(a, target, slots).chosen
	for _, s := range chosen {
		if s.Version == target.ID && s.Failure != nil && s.Phase != order.Proven {
			return truncate(fmt.Sprintf("the instance on machine %d: %s", s.Machine, s.Failure.Problem), app.LongestNote), true
		}
	}
	switch {
	case len(chosen) == 0:
		return "no machine in reach can run the app", c.absencesCertain()
	case !slices.ContainsFunc(chosen, func(s *place.Slot) bool { return s.Version != target.ID || s.Phase != order.Proven }):
		if machines := c.unrestarted(a, target, slots); len(machines) > 0 {
			return truncate(fmt.Sprintf("machines %v are out of reach, and may still have an instance that was not restarted", machines), app.LongestNote), c.awaited(a, target, slots) == 0
		}
		return "", true
	}
	return stuck(chosen), stuck(chosen) != ""
}

// unrestarted lists the machines out of reach that may run an earlier instance. One that
// this leader has never heard counts while a replica is unaccounted for.
func (c *Controller) unrestarted(a *tracked, target *order.Version, slots []*place.Slot) (machines []int) {
	behind, short := c.unreached(a), target.Spec.Replicas == spec.All || missingOf(target, slots) > 0
	for index, m := range c.machines {
		if slices.Contains(behind, index) || short && !m.Heard && !m.Present && !c.controls.retired(index) {
			machines = append(machines, index)
		}
	}
	return machines
}
