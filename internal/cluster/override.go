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
	request, forgotten := &c.recovery.epochRequest, len(c.keeper.Site().Rosters) == 0
	switch {
	case c.role == order.Follower || !c.machinesHeard || !c.reachesMachine(): // one that reaches no machine may itself be what is cut off
		done(ErrNotLeader)
	case c.canRecord():
		done(errors.New("enough keepers answer, so there is nothing to override"))
	case forgotten && request.nonce == 0 && c.holdings.own.Recovering: // another has asked the ground
		done(ErrNotLeader)
	case forgotten && request.answer == nil:
		done(errors.New("no node in reach remembers what this cluster has done; start one that does, or try again once the ground has answered"))
	default:
		news := known.Value{Site: &known.Site{}}
		// The ground's floors then stand in. It could not declare by itself, for the keepers that are gone.
		if forgotten {
			news = request.declared()
			news.Site.Rosters = request.groundsRosters()
		}
		news.Site.Override = message.Override{Time: max(c.now(), c.keeper.Site().Override.Time+1), Reason: truncate(reason, longestNote)}
		c.keeper.Declare(keeper.Declaration{Roster: c.membership.inReach(), News: news}, func(made bool) {
			if c.recovery.soon(); !made {
				done(errors.New("too few of the nodes in reach could store the override; free their disks, and try again"))
				return
			}
			done(nil)
		})
	}
}

// reachesMachine counts one that refuses this leader too. An agent that knows a later
// term does so until a new epoch begins, which may itself need a declaration.
func (c *Controller) reachesMachine() bool {
	return slices.ContainsFunc(c.machines, func(m machine) bool { return m.up })
}
