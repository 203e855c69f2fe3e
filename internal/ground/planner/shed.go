package planner

import (
	"slices"

	"lodestar/internal/content/depot"
)

// Shed forgets the patches that are kept only in case another cluster comes to need them, since a replica is short
// of disk. One that is needed after all is made again. Only a leader with no planning left knows which those are.
func (p *Planner) Shed() {
	if !p.leading || p.stale.Len() > 0 {
		return
	}
	needed := map[*edge]bool{}
	for _, c := range p.clusters {
		for one := range c.busy {
			for _, e := range slices.Concat(one.path, one.ahead, one.weighed) {
				needed[e] = true
			}
		}
	}
	if idle := p.keys(func(e *edge) bool { return !needed[e] && !e.More }); len(idle) > 0 {
		p.propose(command{Forget: idle}, nil)
	}
}

// freeSoon has a forgotten patch's files deleted. Merged ones are forgotten too often for a sweep each.
func freeSoon(p *Planner, e *edge) {
	if forgetter, ok := p.depot.(depot.Forgetter); ok {
		for _, part := range e.Patch.Carried() {
			forgetter.ForgetPatch(part.ID)
		}
	}
	if !e.Merged {
		p.sweeper.Within(0)
	}
}
