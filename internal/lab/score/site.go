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
	// wiped is when each controller first lost its disk, and stale when each machine first got an old one.
	wiped, stale map[int]float64
	returns      map[float64]float64
}

type stretch struct{ from, to float64 }

func (c *checker) newSite(index int) *site {
	cluster := c.scenario.Fleet.Clusters[index]
	s := &site{network: c.network, node: uint64(cluster.Node), machines: cluster.Machines, rough: c.scenario.Rough, notice: noticing, returns: map[float64]float64{}}
	s.wiped, s.stale = map[int]float64{}, map[int]float64{}
	if c.Run.Mode == record.Processes {
		s.notice += wallNotice * c.Run.Speed
	}
	s.patience = replacing + s.notice
	var onControllers []stretch
	for _, f := range c.scenario.Faults {
		if s.rough && f.Target.Role == scenario.Ground { // clusters set their clocks by it
			s.skew = max(s.skew, f.By.Abs().Seconds())
		}
		if f.Target.Role != scenario.Controller && f.Target.Role != scenario.Machine || f.Target.Site != cluster.Name {
			continue
		}
		s.faults++
		s.skew = max(s.skew, f.By.Abs().Seconds())
		during := stretch{f.At.Seconds(), (f.At + f.For).Seconds()}
		s.noteLoss(f)
		if f.Target.Role == scenario.Machine {
			s.begins, s.ends = append(s.begins, during.from), append(s.ends, during.to)
		} else {
			onControllers = append(onControllers, during)
		}
	}
	slices.Sort(s.begins)
	slices.Sort(s.ends)
	s.findHeadless(onControllers)
	return s
}

func (s *site) noteLoss(f scenario.Fault) {
	losses, kind := s.wiped, scenario.Wipe
	if f.Target.Role == scenario.Machine {
		losses, kind = s.stale, scenario.StaleDisk
	}
	if _, before := losses[f.Target.Index]; !before && f.Kind == kind {
		losses[f.Target.Index] = f.At.Seconds()
	}
}

// forgot reports whether every controller has been wiped and a machine given an
// old disk, so that nothing may be left to say what that machine last ran.
func (s *site) forgot(machine int, t float64) bool {
	by := func(losses map[int]float64, index int) bool {
		at, ok := losses[index]
		return ok && at <= t
	}
	return by(s.stale, machine) && by(s.wiped, 0) && by(s.wiped, 1) && by(s.wiped, 2)
}

// recoveryTrips is for a lost charter, a new epoch, a lost release, and one
// message that goes astray.
const recoveryTrips = 4

// findHeadless finds where faults on controllers overlap, which no standard
// scenario has. The group may then need a new epoch, so it has until the ground
// can have heard and answered recoveryTrips times.
func (s *site) findHeadless(faults []stretch) {
	for i, later := range faults {
		for _, earlier := range faults[:i] {
			if earlier.to <= later.from {
				continue
			}
			back := max(min(earlier.to, later.to), later.from)
			for range recoveryTrips {
				back = s.network.arrival(s.network.reach(s.network.ground, s.earliestReturn(back+s.patience)+s.patience), s.node)
			}
			s.headless = append(s.headless, stretch{later.from, back})
		}
	}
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
