package site

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

const (
	// MostMachineKeepers bounds the syncs that a record costs.
	MostMachineKeepers = 6
	// fewestKeepers is the smallest roster that outlasts the loss of two disks.
	fewestKeepers = 3
	// replaceAfter is how long a keeper may be of no use before it is replaced.
	replaceAfter = 5 * time.Minute
)

// Nodes are the ones that can answer as keepers. A keeper.Keeper knows them.
type Nodes interface {
	Node(lan.Peer) (node keeper.Node, answers bool)
	InReach() []lan.Peer
}

// Census is a site's nodes at one moment. Its methods only compute.
type Census struct {
	Nodes
	Site     known.Site
	Machines []place.Machine
	Size     int
	// Alone is set for a group of one.
	Alone bool
}

// sole is the roster of a group of one. A second keeper would be one more that a power cut must not take.
func (c Census) sole() known.Roster {
	return known.Roster{Controllers: known.Seats{Voters: c.Site.Voters, Alone: true}.All()}
}

func (c Census) answers(peer lan.Peer) bool {
	_, ok := c.Node(peer)
	return ok
}

func (c Census) works(peer lan.Peer) bool {
	node, ok := c.Node(peer)
	return ok && !node.Stalled && !c.retired(peer)
}

func (c Census) retired(peer lan.Peer) bool {
	return peer.Machine && (peer.Index >= c.Size || c.Site.Controls.Duties[peer.Index].Action == message.Retire)
}

// Failing holds since when each keeper has been silent, or unable to write.
type Failing map[lan.Peer]time.Duration

// Lasting lists the keepers that work, or have not been failing for long, and gives the next Failing. A retired
// one goes at once, since it is about to be switched off. left, unless 0, is how long it is until another goes.
func (c Census) Lasting(before Failing, now time.Duration) (members []lan.Peer, failing Failing, left time.Duration) {
	failing = Failing{}
	for _, peer := range c.Site.Newest().Members() {
		if c.works(peer) {
			members = append(members, peer)
			continue
		}
		since, failed := before[peer]
		if !failed {
			since = now
		}
		failing[peer] = since
		if patience := since + replaceAfter - now; patience > 0 && !c.retired(peer) {
			members, left = append(members, peer), min(cmp.Or(left, patience), patience)
		}
	}
	return members, failing, left
}

// Next is the roster that should follow, with some of the present keepers. Others stay only so that it is not too small.
func (c Census) Next(members []lan.Peer) known.Roster {
	if c.Alone {
		return c.sole()
	}
	next := c.fill(members)
	for _, peer := range c.Site.Newest().Members() {
		if len(next.Members()) < fewestKeepers && !next.Has(peer) {
			next = rosterOf(append(next.Members(), peer))
		}
	}
	return next
}

// Viable reports whether a roster could record now. One that could not would stop the
// cluster as soon as it was proposed, so it waits until its silent members are dropped too.
func (c Census) Viable(roster known.Roster) bool {
	tally := roster.Count(func(peer lan.Peer) (known.Answer, bool) {
		node, ok := c.Node(peer)
		return known.Answer{Trust: node.Trust, Stored: !node.Stalled}, ok
	})
	return tally.Stored()
}

// Working is a roster of nodes that work now, with those that are keepers already first.
func (c Census) Working() known.Roster {
	if c.Alone {
		return c.sole()
	}
	return c.fill(slices.DeleteFunc(c.Site.Newest().Members(), func(peer lan.Peer) bool { return !c.works(peer) }))
}

// fill makes a roster with one keeper on each computer. If three or fewer are left, the loss of any would stop every
// record. The machines that share a controller's disk then count too, and Tally.Looked allows for that.
func (c Census) fill(members []lan.Peer) known.Roster {
	hosted := func(peer lan.Peer) bool {
		node, _ := c.Node(peer)
		return node.Hosted
	}
	if roster := c.fillBut(members, hosted); len(roster.Members()) > fewestKeepers {
		return roster
	}
	return c.fillBut(members, func(lan.Peer) bool { return false })
}

// fillBut adds every controller that works, and machines up to the limit. It leaves some nodes out.
func (c Census) fillBut(members []lan.Peer, leftOut func(lan.Peer) bool) known.Roster {
	members = slices.DeleteFunc(slices.Clone(members), leftOut)
	var spare []int
	for _, peer := range c.InReach() {
		switch {
		case leftOut(peer) || !c.works(peer) || slices.Contains(members, peer):
		case !peer.Machine:
			members = append(members, peer)
		case peer.Index < len(c.Machines):
			spare = append(spare, peer.Index)
		}
	}
	roster := rosterOf(members)
	for len(roster.Machines) < MostMachineKeepers && len(spare) > 0 {
		best := slices.MinFunc(spare, func(x, y int) int { return c.likeness(x, roster.Machines) - c.likeness(y, roster.Machines) })
		spare = slices.DeleteFunc(spare, func(index int) bool { return index == best })
		roster = rosterOf(append(roster.Members(), lan.Machine(best)))
	}
	return roster
}

// likeness is high for a machine that is likely to fail together with some others:
// one with the same labels, or else a number near theirs, as in one rack.
func (c Census) likeness(index int, others []int) int {
	alike, distance := 0, len(c.Machines)
	for _, other := range others {
		if other < len(c.Machines) && maps.Equal(c.Machines[index].Labels, c.Machines[other].Labels) {
			alike++
		}
		distance = min(distance, max(index-other, other-index))
	}
	return alike*(len(c.Machines)+1) - distance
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
