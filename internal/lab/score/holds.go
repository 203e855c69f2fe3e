package score

import (
	"cmp"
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
// A replica that was only out of reach is proven once it is back, hold or no hold.
func (r *replayer) resumedBy(t float64) float64 {
	proof, back := stretch{t, t + r.site.notice}, t
	for _, f := range slices.SortedFunc(slices.Values(r.site.onMachines), func(x, y scenario.Fault) int { return cmp.Compare(x.At, y.At) }) {
		if away := during(f); r.tried[r.current][f.Target.Index] && silences(f) && t <= away.from && away.from <= back+r.site.notice {
			back = max(back, away.to+r.site.notice)
		}
	}
	for _, hold := range r.site.holds {
		switch {
		case back == t || hold.from > proof.to || hold.to < proof.from:
		case r.losesReplica(stretch{t, back + r.site.notice}):
			return hold.to
		default:
			return min(back, hold.to)
		}
	}
	return t
}

// losesReplica reports whether an instance of the current generation's version stops in some time.
func (r *replayer) losesReplica(within stretch) bool {
	return slices.ContainsFunc(r.acts, func(stop record.Event) bool {
		own := func(start record.Event) bool {
			return start.Kind == record.Start && start.ID == stop.ID && r.wants(start.Version)
		}
		return stop.Kind == record.Stop && within.from <= stop.T && stop.T <= within.to && slices.ContainsFunc(r.acts, own)
	})
}
