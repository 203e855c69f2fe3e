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
	Stake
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
func Moves(have []*Slot, want []Place, budget Budget) []Move {
	machines, m := 0, mover{budget: budget}
	for _, s := range have {
		machines = max(machines, s.Machine+1)
	}
	for _, p := range want {
		machines = max(machines, p.Machine+1)
	}
	slots, wanted, empty := make([]*Slot, machines), make([]bool, machines), &Slot{}
	for _, p := range want {
		wanted[p.Machine] = p.Run != nil
		m.available.add(p.Stake, oneIf(p.Run != nil))
	}
	for _, s := range have {
		if s.occupied() && !wanted[s.Machine] {
			m.add(s.Machine, Stop, nil)
		} else {
			slots[s.Machine] = s
		}
	}
	var extras []Place
	for _, p := range want {
		if p.Run != nil && p.Extra {
			extras = append(extras, p)
		}
		m.run(cmp.Or(slots[p.Machine], empty), p)
	}
	for _, p := range slices.Backward(extras) {
		if m.takes(p.Stake, budget.Enough) {
			m.add(p.Machine, Stop, nil)
		} else if slots[p.Machine].Version != p.Run.ID {
			m.add(p.Machine, Run, p.Run)
		}
	}
	return m.moves
}

// mover gathers moves, and counts what would serve after them.
type mover struct {
	budget    Budget
	available availability
	moves     []Move
}

// takes counts a machine out, if enough others serve without it.
func (m *mover) takes(s Stake, least int) bool {
	spared := m.available.spares(s, least)
	m.available.add(s, -oneIf(spared))
	return spared
}

func (m *mover) add(machine int, action Action, version *order.Version) {
	m.moves = append(m.moves, Move{machine, action, version})
}

// run takes one slot towards its place, but stops nothing.
func (m *mover) run(s *Slot, p Place) {
	next := p.Next
	switch {
	case p.Run == nil, p.Extra:
	case s.Version == p.Run.ID:
		if s.Ask != 0 {
			m.add(p.Machine, Permit, p.Run)
		}
		if p.Adopt {
			m.add(p.Machine, Run, p.Run)
		}
	case !s.Up() && !s.LosesStandIn(p.Run), s.Outgoing.Version == p.Run.ID:
		m.add(p.Machine, Run, p.Run)
		m.available.add(p.Stake, -1) // it has its turn
	case s.has(p.Run) && m.takes(p.Stake, m.budget.Available):
		m.add(p.Machine, Replace, p.Run)
	default:
		next = p.Run
	}
	if next != nil && s.Fetch != next.Fetch().Key() {
		m.add(p.Machine, Fetch, next)
	}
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
