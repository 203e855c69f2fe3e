package sim

import (
	"slices"
	"time"

	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/world"
)

// Ambush is faults that strike while a process is at work. A moment drawn
// blindly would nearly always find it idle.
type Ambush struct {
	// From From on, the lab counts how often Watch does Action. Delay after the
	// Count-th time, the faults' own times begin.
	From   time.Duration
	Watch  scenario.Target
	Action world.Action
	Count  int
	Delay  time.Duration
	Faults []scenario.Fault
}

// staleAge is how old a stale disk is, at the least and at the most.
var staleAge = [2]time.Duration{time.Hour + time.Minute, scenario.OldestDisk}

func (r *run) playFaults(ambushes []Ambush) {
	random := r.world.NewRand("faults")
	for _, part := range append([]*run{r}, r.ordered...) {
		part.faults = &play.Faults{
			Clock:    part.world,
			Find:     func(target scenario.Target) play.Victim { return r.nodes[target] },
			Leader:   r.leader,
			Struck:   r.nameLeader,
			Scenario: r.scenario,
			Age: func(scenario.Fault) time.Duration {
				return staleAge[0] + time.Duration(random.Int64N(int64(staleAge[1]-staleAge[0])))
			},
		}
	}
	r.inflict(r.scenario.Faults)
	for _, ambush := range ambushes {
		r.world.At(ambush.From, func() {
			if n := r.nodes[ambush.Watch]; n != nil { // a machine may have yet to be added
				n.host.Trap(ambush.Action, ambush.Count, func() { r.spring(ambush) })
			}
		})
	}
}

func (r *run) spring(ambush Ambush) {
	// Later faults would leave too little time to deliver everything.
	if r.over || r.now() > 2*r.scenario.Duration {
		return
	}
	faults := slices.Clone(ambush.Faults)
	for i := range faults {
		faults[i].At += r.now() + ambush.Delay
	}
	r.inflict(faults)
}

func (r *run) inflict(faults []scenario.Fault) {
	r.played = append(r.played, faults...)
	for _, f := range faults {
		r.calmAfter = max(r.calmAfter, f.At)
		if f.At+f.For < r.scenario.End() {
			r.calmAfter = max(r.calmAfter, f.At+f.For)
		}
		r.world.At(f.At, func() { r.world.Logger("lab").Info("fault", "kind", f.Kind, "target", f.Target, "for", f.For) })
	}
	r.watchImages(faults)
	for i, f := range faults {
		r.at(f.Target.Site).faults.Play(faults[i : i+1])
	}
}

// nameLeader tells the checker which replica a fault on the leader has hit.
func (r *run) nameLeader(f scenario.Fault, index int) {
	r.naming.Lock()
	defer r.naming.Unlock()
	if at := slices.Index(r.played, f); at >= 0 {
		r.played[at].Target.Index = index
	}
}

func (r *run) leader(group scenario.Target) int {
	for _, target := range group.Candidates(r.controllers(group.Site)) {
		if n := r.nodes[target]; n.host.Reachable() && n.tap.active {
			return target.Index
		}
	}
	return 0
}

// The methods of play.Victim.

func (n *node) Kill(silently bool) {
	if n.runtime != nil {
		n.runtime.die()
	}
	if silently {
		n.host.PowerOff()
	} else {
		n.host.Kill()
	}
}

func (n *node) KillAlone() { n.host.Kill() }
func (n *node) Start()     { n.host.Start() }

func (n *node) SetPaused(paused bool) {
	if paused {
		n.host.Pause()
	} else {
		n.host.Resume()
	}
}

func (n *node) SetPartitioned(partitioned bool) {
	if partitioned {
		n.host.Partition()
	} else {
		n.host.Heal()
	}
}

func (n *node) SetSplit(split bool)      { n.host.SetSplit(split) }
func (n *node) SetFull(full bool)        { n.host.Disk().SetFull(full) }
func (n *node) SetSkew(by time.Duration) { n.host.Skew(by) }
func (n *node) Wipe()                    { n.host.Disk().Wipe() }

func (n *node) Restored() {
	n.host.Disk().Erase(world.StateVolume)
	n.host.Disk().Erase(knownVolume)
	n.putBack = true
}

func (n *node) SetSyncTime(each time.Duration) { n.host.Disk().SetSyncTime(each) }

func (n *node) CopyDisk() (putBack, discard func()) {
	old := n.host.Disk().Snapshot()
	return func() { n.host.Disk().Restore(old) }, func() {}
}

// Corrupt damages content, and half the time the node's state too.
func (n *node) Corrupt() {
	p := n.host.Process()
	if p == nil {
		return
	}
	const blobs = 5
	n.host.Disk().DamageBlobs(blobs)
	if n.depot != nil {
		n.depot.Corrupt()
	}
	for _, crates := range n.crates {
		crates.Corrupt()
	}
	if p.Rand().IntN(2) == 0 && !n.host.Paused() {
		n.Kill(false)
		n.host.Disk().Erase(world.StateVolume)
		n.host.Disk().Erase(knownVolume)
		n.Start()
	}
}
