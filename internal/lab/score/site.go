package score

import (
	"slices"
	"sort"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// site is what the scenario says of one cluster.
type site struct {
	network  *network
	node     uint64
	machines int
	rough    bool

	notice   float64 // how long a change on the LAN may go unnoticed
	patience float64 // and how long until it must have been acted on
	skew     float64 // the most that any of its clocks is wrong, unless it is rough
	faults   int

	// The faults on machines begin and end at these times, each list sorted.
	begins, ends              []float64
	onMachines, onControllers []scenario.Fault
	// headless are the stretches in which the controllers may be unable to act.
	headless []stretch
	// reforming are those of them in which the group may need a new epoch.
	reforming []stretch
	// misled are the stretches in which a rough scenario's reports may bear a wrong time.
	misled  []misleading
	returns map[float64]float64
}

type stretch struct{ from, to float64 }

func during(f scenario.Fault) stretch { return stretch{f.At.Seconds(), (f.At + f.For).Seconds()} }

type misleading struct {
	stretch
	by float64
}

func (c *checker) newSite(index int) *site {
	cluster := c.scenario.Fleet.Clusters[index]
	s := &site{network: c.network, node: uint64(cluster.Node), machines: cluster.Machines, rough: c.scenario.Rough, notice: noticing, returns: map[float64]float64{}}
	if c.Run.Mode == record.Processes {
		s.notice += wallNotice * c.Run.Speed
	}
	s.patience = replacing + s.notice
	for _, f := range c.scenario.Faults {
		ours := f.Target.Role == scenario.Controller && f.Target.Site == cluster.Name
		if s.rough && f.By != 0 && (ours || f.Target.Role == scenario.Ground) { // clusters set their clocks by the ground's
			s.misled = append(s.misled, misleading{stretch{f.At.Seconds(), s.recovered(during(f).to)}, f.By.Abs().Seconds()})
		}
		if f.Target.Role != scenario.Controller && f.Target.Role != scenario.Machine || f.Target.Site != cluster.Name {
			continue
		}
		s.faults++
		if !s.rough {
			s.skew = max(s.skew, f.By.Abs().Seconds())
		}
		if f.Target.Role == scenario.Machine {
			s.onMachines = append(s.onMachines, f)
			s.begins, s.ends = append(s.begins, during(f).from), append(s.ends, during(f).to)
		} else if f.Kind != scenario.SkewClock {
			s.onControllers = append(s.onControllers, f)
		}
	}
	slices.Sort(s.begins)
	slices.Sort(s.ends)
	s.findHeadless(s.onControllers)
	return s
}

// skewAt is the most by which an observation time shown at t may be wrong.
func (s *site) skewAt(t float64) float64 {
	skew := s.skew
	for _, m := range s.misled {
		if m.from <= t && t <= m.to {
			skew = max(skew, m.by)
		}
	}
	return skew
}

// suffers reports whether one of some faults is on a node at t, or ended so long before at most.
func suffers(faults []scenario.Fault, index int, t, lingers float64, kinds ...scenario.FaultKind) bool {
	return slices.ContainsFunc(faults, func(f scenario.Fault) bool {
		return slices.Contains(kinds, f.Kind) && f.Target.Index == index && during(f).from-rounding <= t && t <= during(f).to+lingers
	})
}

// alone reports whether a machine may have no controller in reach.
func (s *site) alone(machine int, t float64) bool {
	away := func(index int) bool {
		return suffers(s.onControllers, index, t, rounding,
			scenario.Kill, scenario.PowerOff, scenario.Pause, scenario.Partition, scenario.Wipe, scenario.StaleDisk)
	}
	return suffers(s.onMachines, machine, t, s.notice, scenario.Partition) || away(0) && away(1) && away(2)
}

// down counts the faults on machines that touch a stretch of time.
func (s *site) down(from, to float64) int {
	begun := sort.Search(len(s.begins), func(i int) bool { return s.begins[i] > to+s.notice })
	over := sort.SearchFloat64s(s.ends, from-s.notice)
	return begun - over
}

// earliestReturn is when a zero-byte message leaving at t can reach the ground.
func (s *site) earliestReturn(t float64) float64 {
	at, ok := s.returns[t]
	if !ok {
		at = s.network.arrival(s.network.reach(s.node, t), s.network.ground)
		s.returns[t] = at
	}
	return at
}
