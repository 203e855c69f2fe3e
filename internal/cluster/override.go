package cluster

import (
	"errors"
	"slices"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// Override makes the nodes in reach the keepers, on the crew's word that the
// others are gone. Whatever only those knew is given up.
func (c *Controller) Override(reason string, done func(error)) {
	if err := c.refuseOverride(); err != nil {
		done(err)
		return
	}
	c.keeper.Canvass(func() {
		c.loop.Post(func() {
			if err := c.refuseOverride(); err != nil {
				done(err)
			} else if c.keeper.Outnumbered() { // the others are not gone, and know more
				done(ErrNotLeader)
			} else {
				c.override(reason, done)
			}
		})
	})
}

func (c *Controller) refuseOverride() error {
	request, forgotten := &c.recovery.epochRequest, c.keeper.Forgotten()
	switch {
	case c.role == order.Follower || !c.machinesHeard || !c.reachesMachine(): // one that reaches no machine may itself be what is cut off
		return ErrNotLeader
	case c.canRecord():
		return errors.New("enough keepers answer, so there is nothing to override")
	case forgotten && (request.nonce == 0 && c.holdings.own.Recovering || c.keeper.Outnumbered()): // another has asked the ground, or remembers
		return ErrNotLeader
	case forgotten && request.answer == nil:
		return errors.New("no keeper in reach remembers what this cluster has done; start one that does, or try again once the ground has answered")
	}
	return nil
}

func (c *Controller) override(reason string, done func(error)) {
	news := c.givenUpBounds()
	news.Site.Override = message.Override{Time: max(c.now(), c.keeper.Site().Override.Time+1), Reason: truncate(reason, longestNote)}
	c.keeper.Declare(keeper.Declaration{Roster: c.membership.inReach(), News: news}, func(made bool) {
		if c.recovery.soon(); !made {
			done(errors.New("too few of the nodes in reach could store the override; free their disks, and try again"))
			return
		}
		done(nil)
	})
}

// givenUpBounds is all that can be said of what the missing keepers knew.
func (c *Controller) givenUpBounds() known.Value {
	request := &c.recovery.epochRequest
	// The ground's floors then stand in. It could not declare by itself, for the keepers that are gone.
	if c.keeper.Forgotten() {
		news := request.declared()
		news.Site.Rosters = request.groundsRosters()
		return news
	}
	news := known.Value{Site: &known.Site{}, Apps: map[string]known.App{}}
	for _, name := range c.keeper.Apps() {
		if value := c.keeper.App(name); !value.AtRest() && !value.HookOver() { // they may have let it run
			news.Apps[name] = known.App{Floor: known.Floor{Generation: value.Begun.Generation}}
		}
	}
	if request.answer == nil {
		return news
	}
	for _, floor := range request.answer.Floors {
		if value := c.keeper.App(floor.App); floor.Reported > value.Begun.Generation || floor.Settled > value.Settled.Generation {
			news.Apps[floor.App] = news.Apps[floor.App].Extend(declared(floor)) // the ground has seen more than is remembered here
		}
	}
	return news
}

// reachesMachine counts one that refuses this leader too. An agent that knows a later
// term does so until a new epoch begins, which may itself need a declaration.
func (c *Controller) reachesMachine() bool {
	return slices.ContainsFunc(c.machines, func(m machine) bool { return m.up })
}
