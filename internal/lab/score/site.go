package score

import (
	"slices"
	"sort"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
)

// site is what the scenario says of one cluster.
type site struct {
	network  *network
	node     uint64
	machines int
	standbys int
	// small counts the controllers, if there are fewer than three at first. Until growing is over, one votes alone.
	small   int
	growing stretch
	// putBack are the stretches from such a voter's return on an old disk, until the ground must have mended that.
	putBack []stretch
	// emptied are those from any loss of its disk.
	emptied []stretch
	// groundLosses are what the ground forgot, and so could not give back.
	groundLosses []loss
	rough        bool
	end          float64

	notice   float64 // how long a change on the LAN may go unnoticed
	patience float64 // and how long until it must have been acted on
	skew     float64 // the most that any of its clocks is wrong, unless it is rough
	faults   int

	// The faults on machines begin and end at these times, each list sorted.
	begins, ends              []float64
	onMachines, onControllers []scenario.Fault
	// voters are in order of time.
	voters []voters
	// headless are the stretches in which the controllers may have no leader, and
	// waits those in which too few keepers may answer, or no node may have a release.
	headless, waits []stretch
	// reforming are the waits that may end in the ground's declaration.
	reforming []stretch
	// holds are the crew's.
	holds []stretch
	// overrides are when the crew gave up the silent keepers.
	overrides []float64
	// unheardOverrides last from each of those until the ground has heard of it, or must have.
	unheardOverrides []stretch
	// retired has when each machine was first retired, by its target.
	retired map[string]float64
	// damaged are when a bit flipped in a machine's copy of a release.
	damaged []record.Event
	// mending has the waits for a lone voter's damaged release, by app. Those of "" are every app's.
	mending map[string][]stretch
	// misled are the stretches in which a rough scenario's reports may bear a wrong time.
	misled []misleading
	// media has the journey of each carried file, from its export to its import.
	media   []stretch
	returns map[float64]float64
}

type stretch struct{ from, to float64 }

func during(f scenario.Fault) stretch { return stretch{f.At.Seconds(), (f.At + f.For).Seconds()} }

type misleading struct {
	stretch
	by float64
}

func (c *checker) newSite(index int, events []record.Event) *site {
	cluster := c.scenario.Fleet.Clusters[index]
	s := &site{
		network: c.network, node: uint64(cluster.Node), machines: cluster.Machines, standbys: c.scenario.Standbys[cluster.Name],
		rough: c.scenario.Rough, end: c.end, notice: noticing, returns: map[float64]float64{}, mending: map[string][]stretch{}, retired: map[string]float64{},
		voters: []voters{{stretch{-never, never}, []int{0, 1, 2}}}, groundLosses: c.losses,
	}
	s.small, s.growing = c.scenario.Small[cluster.Name], (stretch{never, never})
	if s.small > 0 {
		s.voters[0].controllers = []int{0}
	}
	var own []record.Event
	for _, e := range events {
		switch {
		case e.Cluster != cluster.Name:
		case e.Kind == record.Carried:
			s.media = append(s.media, stretch{e.Asked, e.T})
		case e.Kind == record.Held:
			s.holds = append(s.holds, stretch{e.Asked, e.T})
		case e.Kind == record.Override:
			s.overrides = append(s.overrides, e.T)
		case e.Kind == record.Retired:
			s.retired[scenario.Target{Role: scenario.Machine, Site: e.Cluster, Index: e.Machine}.String()] = e.T
		case e.Kind == record.Damaged:
			s.damaged = append(s.damaged, e)
		case e.Kind == record.Grown:
			s.growing = stretch{e.Asked, e.T}
		case e.Kind == record.Voters:
			s.noteVoters(e)
		case e.Kind == record.Roster || e.Kind == record.Seated:
			own = append(own, e)
		}
	}
	if c.Run.Mode == record.Processes {
		s.notice += wallNotice * c.Run.Speed
	}
	s.patience = replacing + s.notice
	s.findUnheardOverrides(cluster.Name, events)
	for _, f := range c.scenario.Faults {
		ours := f.Target.Role == scenario.Controller && f.Target.Site == cluster.Name
		if s.rough && f.Kind == scenario.SkewClock && (ours || f.Target.Role == scenario.Ground) { // clusters set their clocks by the ground's
			s.noteSkew(f.Target, during(f).from, c.scenario.Faults)
			s.noteSkew(f.Target, during(f).to, c.scenario.Faults)
		}
		if f.Target.Role != scenario.Controller && f.Target.Role != scenario.Machine || f.Target.Site != cluster.Name {
			continue
		}
		s.faults++
		if !s.rough && f.Kind == scenario.SkewClock {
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
	s.findHeadless()
	s.findLoneFaults()
	if s.rough {
		s.findWaits(cluster.Name, own, func(t float64, what string) {
			c.broke(Available, "%s at %.0f s, long after that was due to change", what, t)
		})
	}
	return s
}

func (s *site) controllers() int {
	if s.small > 0 && s.growing.from == never {
		return s.small
	}
	return lan.Replicas + s.standbys
}

// noteSkew notes how wrong a clock is from t until that next changes. The lab adds
// up the faults that hold on it.
func (s *site) noteSkew(clock scenario.Target, t float64, faults []scenario.Fault) {
	var by time.Duration
	until := never
	for _, f := range faults {
		if f.Kind == scenario.SkewClock && f.Target == clock && during(f).from <= t && t < during(f).to {
			by, until = by+f.By, min(until, during(f).to)
		}
	}
	if by != 0 {
		s.misled = append(s.misled, misleading{stretch{t, s.recovered(until)}, by.Abs().Seconds()})
	}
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

// alone reports whether a machine may have no voter in reach.
func (s *site) alone(machine int, t float64) bool {
	up := func(index int) bool {
		return !suffers(s.onControllers, index, t, rounding,
			scenario.Kill, scenario.PowerOff, scenario.Pause, scenario.Partition, scenario.Wipe, scenario.StaleDisk)
	}
	allAway := func(v voters) bool { return v.from <= t && t <= v.to && !slices.ContainsFunc(v.controllers, up) }
	return suffers(s.onMachines, machine, t, s.notice, scenario.Partition) || slices.ContainsFunc(s.voters, allAway)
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
