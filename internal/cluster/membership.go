package cluster

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// mostMachineKeepers bounds the syncs that a record costs.
	mostMachineKeepers = 6
	// fewestKeepers is the smallest roster that outlasts the loss of two disks.
	fewestKeepers = 3
	// replaceAfter is how long a keeper may be of no use before it is replaced.
	replaceAfter = 5 * time.Minute
)

// membership keeps the roster made of nodes that work.
type membership struct {
	c     *Controller
	alarm *loop.Alarm
	// failing holds since when each keeper has been silent, or unable to write.
	failing  map[lan.Peer]time.Duration
	changing bool
	// silent holds since when each voter has been out of reach.
	silent    map[int]time.Duration
	promoting bool
}

func newMembership(c *Controller) *membership {
	m := &membership{c: c, failing: map[lan.Peer]time.Duration{}, silent: map[int]time.Duration{}}
	m.alarm = loop.NewAlarm(c.loop, m.review)
	return m
}

func (m *membership) soon() { m.alarm.Within(0) }

func (m *membership) works(peer lan.Peer) bool {
	node, ok := m.c.keeper.Node(peer)
	return ok && !node.Stalled && !m.retired(peer)
}

func (m *membership) retired(peer lan.Peer) bool {
	return peer.Machine && m.c.controls.retired(peer.Index)
}

// lasting lists the keepers that work, or have not been failing for long. A retired one
// goes at once, since it is about to be switched off.
func (m *membership) lasting(roster known.Roster) (members []lan.Peer) {
	now, failing := m.c.loop.Elapsed(), map[lan.Peer]time.Duration{}
	for _, peer := range roster.Members() {
		since, before := m.failing[peer]
		if !before || m.works(peer) {
			since = now
		}
		if left := since + replaceAfter - now; left > 0 && !m.retired(peer) {
			members = append(members, peer)
			if !m.works(peer) {
				m.alarm.Within(left)
			}
		}
		if !m.works(peer) {
			failing[peer] = since
		}
	}
	m.failing = failing
	return members
}

func (m *membership) review() {
	c, site := m.c, m.c.keeper.Site()
	current := site.Newest()
	members := m.lasting(current)
	m.promote()
	if !c.established {
		c.keeper.Invite(nil)
		return
	}
	if !c.machinesHeard || m.changing {
		return
	}
	next := m.fill(members)
	for _, peer := range current.Members() {
		if len(next.Members()) < fewestKeepers && !next.Has(peer) {
			next = rosterOf(append(next.Members(), peer))
		}
	}
	// Three alone could not go on after one had died.
	if len(site.Rosters) == 0 && len(next.Members()) <= fewestKeepers {
		c.keeper.Invite(nil)
		return
	}
	guests := slices.DeleteFunc(next.Members(), site.Keeps)
	c.keeper.Invite(guests)
	unsure := slices.ContainsFunc(guests, func(peer lan.Peer) bool { node, _ := c.keeper.Node(peer); return node.Trust != known.Sure })
	// The log may not stand in here: keepers that never heard of the change could return as a quorum.
	_, write := c.keeper.Quorums()
	if m.changing = (write || len(site.Rosters) == 0) && !unsure && m.viable(next) && (!current.Done || !slices.Equal(next.Members(), current.Members())); m.changing {
		if slices.ContainsFunc(current.Members(), m.retired) {
			m.changeIfAnswered(current, next)
		} else {
			m.change(next)
		}
	}
}

// changeIfAnswered is for a change that gives up a keeper which may still work, while
// others may have died unnoticed.
func (m *membership) changeIfAnswered(current, next known.Roster) {
	c := m.c
	c.keeper.Probe(next, func(answers bool) {
		if answers && c.established && c.keeper.Site().Newest().Compare(current) == 0 {
			m.change(next)
			return
		}
		c.loop.After(c.wall(place.Hiccup), func() {
			m.changing = false
			m.soon()
		})
	})
}

func (m *membership) change(next known.Roster) {
	c := m.c
	c.loop.Log().Info("changing the keepers", "controllers", next.Controllers, "machines", next.Machines)
	c.keeper.Change(next, func() {
		m.changing = false
		m.soon()
		c.wake.Within(0)
	})
}

// viable reports whether a roster could record now. One that could not would stop the
// cluster as soon as it was proposed, so it waits until its silent members are dropped too.
func (m *membership) viable(roster known.Roster) bool {
	tally := roster.Count(func(peer lan.Peer) (known.Answer, bool) {
		node, ok := m.c.keeper.Node(peer)
		return known.Answer{Trust: node.Trust, Stored: !node.Stalled}, ok
	})
	return tally.Stored()
}

// inReach is a roster of nodes that work now, with those that are keepers already first.
func (m *membership) inReach() known.Roster {
	return m.fill(slices.DeleteFunc(m.c.keeper.Site().Newest().Members(), func(peer lan.Peer) bool { return !m.works(peer) }))
}

// fill adds every controller that works, and machines up to the limit.
func (m *membership) fill(members []lan.Peer) known.Roster {
	var spare []int
	for _, peer := range m.c.keeper.InReach() {
		switch {
		case !m.works(peer) || slices.Contains(members, peer):
		case !peer.Machine:
			members = append(members, peer)
		case peer.Index < len(m.c.machines):
			spare = append(spare, peer.Index)
		}
	}
	roster := rosterOf(members)
	for len(roster.Machines) < mostMachineKeepers && len(spare) > 0 {
		best := slices.MinFunc(spare, func(x, y int) int { return m.likeness(x, roster.Machines) - m.likeness(y, roster.Machines) })
		spare = slices.DeleteFunc(spare, func(index int) bool { return index == best })
		roster = rosterOf(append(roster.Members(), lan.Machine(best)))
	}
	return roster
}

// likeness is high for a machine that is likely to fail together with some others:
// one with the same labels, or else a number near theirs, as in one rack.
func (m *membership) likeness(index int, others []int) int {
	machines := m.c.machines
	alike, distance := 0, len(machines)
	for _, other := range others {
		alike += oneIf(other < len(machines) && maps.Equal(machines[index].Labels, machines[other].Labels))
		distance = min(distance, max(index-other, other-index))
	}
	return alike*(len(machines)+1) - distance
}

func rosterOf(members []lan.Peer) (roster known.Roster) {
	for _, peer := range members {
		if peer.Machine {
			roster.Machines = append(roster.Machines, peer.Index)
		} else {
			roster.Controllers = append(roster.Controllers, peer.Index)
		}
	}
	slices.Sort(roster.Machines)
	slices.Sort(roster.Controllers)
	return roster
}

// canRecord reports whether a decision could be recorded now.
func (c *Controller) canRecord() bool {
	_, write := c.keeper.Quorums()
	return write || c.trustsLog()
}

// trustsLog reports whether the leader's log must stand in for the keepers, as it does until the first roster.
func (c *Controller) trustsLog() bool {
	return c.role == order.Leader && c.machinesHeard && len(c.keeper.Site().Rosters) == 0
}

// keepers is the roster as the ground is told it.
func (c *Controller) keepers() (told message.Keepers) {
	rosters := c.keeper.Site().Rosters
	if len(rosters) == 0 || !rosters[0].Done {
		return told
	}
	told.Number = rosters[0].Number
	for _, index := range rosters[0].Controllers {
		told.Controllers.Add(index)
	}
	for _, index := range rosters[0].Machines {
		told.Machines.Add(index)
	}
	return told
}
