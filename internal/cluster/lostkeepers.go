package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// A retirement is recorded by the keepers, so by itself it cannot help once too many of them are
// silent. But it is a person's word that a machine is gone, as the crew's override is. So when
// the keepers that are not retired would be enough, the controller overrides the rest.

// hearOfDuty notes a request to retire or enlist a machine, even while nothing can be recorded.
func (r *recovery) hearOfDuty(request message.Request) {
	if (request.Action == message.Retire || request.Action == message.Enlist) && request.ID > r.duties[request.Machine].ID {
		r.duties[request.Machine] = request
		r.soon()
	}
}

// givenUp reports whether a machine is retired, or is to be by a request that is no replay.
func (r *recovery) givenUp(machine int) bool {
	c, request := r.c, r.duties[machine]
	if fresh := request.ID > max(c.keeper.Site().Request, c.controls.current().Duties[machine].Request); fresh && !c.controls.served(request.ID) {
		return request.Action == message.Retire
	}
	return c.controls.retired(machine)
}

// lostKeepers lists the silent keepers that have been given up, if the cluster waits and could
// go on without them. all is true if no other machine among the keepers is silent.
func (r *recovery) lostKeepers() (lost []int, all bool) {
	c := r.c
	if c.canRecord() {
		return nil, false
	}
	all = true
	for _, roster := range c.keeper.Site().Merge(known.Site{Rosters: r.epochRequest.groundsRosters()}).Rosters {
		for _, machine := range roster.Machines {
			if _, answers := c.keeper.Node(lan.Machine(machine)); !answers && r.givenUp(machine) {
				lost = append(lost, machine)
			} else if !answers {
				all = false
			}
		}
		if roster.Machines = slices.DeleteFunc(slices.Clone(roster.Machines), r.givenUp); !c.membership.viable(roster) {
			return nil, false
		}
	}
	slices.Sort(lost)
	return slices.Compact(lost), all
}

// reviewLostKeepers overrides them at once if those in reach hold every record. Otherwise a newer
// generation may be known only to the silent, so all must be retired, and the ground's floors stand in.
func (r *recovery) reviewLostKeepers() {
	c := r.c
	speaks := func() bool { return (c.established || r.epochRequest.answer != nil) && c.refuseOverride() == nil }
	if lost, _ := r.lostKeepers(); len(lost) == 0 || r.overriding || !speaks() {
		return
	}
	r.overriding = true
	rest := func(error) {
		c.loop.After(c.wall(place.Hiccup), func() {
			r.overriding = false
			r.soon()
		})
	}
	c.keeper.Canvass(c.config.Member.config.Count, func(whole bool) {
		c.loop.Post(func() {
			lost, all := r.lostKeepers()
			bounded := whole || all && r.epochRequest.answer != nil
			if len(lost) == 0 || !bounded || !speaks() || c.keeper.Outnumbered() {
				rest(nil)
				return
			}
			news := known.Value{Site: &known.Site{}}
			if !whole {
				news = r.epochRequest.declared()
				news.Site.Rosters, news.Site.Request = r.epochRequest.groundsRosters(), 0
			}
			c.override(fmt.Sprintf("machines %v were retired while they were silent keepers", lost), news, whole, rest)
		})
	})
}
