package place

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
)

// Round is the rest of a Plan that has only to replace healthy instances in turn. It follows
// the machines' news at a cost that does not grow with their number. Any other change needs a new Plan.
type Round struct {
	target *order.Version
	budget Budget
	// waiting has the seats that had yet to get the target, in turn.
	waiting []*Slot
	// serves has every seat, and serving counts those that do.
	serves  map[*Slot]bool
	serving int
}

// onlyTakesTurns reports whether every instance is on a seat of the target, and nothing but the budget holds that back.
func (d *draft) onlyTakesTurns() bool {
	plain := d.Record.Phase == app.Rolling && d.pace == free && d.Reached == 0 && !d.hurried
	if !plain || d.target == nil || !d.target.Spec.IsService() || d.target.Spec.Stateful || d.OnHold() || d.restarting(d.target) > 0 {
		return false
	}
	for _, p := range d.Places {
		s := d.Slots[p.Machine]
		if p.Run != d.target || p.Extra || p.Adopt || s == nil {
			return false
		}
		// A round tells no proven instance from another.
		if s.Version != d.target.ID && (p.Serves != p.Proven || s.HasStandIn()) {
			return false
		}
	}
	return count(d.slots, (*Slot).occupied) == len(d.Places)
}

// NewRound is nil unless the plan is one. Call it once the plan's Moves have been ordered.
func NewRound(plan Plan, slots map[int]*Slot) *Round {
	if !plan.isRound || len(plan.Places) == 0 {
		return nil
	}
	r := &Round{target: plan.Places[0].Run, budget: plan.Budget, serves: make(map[*Slot]bool, len(plan.Places))}
	for _, p := range plan.Places {
		s := slots[p.Machine]
		r.recount(s)
		if s.Version != r.target.ID {
			r.waiting = append(r.waiting, s)
		}
	}
	return r
}

func (r *Round) recount(s *Slot) {
	serves := s.proves(r.target) || s.Version != r.target.ID && s.healthy()
	r.serving += oneIf(serves) - oneIf(r.serves[s])
	r.serves[s] = serves
}

// Hear takes a slot's news, and reports whether the round still stands.
func (r *Round) Hear(s *Slot) bool {
	served, seated := r.serves[s]
	troubled := s.Failure != nil || s.problem() != "" || s.Unchecked
	if !seated || troubled || s.Version != r.target.ID && !s.Up() {
		return false
	}
	r.recount(s)
	return r.serves[s] || !served
}

// Moves is as the function, given the slots that were heard of since. next is as Next has it.
// ok is false at the round's end, and if a machine is not ready for its turn.
func (r *Round) Moves(heard []*Slot) (moves []Move, next []*Slot, ok bool) {
	m := mover{budget: r.budget, available: availability{r.serving, r.serving}}
	for _, s := range heard {
		if s.Version == r.target.ID {
			m.run(s, Place{Machine: s.Machine, Run: r.target})
		}
	}
	waiting := r.waiting
	for ; len(waiting) > 0 && m.available.serving > r.budget.Available; waiting = waiting[1:] {
		s := waiting[0]
		if !s.has(r.target) {
			return nil, nil, false
		}
		m.run(s, Place{Machine: s.Machine, Run: r.target, Stake: Stake{Serves: true, Proven: true}})
	}
	for _, s := range waiting[:min(len(waiting), max(1, len(r.serves)-r.budget.Available))] {
		if s.has(r.target) {
			next = append(next, s)
		}
	}
	return m.moves, next, len(r.waiting) > 0 || r.serving < len(r.serves)
}

// Ordered follows the orders for some Moves.
func (r *Round) Ordered() {
	for len(r.waiting) > 0 && r.waiting[0].Version == r.target.ID {
		r.recount(r.waiting[0])
		r.waiting = r.waiting[1:]
	}
}
