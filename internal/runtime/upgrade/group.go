package upgrade

import (
	"cmp"
	"errors"
	"fmt"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
)

// Group reaches a site's replicas. Its methods may block.
type Group struct {
	// Noun is what operators call one.
	Noun string
	// Ask gives one's Status. Its error reads on from the replica's name.
	Ask func(index int) (Status, error)
	// Alone is set for a group of one.
	Alone bool
}

// Size counts its places.
func (g *Group) Size() int {
	if g.Alone {
		return 1
	}
	return lan.Replicas
}

func (g *Group) name(index int) string { return fmt.Sprint(g.Noun, " ", index) }

func (g *Group) ask(index int) (Status, error) {
	status, err := g.Ask(index)
	if err != nil {
		err = fmt.Errorf("%s %w", g.name(index), err)
	}
	return status, err
}

// Members asks them all.
func (g *Group) Members() []Member {
	members := make([]Member, g.Size())
	for index := range members {
		members[index].Name = g.name(index)
		members[index].Status, members[index].Err = g.ask(index)
	}
	return members
}

// Check fails unless all answer, and have a level, in their packages too. A wiped one runs its package, and so does
// a standby, which is among the others. Neither could read what the rest would then store, and so never upgrade.
func (g *Group) Check(least level.Level, others ...Member) (err error) {
	members := append(g.Members(), others...)
	for _, member := range members {
		if errors.Is(member.Err, errNoStatus) || member.Err == nil && member.Status.Level < least {
			return fmt.Errorf("%s %w", member.Name, level.ErrOlder)
		}
		err = cmp.Or(err, member.Err)
	}
	for _, member := range members {
		if member.Err == nil && member.Status.Installed < least {
			return fmt.Errorf("%s %w whenever its disk is wiped; install this release's package there, and restart it", member.Name, level.ErrOlder)
		}
	}
	return err
}

// allow reports whether it is one replica's turn. They go in order, and each
// only while the others are well, since it cannot start again without them.
func (g *Group) allow(index int, want Want) bool {
	for other, member := range g.Members() {
		if status := member.Status; member.Err != nil || !status.Ready || (other != index && !status.Settled) || (other < index && status.Release != want.Release) {
			return false
		}
	}
	return true
}

// needs reports whether one replica may be half of all that is left of the group. If it
// restarted, the group would wait for the third. Two that are holding an election are not ready either.
func (g *Group) needs(index int) bool {
	for other := range g.Size() {
		if other == index {
			continue
		}
		if status, err := g.ask(other); err != nil || !status.Ready {
			return true
		}
	}
	return false
}

// misses reports whether one replica cannot reach another, for which it would wait after a restart.
func (g *Group) misses(index int) bool {
	for other := range g.Size() {
		if other == index {
			continue
		}
		if _, err := g.ask(other); err != nil {
			return true
		}
	}
	return false
}

var errHeld = errors.New("the crew holds the upgrade")

// awaited says what the controllers have yet to do before they all run a
// program, or why they never will. One that is out of reach may be excused.
func (g *Group) awaited(want Want, excused int) (failure *Failure, waiting error) {
	held := false
	for index := range g.Size() {
		status, err := g.ask(index)
		switch held = held || status.Held; {
		case err != nil && excused > 0:
			excused--
		case err != nil:
			waiting = err
		case status.Settled && status.Release == want.Release:
		case status.Failure.bars(want.Release, want.Generation):
			named := *status.Failure // a controller in this process gives its own
			named.Problem = fmt.Sprintf("controller %d went back: %s", index, named.Problem)
			return &named, nil
		case waiting == nil:
			waiting = fmt.Errorf("controller %d has not yet proved the new program", index)
		}
	}
	if held {
		return nil, errHeld
	}
	return nil, waiting
}
