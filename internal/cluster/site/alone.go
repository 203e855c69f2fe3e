package site

import (
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// A cluster with one or two controllers has a group of one, and its holder is the only keeper. So it
// needs no other computer after a power cut, and must trust that its disk is no older copy of itself.
// An empty one asks the ground, as any cluster does that has lost its keepers.

// alone reports whether the group has one place.
func (o *Office) alone() bool { return o.keeper.Seats().Alone }

// outOfStep says why this controller must leave the cluster to others, whose configuration gives the group
// another size. Both sizes could otherwise go on beginning epochs over each other. It is empty if there is none.
func (o *Office) outOfStep() string {
	roster := o.keeper.Site().Newest()
	switch members := roster.Members(); {
	case o.alone() && len(members) > 1:
		return "the cluster has three controllers, and this one's node.yaml lists fewer; give it the one that init wrote last, and restart it"
	case !o.alone() && len(members) == 1 && members[0].Index != o.config.Member.config.Number:
		if _, answers := o.keeper.Node(members[0]); answers && !o.reaches(members[0].Index) {
			return NameOf(members[0]) + " still votes alone; give it the node.yaml that lists three controllers, and restart it"
		}
	}
	return ""
}

// wasPutBack is for a log that has gone back within its epoch. Where it shares the only keeper's disk, another node
// has shown what only the ground can show elsewhere: the whole record is an older copy. An open doubt says so already.
func (o *Office) wasPutBack() bool {
	site := o.keeper.Site()
	return o.alone() && site.Log.Epoch == o.Position().Epoch && !site.Doubt.Open() && site.Keeps(lan.Replica(o.config.Member.config.Number))
}

// TakePlace is a standby's part in the crew's override. It always ends in ErrNotLeader, so that the crew asks again.
//
// The standby of a group of one cannot tell a death from a broken cable, so it takes the place only on their word.
// That alone gives nothing up: it starts again as a voter, and still needs the keeper, or Office.Override.
func (m *Member) TakePlace(done func(error)) {
	// One that has just started may have yet to connect.
	if l := m.config.Loop; !m.keeper.Seats().Alone || l.Elapsed() < loop.Wall(l, place.Hiccup/2) {
		done(ErrNotLeader)
		return
	}
	m.keeper.Canvass(m.config.Count, func(bool) {
		done(ErrNotLeader)
		if m.keeper.Voterless() && !m.keeper.Outnumbered() {
			m.config.Loop.Log().Warn("the crew has given this standby the controller's place")
			m.keeper.Survey(known.Value{Site: &known.Site{Voters: m.keeper.Seats().Replace(0, m.config.Number).Voters}}, func() {})
		}
	})
}
