package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// answerDrains ends each request to drain or retire a machine once its instances have left and its
// hooks have ended, or names those that have not. Whoever waits for the answer will then switch it off.
func (d *controls) answerDrains() {
	d.noteStopped()
	for _, e := range slices.Clone(d.oneOffs) {
		if !e.draining {
			continue
		}
		leaving, kept := d.c.leftOn(e.Machine)
		duty := "drained"
		if d.retired(e.Machine) {
			duty = "retired"
			if d.c.atHand(e.Machine) && d.c.keeper.Site().Keeps(lan.Machine(e.Machine)) {
				leaving = append(leaving, "a keeper")
			}
		}
		e.answer.Note = d.c.stayingOn(e.Machine)
		switch {
		case !d.excused(e.Machine):
			d.finish(e, "the machine has been enlisted since, and is in service")
		case len(leaving)+len(kept) == 0:
			d.finish(e, "")
		case !d.c.atHand(e.Machine):
			d.answerForSilent(e, append(leaving, kept...))
		case len(leaving) == 0:
			d.finish(e, truncate(fmt.Sprintf("the machine is %s, but onFailure: hold keeps %s on it until the next generation", duty, strings.Join(kept, ", ")), app.LongestNote))
		case d.c.passed(e.drained, turn.StallAfter):
			d.finish(e, truncate(fmt.Sprintf("the machine is %s, but still runs %s; see their status", duty, strings.Join(append(leaving, kept...), ", ")), app.LongestNote))
		}
	}
}

// answerForSilent waits out an agent's restart, through which its instances run on. Only a retirement gives them up.
func (d *controls) answerForSilent(e *oneOff, apps []string) {
	switch {
	case !d.c.passed(d.c.machines[e.Machine].Since, d.c.grace()):
	case slices.ContainsFunc(d.c.sorted, func(a *tracked) bool {
		return slices.Contains(a.Known.Homes.Machines, e.Machine) && d.c.view(a).MayRunOn(e.Machine)
	}):
		e.givenUp = ""
		d.finish(e, "the machine is retired, but it is out of reach, and its stateful replicas may still be running; "+place.MayStillRun)
	case d.retired(e.Machine):
		d.finish(e, "")
	default:
		d.finish(e, truncate("the machine is drained, but it is out of reach, and may still run "+strings.Join(apps, ", "), app.LongestNote))
	}
}

// leftOn lists the apps that a drain or a retirement has yet to move from a machine, as it was
// last heard, and those that it will not, because their failure is held.
func (c *Controller) leftOn(index int) (leaving, kept []string) {
	if !c.machines[index].Heard {
		return []string{"any app"}, nil
	}
	for _, s := range c.machines[index].Slots {
		switch {
		case s.Hook.State.Open() || c.apps[s.App].hasClaimOn(index):
			leaving = append(leaving, s.App)
		case s.App == spec.SelfApp:
		case app.IsStateful(s.Detail):
			if c.controls.retired(index) {
				leaving = append(leaving, s.App)
			}
		case s.Version != 0 && c.apps[s.App].Record.Phase == app.Held:
			kept = append(kept, s.App)
		case s.Version != 0 || s.Busy:
			leaving = append(leaving, s.App)
		}
	}
	return leaving, kept
}

// stayingOn names the stateful replicas on a machine, which a drain is not meant to move.
func (c *Controller) stayingOn(index int) string {
	var apps []string
	for _, a := range c.sorted {
		s, target := a.Slots[index], a.Record.Target()
		// A scheduled job has a home, and no instance.
		if s != nil && s.Version != 0 && app.IsStateful(s.Detail) || app.Scheduled(target) && app.IsStateful(target) && slices.Contains(a.HomesOf(target), index) {
			apps = append(apps, a.Name)
		}
	}
	if len(apps) == 0 || c.controls.retired(index) {
		return ""
	}
	return truncate("stateful replicas stay on the machine: "+strings.Join(apps, ", "), app.LongestNote)
}

// hasClaimOn reports whether a machine has been given a hook or a run, which it may not have heard of yet.
func (a *tracked) hasClaimOn(machine int) bool {
	hook, run := a.Record.Hook, a.Known.Run
	return hook != nil && hook.Machine == machine || run.Runs.State == message.RunOpen && run.Claim.ID != 0 && run.Claim.Machine == machine
}

// endRetiredHooks stops the hooks and runs on retired machines.
func (c *Controller) endRetiredHooks(a *tracked, slots []*place.Slot) {
	for _, s := range slots {
		if s.Hook.State.Open() && c.controls.retired(s.Machine) && s.EndedHook != s.Hook.ID+1 {
			s.EndedHook, s.EndedHookAt = s.Hook.ID+1, c.loop.Elapsed()
			c.order(a, s, order.Order{CancelHook: true, StopHook: true})
		}
	}
}

// givenUp reports whether a retired machine's hook no longer counts: the machine is
// silent, or has not stopped it when told to.
func (c *Controller) givenUp(a *tracked, machine int, incarnation uint64) bool {
	s := a.Slots[machine]
	return machine >= len(c.machines) || c.controls.retired(machine) && (!c.canAnswerFor(machine, incarnation) || s != nil && c.unstoppable(s))
}

func (c *Controller) unstoppable(s *place.Slot) bool {
	return s.Hook.State.Open() && s.EndedHook == s.Hook.ID+1 && c.controls.retired(s.Machine) && c.passed(s.EndedHookAt, c.clock.StopWithin(s))
}

// noteStopped records which retired machines have stopped their replicas, so that no later leader waits for them.
func (d *controls) noteStopped() {
	c, last := d.c, d.current()
	if d.notingStopped || !c.office.Established {
		return
	}
	duties := maps.Clone(last.Duties)
	for machine, duty := range maps.All(last.Duties) {
		if !duty.MayRun || machine >= c.size || !c.machines[machine].Present {
			continue
		}
		if leaving, kept := c.leftOn(machine); len(leaving)+len(kept) == 0 {
			duty.MayRun = false
			duties[machine], d.notingStopped = duty, true
		}
	}
	if d.notingStopped {
		next := last.Revise(c.office.Position().Epoch, c.office.Fence.Term, maps.Clone(last.Holds), duties)
		c.keeper.Record(known.Value{Site: &known.Site{Controls: next}}, func() { d.notingStopped = false })
	}
}
