package site

import (
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// membership keeps the roster made of nodes that work.
type membership struct {
	rosterAlarm *loop.Alarm
	failing     Failing
	changing    bool
	// silent holds since when each voter has been out of reach.
	silent    map[int]time.Duration
	promoting bool
	// left holds when each controller that has been heard went out of reach, or else inReach.
	left map[int]time.Duration
}

const inReach time.Duration = -1

// ReviewMembers follows any change in which nodes work.
func (o *Office) ReviewMembers() { o.rosterAlarm.Within(0) }

func (o *Office) reviewMembers() {
	o.noteAbsences()
	census, site := o.census(), o.keeper.Site()
	current := site.Newest()
	members, failing, left := census.Lasting(o.failing, o.loop.Elapsed())
	o.failing = failing
	if left > 0 {
		o.rosterAlarm.Within(left)
	}
	o.promote()
	if !o.Established {
		o.keeper.Invite(nil)
		return
	}
	if !o.config.Facts().Heard || o.changing {
		return
	}
	next := census.Next(members)
	// Three alone could not go on after one had died.
	if len(site.Rosters) == 0 && len(next.Members()) <= fewestKeepers && !o.alone() {
		o.keeper.Invite(nil)
		return
	}
	guests := slices.DeleteFunc(next.Members(), site.Keeps)
	o.keeper.Invite(guests)
	unsure := slices.ContainsFunc(guests, func(peer lan.Peer) bool { node, _ := o.keeper.Node(peer); return node.Trust != known.Sure })
	// The log may not stand in here: keepers that never heard of the change could return as a quorum.
	_, write := o.keeper.Quorums()
	possible := (write || len(site.Rosters) == 0) && !unsure && census.Viable(next)
	needed := !current.Done || !slices.Equal(next.Members(), current.Members())
	o.changing = possible && needed
	if o.changing {
		if slices.ContainsFunc(current.Members(), census.retired) {
			o.changeIfAnswered(current, next)
		} else {
			o.change(next)
		}
	}
}

// changeIfAnswered is for a change that gives up a keeper which may still work, while
// others may have died unnoticed.
func (o *Office) changeIfAnswered(current, next known.Roster) {
	o.keeper.Probe(next, func(answers bool) {
		if answers && o.Established && o.keeper.Site().Newest().Compare(current) == 0 {
			o.change(next)
			return
		}
		o.loop.After(o.wall(place.Hiccup), func() {
			o.changing = false
			o.ReviewMembers()
		})
	})
}

func (o *Office) change(next known.Roster) {
	o.loop.Log().Info("changing the keepers", "controllers", next.Controllers, "machines", next.Machines)
	o.keeper.Change(next, func() {
		o.changing = false
		o.ReviewMembers()
		o.config.OnUnblocked()
	})
}
