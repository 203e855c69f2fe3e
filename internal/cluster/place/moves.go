package place

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/order"
)

// Place is what one machine should have. An instance on a machine that has none is stopped at once.
type Place struct {
	Machine int
	// Run is the version that it should run, or nil.
	Run *order.Version
	// Next is a version whose release it should get ready, or nil.
	Next *order.Version
	// Extra marks an instance that is wanted only until the others serve.
	Extra bool
	// Serves is true if what the machine has now counts as available.
	Serves bool
	// Adopt asks that an instance which stays be put under the generation's number.
	Adopt bool
}

// Budget bounds how few instances serve, and how long extra ones stay.
type Budget struct {
	// Available is how many must go on serving while others are replaced in place.
	Available int
	// Enough is how many must serve without an extra instance, for that to be stopped.
	Enough int
}

// Action is one kind of Move.
type Action uint8

// The actions.
const (
	// Fetch gets a version's release ready.
	Fetch Action = iota + 1
	// Run gives a machine a version, at no cost to what serves.
	Run
	// Replace is Run in place of an instance that serves.
	Replace
	// Permit answers a machine that asks to start the version that it has.
	Permit
	// Stop empties a slot.
	Stop
)

// Move is one thing to tell a machine.
type Move struct {
	Machine int
	Action  Action
	Version *order.Version
}

// Moves takes the slots as far towards what is wanted as a budget allows. Earlier places go first.
func Moves(have []*Slot, want []Place, budget Budget) (moves []Move) {
	machines, serving := 0, 0
	for _, s := range have {
		machines = max(machines, s.Machine+1)
	}
	for _, p := range want {
		machines = max(machines, p.Machine+1)
	}
	slots, wanted, empty := make([]*Slot, machines), make([]bool, machines), &Slot{}
	for _, p := range want {
		wanted[p.Machine] = p.Run != nil
		serving += oneIf(p.Run != nil && p.Serves)
	}
	for _, s := range have {
		if s.occupied() && !wanted[s.Machine] {
			moves = append(moves, Move{s.Machine, Stop, nil})
		} else {
			slots[s.Machine] = s
		}
	}
	var extras []Place
	for _, p := range want {
		s, next := cmp.Or(slots[p.Machine], empty), p.Next
		switch {
		case p.Run == nil:
		case p.Extra:
			extras = append(extras, p)
		case s.Version == p.Run.ID:
			if s.Ask != 0 {
				moves = append(moves, Move{p.Machine, Permit, p.Run})
			}
			if p.Adopt {
				moves = append(moves, Move{p.Machine, Run, p.Run})
			}
		case !s.Up():
			moves = append(moves, Move{p.Machine, Run, p.Run})
		case s.has(p.Run) && serving > budget.Available:
			moves = append(moves, Move{p.Machine, Replace, p.Run})
			serving--
		default:
			next = p.Run
		}
		if next != nil && s.Fetch != next.Fetch().Key() {
			moves = append(moves, Move{p.Machine, Fetch, next})
		}
	}
	for _, p := range slices.Backward(extras) {
		if without := serving - oneIf(p.Serves); without >= budget.Enough {
			moves, serving = append(moves, Move{p.Machine, Stop, nil}), without
		}
	}
	return moves
}

// Next lists the slots that Moves would replace if the instances that are being replaced served again.
func Next(slots map[int]*Slot, want []Place, budget Budget) (next []*Slot) {
	atOnce := -budget.Available
	for _, p := range want {
		atOnce += oneIf(p.Run != nil && !p.Extra)
	}
	for _, p := range want {
		if len(next) == max(1, atOnce) {
			break
		}
		if s := slots[p.Machine]; s != nil && p.Run != nil && !p.Extra && s.Version != p.Run.ID && s.Up() && s.has(p.Run) {
			next = append(next, s)
		}
	}
	return next
}
