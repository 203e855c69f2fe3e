package cluster

import (
	"slices"
	"strconv"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/spec"
)

// An agent asks before each start. It has no session with other machines, so a
// controller asks the keepers for it, and answers with what their value allows.
// The log has no say in that, and so no leader is needed.

// permitRestarts answers every machine that asks. It serves whenever the app
// cannot be rolled: without a leader, before the hook is over, and on hold.
func (c *Controller) permitRestarts(a *tracked, slots []*place.Slot) {
	for _, s := range slots {
		c.permitStart(a, s)
	}
}

func (c *Controller) permitStart(a *tracked, s *place.Slot) {
	asked, detail := s.Version, s.Detail
	c.permit(a, s, s.Ask, &s.Permitted, func(may known.Starts) (version *order.Version, instead bool) {
		for _, version := range []**order.Version{&may.Own, &may.Good} {
			if *version != nil && !(*version).Spec.IsService() { // it has no instances
				*version = nil
			}
		}
		value := c.keeper.App(a.Name)
		offer := func(version *order.Version) (*order.Version, bool) {
			if version != nil && (!c.view(a).MayOffer(version, s.Machine) || s.LosesStandIn(version)) {
				return nil, false
			}
			return version, true
		}
		// A restore may have taken hours since the order, and no instance was stopped for it.
		heldSinceOrder := s.Restored && c.view(a).OnHold() && !value.AtRest() && asked != app.IDOf(may.Good)
		switch {
		case asked == app.IDOf(may.Own) && heldSinceOrder:
			s.Refused = true
			return nil, false
		case asked == app.IDOf(may.Own):
			return may.Own, false
		case app.UndoesInKubernetes(may.Good, may.Own):
			return nil, false
		case asked == app.IDOf(may.Good):
			return may.Good, false
		case may.Good == nil && a.Name == spec.SelfApp: // its agent runs anyway, and waits for its turn
			return nil, false
		case may.Leaves(detail) && !app.UndoesInKubernetes(detail, may.Own):
			return detail, false
		case may.Good == nil && !value.Held() && !c.view(a).OnHold(): // a held failure may be its hook's
			return offer(may.Own)
		case value.Holds(): // no old code is to start anew
			// One that a restart has yet to reach is nothing new, and a held failure would leave it down.
			if restarted := value.Restarted(detail); restarted != nil && may.Allows(restarted.ID) {
				return restarted, true
			}
			return nil, false
		}
		return offer(may.Good)
	})
}

func (c *Controller) permitHook(a *tracked, s *place.Slot, version *order.Version) {
	claim := s.Hook.ID
	c.permit(a, s, s.Hook.Ask, &s.HookPermitted, func(may known.Starts) (*order.Version, bool) {
		if may.Hook != claim {
			return nil, false
		}
		return version, false
	})
}

// permit answers an ask with the version that choose picks, if any. The keepers are
// asked after the agent has asked, so the answer is newer than anything that had
// begun by then: no generation starts after a later one has.
func (c *Controller) permit(a *tracked, s *place.Slot, ask uint64, answered *uint64, choose func(known.Starts) (version *order.Version, instead bool)) {
	if ask == 0 || ask == *answered && !s.Refused {
		return
	}
	*answered, s.Refused = ask, false
	c.consult(a, func(value known.App, err error) {
		may := value.May()
		switch version, instead := choose(may); {
		case err != nil:
			*answered = 0
			c.wake.Within(c.wall(commitRetry))
		case c.office.Bars(a.Name):
			*answered = 0
		case version == nil, ask != s.Ask && ask != s.Hook.Ask:
		case instead:
			c.send(s.Machine, order.ToAgent{Permit: &order.Permit{App: a.Name, Ask: ask, Generation: may.Generation, Instead: version, Kept: true}})
		case wouldOvertake(c, a, ask, may.Generation):
			*answered = 0
		default:
			permit := order.Permit{App: a.Name, Ask: ask, Generation: may.Generation, Purge: may.Purge, Kept: true, Rollback: value.Begun.Rollback}
			permit.Reverts = value.Failed() && version.ID == app.IDOf(may.Good)
			permit.UndoesSince = undoesSince(value, version)
			permit.Patient = (permit.Rollback || permit.Reverts) && version.Spec.Rollout.MaxSurge != 0 && !a.GoesBack(c.present(a))
			c.grant(a, s, permit, version, value)
		}
	})
}

// undoesSince is order.Permit.UndoesSince, for a machine that was away throughout a rollback.
func undoesSince(value known.App, version *order.Version) uint64 {
	verdict := value.LastVerdict()
	if value.Begun.Rollback && verdict.Proven == value.Begun.Generation && verdict.Prior != nil && verdict.Prior.Release == version.Release {
		return verdict.PriorProven
	}
	return 0
}

// wouldOvertake reports whether a machine, in reach or not, may have yet to make a start of an older generation. A fork takes a second
// on an overloaded machine, and a container longer, so permits that are in order can otherwise be used out of order.
func wouldOvertake(c *Controller, a *tracked, ask, generation uint64) bool {
	return slices.ContainsFunc(sorted.Values(a.Slots), func(other *place.Slot) bool {
		start := other.Unbegun
		isOlder := start.Generation != 0 && start.Generation < generation
		return isOlder && start.Ask != ask && !c.passed(start.Since, c.wall(order.StartWithin))
	})
}

// consult gives a value that is fit for May, unless this controller's role changes first.
func (c *Controller) consult(a *tracked, done func(known.App, error)) {
	tenure := c.office.Number
	answer := func() {
		value := c.keeper.App(a.Name)
		switch {
		case tenure != c.office.Number:
		case !c.office.TrustsLog():
			done(value, nil)
		case c.office.Established && a.agreed != nil:
			c.group.Barrier(func(err error) {
				if tenure == c.office.Number && value.Equal(c.keeper.App(a.Name)) {
					done(value, err)
				} else if tenure == c.office.Number {
					done(value, ErrNotLeader)
				}
			})
		default:
			done(value, ErrNotLeader)
		}
	}
	record := func() { c.keeper.Record(known.Value{Apps: map[string]known.App{a.Name: {}}}, answer) }
	// A look may find a generation that only one keeper has stored. It must be
	// recorded before it acts, or a later look could miss it and go back.
	if !c.keeper.App(a.Name).AtRest() {
		record()
		return
	}
	c.keeper.Look(func() {
		if c.keeper.App(a.Name).AtRest() {
			answer()
		} else {
			record()
		}
	}, a.Name)
}

func (c *Controller) grant(a *tracked, s *place.Slot, permit order.Permit, version *order.Version, value known.App) {
	if c.awaitsServices(a, version) {
		s.Refused = true
		return
	}
	err := c.checkSigned(a.Name, version, value.May().Good)
	if err == nil {
		permit.Env, err = version.Spec.Unseal(a.Name, c.config.Unseal)
	}
	if err != nil {
		c.loop.Log().Error("cannot permit a start", "app", a.Name, "error", err)
		return
	}
	permit.Earlier = a.Record.EarlierSecrets(permit.Env, c.config.Unseal)
	if version.Spec.Stateful {
		replica, may := c.mayStartReplica(a, s, permit.Ask, value)
		if !may || c.view(a).Misfit(version, s.Machine) != "" {
			s.Refused = true
			return
		}
		permit.Env[order.ReplicaVariable], permit.Copy = strconv.Itoa(replica), c.copyFor(a, version.Spec.Restore, s.Machine)
	}
	if permit.Ask == s.Ask {
		s.Unbegun = place.Unbegun{Generation: permit.Generation, Ask: permit.Ask, Since: c.loop.Elapsed()}
	}
	c.publish(a, s, version, addressLists{})
	addServices(c.view(a), permit.Env, version.Spec)
	c.send(s.Machine, order.ToAgent{Permit: &permit})
}
