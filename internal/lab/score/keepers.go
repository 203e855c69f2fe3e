package score

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// A cluster starts nothing while too few of its keepers answer. The lab witnesses who
// they are. The checker counts their quorums by itself, from the faults.

const (
	// dropping is how long a node is silent before it is replaced.
	dropping = 300
	// looking is how long a node that is back takes to catch up, if a keeper freezes meanwhile.
	looking = 5
	// mostKeepers is how many machines are keepers.
	mostKeepers = 6
	// fewestKeepers is the size of a roster from which none is dropped.
	fewestKeepers = 3
)

// What a node may have forgotten.
const (
	sure = iota
	restarted
	emptied
)

// keeperNode is a controller or a machine, as the faults leave it.
type keeperNode struct {
	faults []scenario.Fault
	// out is set while it is silent, and stalled while it cannot write.
	out, stalled bool
	doubt        int
	// sureAt is when it will have caught up, if it and the read quorum last.
	sureAt float64
}

func (n *keeperNode) failing() bool { return n.out || n.stalled }

// update applies the faults that last at t, each for lag longer.
func (n *keeperNode) update(t, lag float64) {
	n.out, n.stalled = false, false
	for _, f := range n.faults {
		if t < during(f).from || t >= during(f).to+lag {
			continue
		}
		switch f.Kind {
		// A machine's keeper has room in reserve, and a slow one answers in the end.
		case scenario.FillDisk:
			n.stalled = n.stalled || f.Target.Role == scenario.Controller
		case scenario.Wipe, scenario.CorruptDisk:
			n.out, n.doubt = true, emptied
		case scenario.Kill, scenario.KillAgent, scenario.PowerOff, scenario.StaleDisk:
			n.out, n.doubt = true, max(n.doubt, restarted)
			if f.Told {
				n.doubt = emptied
			}
		// Machines pass on no answers, so the leader cannot count a controller that only they reach.
		case scenario.Pause, scenario.Partition, scenario.Split:
			n.out = true
		}
	}
}

func (n *keeperNode) catchUp(t float64, read, assured bool) {
	if !read || n.failing() {
		n.sureAt = never
	} else {
		n.sureAt = min(n.sureAt, t+looking)
		if assured || t >= n.sureAt {
			n.doubt = sure
		}
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// keepers follows a cluster's quorums through a run.
type keepers struct {
	*site
	// nodes are by target, as rosters name them.
	nodes       map[string]*keeperNode
	controllers []*keeperNode
	// rosters are those that may count, oldest first.
	rosters []record.Event
}

func (k *keepers) node(target string) *keeperNode {
	if k.nodes[target] == nil {
		k.nodes[target] = &keeperNode{}
	}
	return k.nodes[target]
}

// quorums says whether each of some rosters has enough keepers to look, and to record.
func (k *keepers) quorums(rosters []record.Event) (read, write bool) {
	read = slices.ContainsFunc(k.controllers, func(n *keeperNode) bool { return !n.out }) // only they ask
	write = read
	for _, roster := range rosters {
		var size, silent, unsure, empty, writing int
		for name := range strings.FieldsSeq(roster.Name) {
			n := k.node(name)
			size, silent, writing = size+1, silent+count(n.out), writing+count(!n.failing())
			unsure, empty = unsure+count(!n.out && n.doubt != sure), empty+count(!n.out && n.doubt == emptied)
		}
		needed := min(size, (size+3)/2)
		lost := min(needed-1, 2+count(size >= 7))
		read, write = read && silent+max(empty, min(unsure, lost)) < needed, write && writing >= needed
	}
	return read, write
}

func (k *keepers) update(t, lag float64) {
	for _, n := range k.nodes {
		n.update(t, lag)
	}
}

// needDeclaration reports whether the keepers that are up at t are enough to record, but have forgotten too much to look.
func (k *keepers) needDeclaration(t float64) bool {
	k.update(t, 0)
	read, _ := k.quorums(k.rosters)
	_, fences := k.quorums(k.lastDone())
	return fences && !read
}

func (k *keepers) lastDone() []record.Event {
	for at, roster := range slices.Backward(k.rosters) {
		if roster.State == record.Done {
			return k.rosters[at : at+1]
		}
	}
	return k.rosters
}

// retire drops the rosters before one that is done. A cluster that is struck just then
// may not have spread that, so it takes a moment's calm, or a time with no wait.
func (k *keepers) retire(t float64, waits bool) {
	for at, roster := range slices.Backward(k.rosters) {
		struck := func(f scenario.Fault) bool { return roster.T <= during(f).from && during(f).from <= roster.T+looking }
		spread := roster.T+looking <= t && !slices.ContainsFunc(slices.Concat(k.onControllers, k.onMachines), struck)
		if roster.State == record.Done && (spread || !waits && roster.T+k.notice <= t) {
			k.rosters = k.rosters[at:]
			return
		}
	}
}

// findWaits finds the stretches in which too few keepers answer. It also reports a
// roster that a working cluster has neglected.
func (s *site) findWaits(cluster string, events []record.Event, neglected func(t float64, what string)) {
	k := &keepers{site: s, nodes: map[string]*keeperNode{}}
	for index := range s.controllers() {
		k.controllers = append(k.controllers, k.node(scenario.Target{Role: scenario.Controller, Site: cluster, Index: index}.String()))
	}
	faults := slices.Concat(s.onControllers, s.onMachines)
	var times []float64
	var rosters []record.Event
	for _, e := range events {
		if e.Kind == record.Roster {
			times, rosters = append(times, e.T, e.T+s.notice), append(rosters, e)
			continue
		}
		seated := scenario.Target{Role: scenario.Controller, Site: cluster, Index: e.Machine}
		faults = append(faults, scenario.Fault{Kind: scenario.Kill, Target: seated, At: time.Duration(e.T * float64(time.Second))})
	}
	for _, f := range faults {
		n := k.node(f.Target.String())
		n.faults = append(n.faults, f)
		times = append(times, during(f).from, during(f).from+dropping+s.patience, during(f).to+rejoining, during(f).to+dropping+s.patience+rounding)
	}
	s.findLostSoleKeepers(faults, rosters)
	for _, t := range times {
		times = append(times, t+looking)
	}
	slices.Sort(times)

	// The ground declares only for keepers that answer, and have forgotten too much.
	// That has been so since forgetful, and must be over by declared.
	waiting, forgetful, declared := never, never, never
	for len(times) > 0 || declared != never {
		t := declared
		if len(times) > 0 && times[0] <= t {
			t, times = times[0], times[1:]
		}
		assured := t >= declared
		for ; len(rosters) > 0 && rosters[0].T <= t; rosters = rosters[1:] {
			// Over a quick link, a declaration takes less time than the last keeper is given to rejoin.
			if rosters[0].State == record.Done && waiting != never && forgetful == never && k.needDeclaration(t) {
				forgetful = t
			}
			k.rosters, assured = append(k.rosters, rosters[0]), assured || rosters[0].State == record.Done
		}
		k.retire(t, waiting != never)
		k.update(t, rejoining)
		read, write := k.quorums(k.rosters)
		_, fences := k.quorums(k.lastDone())
		read = read || assured
		if read || !fences {
			declared = never
		} else if declared == never {
			forgetful, declared = t, s.recovered(t)
		}
		for _, n := range k.nodes {
			n.catchUp(t, read, assured)
		}
		if !read || !write {
			waiting = min(waiting, t)
		} else if waiting != never {
			s.noteWait(stretch{waiting, t}, forgetful)
			waiting, forgetful = never, never
		} else if what := k.overdue(t); what != "" {
			neglected(t, what)
		}
	}
	if waiting != never {
		s.noteWait(stretch{waiting, never}, forgetful)
	}
}

// findLostSoleKeepers is for a site that has grown, and whose first controller was split from the new ones before they
// became keepers. That one still reaches the ground, which alone can give back what its disk had.
func (s *site) findLostSoleKeepers(faults []scenario.Fault, rosters []record.Event) {
	for _, f := range faults {
		var keepers string
		for _, roster := range rosters {
			if roster.State == record.Done && roster.T <= during(f).from {
				keepers = roster.Name
			}
		}
		split := slices.ContainsFunc(faults, func(g scenario.Fault) bool {
			return g.Kind == scenario.Split && g.Target == f.Target && s.votesAlone(during(g).from) && during(f).from <= during(g).to
		})
		if losesDisk(f) && keepers == f.Target.String() && split {
			s.reforming = append(s.reforming, stretch{during(f).from, s.recovered(during(f).to)})
		}
	}
}

// overdue names a node that a working cluster should long since have dropped from its
// roster, or taken back. Otherwise a cluster could excuse its waits by a bad roster.
func (k *keepers) overdue(t float64) string {
	since := t - dropping - k.patience
	if len(k.rosters) != 1 || t > k.end || k.votesAlone(since) || k.mayHaveWaited(t-dropping, t) {
		return ""
	}
	names := strings.Fields(k.rosters[0].Name)
	for _, name := range names {
		silent := func(f scenario.Fault) bool {
			return silences(f) && during(f).from <= since+rounding && t < during(f).to
		}
		if len(names) > fewestKeepers && slices.ContainsFunc(k.node(name).faults, silent) {
			return name + " is still a keeper"
		}
	}
	for _, name := range slices.Sorted(maps.Keys(k.nodes)) {
		if retired, ok := k.retired[name]; ok && retired <= t+noticing {
			continue
		}
		faults := k.nodes[name].faults
		over := slices.ContainsFunc(faults, func(f scenario.Fault) bool { return during(f).to <= since })
		recent := slices.ContainsFunc(faults, func(f scenario.Fault) bool { return during(f).from <= t && since < during(f).to })
		// An added machine is a keeper only once the ground's word has come, and a full roster needs no more.
		if over && !recent && !slices.Contains(names, name) && faults[0].Target.Index < k.machines && len(names) < mostKeepers {
			return name + " is still no keeper"
		}
	}
	return ""
}

func (s *site) noteWait(wait stretch, forgetful float64) {
	if forgetful != never && wait.to+s.notice >= s.answered(wait.from, 0) { // the ground may have declared a roster
		wait.to = max(wait.to, s.recovered(forgetful))
		s.reforming = append(s.reforming, wait)
	}
	s.waits = append(s.waits, wait)
}
