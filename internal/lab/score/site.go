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
	skew     float64 // the most that any of its clocks is wrong
	faults   int

	// The faults on machines begin and end at these times, each list sorted.
	begins, ends []float64
	// headless are the stretches in which the controllers may be unable to act.
	headless []stretch
	// misled are the stretches in which it may follow a wrong ground clock.
	misled  []misleading
	returns map[float64]float64
}

type stretch struct{ from, to float64 }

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
	var onControllers []scenario.Fault
	for _, f := range c.scenario.Faults {
		if s.rough && f.Target.Role == scenario.Ground && f.By != 0 { // clusters set their clocks by it
			s.misled = append(s.misled, misleading{stretch{f.At.Seconds(), s.recovered((f.At + f.For).Seconds())}, f.By.Abs().Seconds()})
		}
		if f.Target.Role != scenario.Controller && f.Target.Role != scenario.Machine || f.Target.Site != cluster.Name {
			continue
		}
		s.faults++
		s.skew = max(s.skew, f.By.Abs().Seconds())
		during := stretch{f.At.Seconds(), (f.At + f.For).Seconds()}
		if f.Target.Role == scenario.Machine {
			s.begins, s.ends = append(s.begins, during.from), append(s.ends, during.to)
		} else if f.Kind != scenario.SkewClock {
			onControllers = append(onControllers, f)
		}
	}
	slices.Sort(s.begins)
	slices.Sort(s.ends)
	s.findHeadless(onControllers)
	return s
}

// recoveryTrips is for a lost charter, a new epoch, a lost release, and one
// message that goes astray.
const recoveryTrips = 4

// findHeadless finds where faults on different controllers overlap, which no standard
// scenario has. The group may then need a new epoch, so it has until the ground
// can have heard and answered recoveryTrips times.
func (s *site) findHeadless(faults []scenario.Fault) {
	for i, later := range faults {
		for _, earlier := range faults[:i] {
			same := earlier.Target.Index == later.Target.Index && later.Target.Index != scenario.Leader
			if over := min(earlier.At+earlier.For, later.At+later.For); earlier.At+earlier.For > later.At && !same {
				s.headless = append(s.headless, stretch{later.At.Seconds(), s.recovered(max(over, later.At).Seconds())})
			}
		}
	}
}

// recovered is when the ground can have heard and answered recoveryTrips times.
func (s *site) recovered(t float64) float64 {
	for range recoveryTrips {
		t = s.network.arrival(s.network.reach(s.network.ground, s.earliestReturn(t+s.patience)+s.patience), s.node)
	}
	return t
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

// wasHeadless reports whether the controllers were excused at any time from one to another.
func (s *site) wasHeadless(from, to float64) bool {
	return slices.ContainsFunc(s.headless, func(h stretch) bool { return h.from <= to && from <= h.to+s.patience })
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
