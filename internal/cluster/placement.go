package cluster

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/spec"
)

// doubt is how long, in wall time, a machine must have been down before a
// rollout may end with fewer replicas for lack of it.
const doubt = 10 * time.Second

// grace is how long a machine may be down before its instances are replaced
// and its hook is given up. It covers a reboot.
func (c *Controller) grace() time.Duration { return 2*time.Minute + c.wall(doubt) }

// placement is where a version should run now.
type placement struct {
	// chosen are best first. spare are the other slots that hold a version.
	chosen, spare []*slot
	// short is true if there are fewer machines in reach than replicas.
	short bool
}

// How well a machine suits a version, best first.
const (
	provenThere = iota
	startedThere
	placedThere
	fetchingThere
	otherVersionThere
	nothingThere
	shunned
)

func (c *Controller) suitability(s *slot, version *order.Version) int {
	switch {
	case s.Version == version.ID && s.Phase == order.Proven:
		return provenThere
	case s.Version == version.ID && s.Phase != order.Idle:
		return startedThere
	case s.shunnedUntil > c.loop.Elapsed() || s.Stuck != "" || s.FetchStuck != "":
		return shunned
	case s.Version == version.ID:
		return placedThere
	case s.Fetch == version.Release.Short():
		return fetchingThere
	case s.Version != 0:
		return otherVersionThere
	}
	return nothingThere
}

// choose picks the machines for a version. Instances stay where they are, and
// new ones go to where the app's data is, or else to the emptiest machines.
func (c *Controller) choose(a *app, version *order.Version, slots []*slot) placement {
	type candidate struct{ machine, suitability, empty, fresh, load int }
	var candidates []candidate
	for index := range c.machines {
		if m := &c.machines[index]; m.present {
			candidates = append(candidates, candidate{machine: index, suitability: nothingThere, empty: 1, fresh: 1})
		}
	}
	count, short := len(candidates), len(candidates) < len(c.machines)
	if replicas := version.Spec.Replicas; replicas != spec.All {
		count, short = min(count, int(replicas)), count < int(replicas)
	}
	holders, suited := 0, 0
	for i := range candidates {
		if s := a.slots[candidates[i].machine]; s != nil {
			candidates[i] = candidate{machine: s.machine, suitability: c.suitability(s, version), empty: rank(s.Version == 0), fresh: rank(s.DataSince == 0)}
			holders += rank(s.Version != 0)
			suited += rank(candidates[i].suitability < nothingThere)
		}
	}
	if holders < count && !a.record.Phase.inProgress() && version.Spec.Replicas != spec.All {
		count = max(holders, min(count, int(version.Spec.Replicas)-c.expectedBack(a)))
	}
	if suited >= count {
		candidates = slices.DeleteFunc(candidates, func(m candidate) bool { return m.suitability >= nothingThere })
	} else {
		for i := range candidates {
			candidates[i].load = c.machines[candidates[i].machine].load()
		}
	}
	slices.SortStableFunc(candidates, func(x, y candidate) int {
		return cmp.Or(x.suitability-y.suitability, x.empty-y.empty, x.fresh-y.fresh, x.load-y.load)
	})
	p := placement{short: short}
	for _, m := range candidates[:count] {
		p.chosen = append(p.chosen, c.slot(a, m.machine))
	}
	for _, s := range slots {
		if s.Version != 0 && !slices.Contains(p.chosen, s) {
			p.spare = append(p.spare, s)
		}
	}
	return p
}

func rank(worse bool) int {
	if worse {
		return 1
	}
	return 0
}

func (m *machine) load() (apps int) {
	for _, s := range m.slots {
		apps += rank(s.Version != 0 || s.Fetch != 0)
	}
	return apps
}

// expectedBack counts the machines that went down a moment ago, and hold one
// of the app's instances or may.
func (c *Controller) expectedBack(a *app) (count int) {
	for index, m := range c.machines {
		holds := !m.heard || a.slots[index] != nil && a.slots[index].Version != 0
		count += rank(!m.present && holds && !c.passed(m.since, c.grace()))
	}
	return count
}

// absencesCertain reports whether every machine out of reach has been so for
// longer than a hiccup.
func (c *Controller) absencesCertain() bool {
	return !slices.ContainsFunc(c.machines, func(m machine) bool {
		return !m.present && (m.up || !c.passed(m.since, c.wall(doubt)))
	})
}
