package site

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

// HearOfDuty notes a request to retire or enlist a machine, even while nothing can be recorded.
func (o *Office) HearOfDuty(request message.Request) {
	if (request.Action == message.Retire || request.Action == message.Enlist) && request.ID > o.duties[request.Machine].ID {
		o.duties[request.Machine] = request
		o.Review()
	}
}

// givenUp reports whether a machine is retired, or is to be by a request that is no replay.
func (o *Office) givenUp(machine int) bool {
	request := o.duties[machine]
	if fresh := request.ID > max(o.keeper.Site().Request, o.keeper.Site().Controls.Duties[machine].Request); fresh && !o.config.Desk.Served(request.ID) {
		return request.Action == message.Retire
	}
	return o.census().retired(lan.Machine(machine))
}

// lostKeepers lists the silent keepers that have been given up, if the cluster waits and could
// go on without them. all is true if no other machine among the keepers is silent.
func (o *Office) lostKeepers() (lost []int, all bool) {
	if o.CanRecord() {
		return nil, false
	}
	all = true
	for _, roster := range o.keeper.Site().Merge(known.Site{Rosters: o.epochRequest.groundsRosters()}).Rosters {
		for _, machine := range roster.Machines {
			if answers := o.census().answers(lan.Machine(machine)); !answers && o.givenUp(machine) {
				lost = append(lost, machine)
			} else if !answers {
				all = false
			}
		}
		roster.Machines = slices.DeleteFunc(slices.Clone(roster.Machines), o.givenUp)
		if !o.census().Viable(roster) {
			return nil, false
		}
	}
	slices.Sort(lost)
	return slices.Compact(lost), all
}

// reviewLostKeepers overrides them at once if those in reach hold every record. Otherwise a newer
// generation may be known only to the silent, so all must be retired, and the ground's floors stand in.
func (o *Office) reviewLostKeepers() {
	speaks := func() bool { return (o.Established || o.epochRequest.answer != nil) && o.refuseOverride() == nil }
	if lost, _ := o.lostKeepers(); len(lost) == 0 || o.overriding || !speaks() {
		return
	}
	o.overriding = true
	rest := func(error) {
		o.loop.After(o.wall(place.Hiccup), func() {
			o.overriding = false
			o.Review()
		})
	}
	o.keeper.Canvass(o.controllers(), func(whole bool) {
		o.loop.Post(func() {
			lost, all := o.lostKeepers()
			bounded := whole || all && o.epochRequest.answer != nil
			if len(lost) == 0 || !bounded || !speaks() || o.keeper.Outnumbered() {
				rest(nil)
				return
			}
			news := known.Value{Site: &known.Site{}}
			if !whole {
				news = rebuilt(o.keeper, *o.epochRequest.answer)
				news.Site.Rosters, news.Site.Request = o.epochRequest.groundsRosters(), 0
			}
			o.override(fmt.Sprintf("machines %v were retired while they were silent keepers", lost), news, whole, true, rest)
		})
	})
}
