package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// checkHolds checks that nothing began during the crew's hold, if it arrived after that
// was given. Keepers that lose all their disks lose the hold too.
func (c *checker) checkHolds(events []record.Event) {
	for _, hold := range events {
		if hold.Kind != record.Held {
			continue
		}
		for _, app := range c.scenario.Apps {
			h := c.histories[placement{hold.Cluster, app.Name}]
			if h == nil {
				continue
			}
			for _, in := range h.intents {
				if in.floor-rounding > hold.Asked && in.began < hold.T && !h.site.mayHaveForgotten(hold.Asked, in.began) {
					h.broke(Ordered, in.began, "generation %d began during the crew's hold", in.generation)
				}
			}
		}
	}
}

// mayHaveForgotten reports whether the ground may have declared in a time in which disks were lost.
func (s *site) mayHaveForgotten(from, to float64) bool {
	lost := func(f scenario.Fault) bool { return losesDisk(f) && from <= during(f).from && during(f).from <= to }
	return s.mayHaveReformed(from, to) && slices.ContainsFunc(slices.Concat(s.onControllers, s.onMachines), lost)
}

// resumedBy is t, when the current generation had all its replicas, unless a fault took one
// of them before its proof and the crew's hold kept the rollout from starting another.
func (r *replayer) resumedBy(t float64) float64 {
	proof := stretch{t, t + r.site.notice}
	interrupts := func(f scenario.Fault) bool {
		return r.tried[r.current][f.Target.Index] && silences(f) && proof.from <= during(f).from && during(f).from <= proof.to
	}
	for _, hold := range r.site.holds {
		if hold.from <= proof.to && proof.from <= hold.to && slices.ContainsFunc(r.site.onMachines, interrupts) {
			return hold.to
		}
	}
	return t
}
