package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/site"
	"lodestar/internal/protocol/message"
)

// ErrNotLeader means that another controller must be asked.
var ErrNotLeader = site.ErrNotLeader

// Instance is one app on one machine, as the crew sees it.
type Instance struct {
	App     string `json:"app"`
	Machine int    `json:"machine"`
	// State is waiting, unhealthy or healthy.
	State   string `json:"state"`
	Port    int    `json:"port,omitempty"`
	Problem string `json:"problem,omitempty"`
}

// Status is the cluster as it is now. Without a leader, any controller that
// has waited long enough for one answers, and leading is false.
func (c *Controller) Status() (report message.Report, instances []Instance, leading bool, err error) {
	if c.office.Role == order.Follower || !c.machinesHeard {
		return report, nil, false, ErrNotLeader
	}
	report = c.report()
	for i, status := range report.Apps {
		a := c.apps[status.App]
		report.Apps[i].Note = cmp.Or(status.Note, a.Record.Note)
	}
	for _, a := range c.sorted {
		for _, s := range c.present(a) {
			if s.Version == 0 {
				continue
			}
			state := map[order.Phase]string{order.Idle: "waiting", order.Unhealthy: "unhealthy"}[s.Phase]
			instance := Instance{App: a.Name, Machine: s.Machine, State: cmp.Or(state, "healthy"), Port: s.Port, Problem: s.Stuck}
			if s.Failure != nil {
				instance.Problem = s.Failure.Problem
			}
			instances = append(instances, instance)
		}
	}
	return report, instances, c.office.Established, nil
}

// Crew carries out one command of the crew's.
type Crew struct {
	*Controller
	id uint64
}

// CrewOf is for the command with an id, which the crew keeps when it repeats that for want of an answer. 0 is a new command.
func CrewOf(c *Controller, id uint64) Crew { return Crew{c, id} }

// answers reports whether the command needs no more than an answer, which it gives: a refusal, or the success of an earlier attempt.
func (c Crew) answers(done func(error)) bool {
	isThis := func(deed known.Deed) bool { return deed.Action.ID == c.id }
	switch {
	case !c.office.Established:
		done(c.office.Refusal())
	case c.id != 0 && (c.controls.Awaits(nil, c.id) || slices.ContainsFunc(c.keeper.Site().Deeds, isThis)):
		c.controls.keepDeeds(done)
	default:
		return false
	}
	return true
}

// Hold stops an app's rollouts, or every app's if app is empty, until it is
// called with no reason. Instances are still healed.
func (c Crew) Hold(name, reason string, done func(error)) {
	switch {
	case c.answers(done):
	case name != "" && c.apps[name] == nil:
		done(fmt.Errorf("this cluster has no app %q", name))
	default:
		action := c.action("hold", name, reason)
		if reason == "" {
			action.Action = "release"
		}
		c.command(site.Command{Hold: &site.Hold{App: name, Reason: action.Detail}, Crew: action}, done)
	}
}

// Assign drains or enlists a machine, or retires one that is switched off.
func (c Crew) Assign(machine int, action message.Action, done func(error)) {
	c.assign(known.Duty{Machine: machine, Action: action}, done)
}

// Retire is for a machine that may still be running, unless the crew has just taken over from its computer.
func (c Crew) Retire(machine int, done func(error)) {
	c.assign(known.Duty{Machine: machine, Action: message.Retire, MayRun: !c.office.HasJustReplaced(machine) && c.office.Established && machine >= 0 && c.mayHaveReplica(machine)}, done)
}

// mayHaveReplica is true of any machine that is retired already, since reports leave its data out, and of all while homes are forgotten.
func (c *Controller) mayHaveReplica(machine int) bool {
	seeksHomes := func(name string) bool {
		value := c.keeper.App(name)
		hadHomes := value.Homes.Sought+value.Floor.Vacated.Homes > 0 || app.IsStateful(value.Begun.Version) || app.IsStateful(value.LastVerdict().Good)
		return value.HomesForgotten() && hadHomes
	}
	return c.controls.retired(machine) || slices.ContainsFunc(c.keeper.Apps(), seeksHomes) || len(c.report().DataOn(machine)) > 0
}

func (c Crew) assign(duty known.Duty, done func(error)) {
	machine, action := duty.Machine, duty.Action
	switch {
	case c.answers(done):
	case machine < 0 || machine >= c.size:
		done(fmt.Errorf("this cluster's machines are 0 to %d", c.size-1))
	default:
		c.command(site.Command{Duty: &duty, Crew: c.action(action.String(), "", fmt.Sprint("machine ", machine))}, done)
	}
}

func (c *Controller) command(command site.Command, done func(error)) {
	if !c.office.CanRecord() {
		done(c.office.Refusal())
		return
	}
	command.Recorded = true
	c.controls.record(command, func(err error) {
		if err != nil {
			done(err)
			return
		}
		c.group.Propose(controlsTag, order.Encode(command), func(_ any, err error) {
			if err != nil { // it is no refusal, and the next leader may take it
				done(errors.Join(ErrNotLeader, err))
				return
			}
			c.controls.keepDeeds(done)
		})
	})
}

// Override makes the nodes in reach the keepers, on the crew's word that the others are gone.
func (c *Controller) Override(reason string, done func(error)) { c.office.Override(reason, done) }

// StartAnyway is Override, where that is needed, with the crew's word that apps shall start though the site may be behind.
func (c *Controller) StartAnyway(reason string, done func(error)) { c.office.StartAnyway(reason, done) }

// Revert fails an app's current generation, and returns to the last release
// that was good before it. No hook runs. generation, unless 0, must still be
// the current one. done is not called if this controller stops leading first.
func (c Crew) Revert(name string, generation uint64, reason string, done func(error)) {
	a := c.apps[name]
	if c.answers(done) {
		return
	} else if a == nil {
		done(fmt.Errorf("this cluster has no app %q", name))
		return
	}
	var refusal error
	var detail string
	c.request(a, func(r *app.Record) bool {
		good := r.Good
		if r.Phase == app.Running {
			good = r.Prior
		}
		// Each generation's revert has an entry of its own in the crew's log, whatever the reason.
		switch refusal, detail = nil, fmt.Sprintf("generation %d: %s", r.Generation, reason); {
		case generation != 0 && generation != r.Generation:
			refusal = fmt.Errorf("%s has gone on from generation %d to %d; see its status before you revert again", name, generation, r.Generation)
		case r.Phase == app.Reverting || r.Phase == app.Failed:
			return false
		case good == nil:
			refusal = fmt.Errorf("no earlier release of %s has been good here", name)
		case !c.config.Depot.Has(good.Release):
			refusal = fmt.Errorf("the earlier release of %s is no longer kept here", name)
		case c.cannotReturn(a, good) != "":
			refusal = fmt.Errorf("the earlier release of %s could not start: %s", name, c.cannotReturn(a, good))
		default:
			note := message.ByTheCrew + reason
			if r.Phase == app.Running {
				r.Good, r.Prior, r.Proven = good, nil, r.PriorProven
			}
			if r.Phase == app.Held {
				note = r.WithCause(note)
			}
			r.Phase, r.Cause, r.Note = app.Reverting, message.ByCrew, truncate(note, app.LongestNote)
		}
		return refusal == nil
	}, func() { c.audited("revert", name, strings.TrimSuffix(detail, ": "), done)(refusal) })
}

// Decide adopts or discards what a machine has of an app's data. done is not called if
// this controller stops leading first.
func (c Crew) Decide(request message.Request, done func(error)) {
	if !c.answers(done) {
		c.decideData(request, c.audited(request.Action.String(), request.App, fmt.Sprint("machine ", request.Machine), done))
	}
}

func (c Crew) action(action, name, detail string) *message.CrewAction {
	return &message.CrewAction{ID: cmp.Or(c.id, c.loop.Rand().Uint64()|1), Time: c.now(), Action: action, App: name, Detail: truncate(detail, app.LongestNote)}
}

// audited returns a done that first adds an action to the crew's log, if that succeeded.
func (c Crew) audited(action, name, detail string, done func(error)) func(error) {
	return func(err error) {
		if err != nil {
			done(err)
			return
		}
		c.controls.propose(site.Command{Crew: c.action(action, name, detail)}, func() { c.controls.keepDeeds(done) })
	}
}

// cannotReturn says why a revert to a version would start nothing. It may wait for a machine
// that is away or drained only if the app does not work meanwhile anyway.
func (c *Controller) cannotReturn(a *tracked, good *order.Version) string {
	if app.IsFiles(good) {
		return ""
	}
	if why := c.view(a).MisfitEverywhere(good); why != "" {
		return why
	}
	target, once := a.Record.Target(), good.Spec.Job && !app.Scheduled(good)
	works := app.Scheduled(target) && c.view(a).Placeable(target) ||
		slices.ContainsFunc(c.present(a), func(s *place.Slot) bool { return s.Up() })
	if works && !once && !c.view(a).Placeable(good) {
		return "no machine fits it that is in reach and not drained, and what works now would stop; bring its machine back, or enlist it"
	}
	return ""
}
