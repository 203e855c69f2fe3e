package cluster

import (
	"cmp"
	"errors"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
)

// Override makes the nodes in reach the keepers, on the crew's word that the
// others are gone. Whatever only those knew is given up.
func (c *Controller) Override(reason string, done func(error)) {
	if err := c.refuseOverride(); err != nil {
		done(err)
		return
	}
	c.keeper.Canvass(c.config.Member.config.Count, func(whole bool) {
		c.loop.Post(func() {
			if err := c.refuseOverride(); err != nil {
				done(err)
			} else if c.keeper.Outnumbered() { // the others are not gone, and know more
				done(ErrNotLeader)
			} else {
				c.override(reason, c.givenUpBounds(), whole, done)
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

func (c *Controller) override(reason string, news known.Value, whole bool, done func(error)) {
	news.Site.Override = message.Override{Time: max(c.now(), c.keeper.Site().Override.Time+1), Reason: truncate(reason, app.LongestNote)}
	declaration := keeper.Declaration{Roster: c.membership.inReach(), News: news}
	if !whole || c.keeper.Forgotten() {
		news.Site.Doubt = known.Doubt{Time: max(news.Site.Override.Time, c.keeper.Site().Doubt.Time+1), Nonce: c.loop.Rand().Uint64() | 1}
		declaration.Number = max(1, cmp.Or(c.recovery.epochRequest.answer, &message.Epoch{}).Epoch)
	}
	c.keeper.Declare(declaration, func(made bool) {
		if c.recovery.soon(); !made {
			done(errors.New("too few of the nodes in reach could store the override; free their disks, and try again"))
			return
		}
		c.reporter.changed(true)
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
	if request.answer != nil {
		c.addForgotten(news.Apps, request.answer.Floors)
		news.Site.Controls = recalled(*request.answer)
	}
	return news
}

// addForgotten adds the floor of each app of which the ground has seen more than is remembered here.
func (c *Controller) addForgotten(apps map[string]known.App, floors []message.Floor) {
	for _, floor := range floors {
		if value := c.keeper.App(floor.App); floor.Reported > value.Begun.Generation || floor.Settled > value.Settled.Generation {
			apps[floor.App] = apps[floor.App].Extend(app.Declared(floor))
		}
	}
}

// resolveDoubt bars the hooks that the ground's answer to an override covers, and lets later ones run.
func (c *Controller) resolveDoubt(answer message.Epoch, done func()) {
	doubt := c.keeper.Site().Doubt
	if !doubt.Open() || answer.Nonce != doubt.Nonce {
		done()
		return
	}
	apps := map[string]known.App{}
	for _, floor := range answer.Floors {
		apps[floor.App] = known.App{Floor: known.Floor{Hooks: floor.Generation}}
	}
	c.addForgotten(apps, answer.Floors)
	c.endDoubt(doubt, known.Value{Site: &known.Site{Controls: recalled(answer)}, Apps: apps}, done)
}

// reviewDoubt ends a doubt without the ground, once the keepers that were given up have returned.
func (r *recovery) reviewDoubt() {
	c := r.c
	if r.gathering || !c.established || !c.canRecord() || !c.keeper.Returned() {
		return
	}
	r.gathering = true
	c.keeper.Gather(func(whole bool) {
		if whole {
			c.endDoubt(c.keeper.Site().Doubt, known.Value{}, func() { c.reporter.changed(true) })
		}
		c.loop.After(c.wall(place.Hiccup), func() {
			r.gathering = false
			r.soon()
		})
	})
}

func (c *Controller) endDoubt(doubt known.Doubt, news known.Value, done func()) {
	reign := c.reign
	// Values travel in several messages, so one record could leave a keeper with the answer and without its floors.
	c.keeper.Record(news, func() {
		doubt.Answered = true
		c.keeper.Record(known.Value{Site: &known.Site{Doubt: doubt}}, func() {
			c.wake.Within(0)
			if reign == c.reign {
				c.node.Withdraw(message.KindEpochRequest, c.config.Ground, keyOf(doubt.Nonce))
				done()
			}
		})
	})
}

// reachesMachine counts one that refuses this leader too. An agent that knows a later
// term does so until a new epoch begins, which may itself need a declaration.
func (c *Controller) reachesMachine() bool {
	return slices.ContainsFunc(c.machines, func(m place.Machine) bool { return m.Up })
}
