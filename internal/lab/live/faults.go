package live

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/stage"
	"lodestar/internal/platform/wait"
)

const (
	shortestFault = 2 * time.Second // on the wall clock
	staleAge      = 90 * time.Minute
)

// localFaults lists the faults that may strike this host, and puts the nodes
// that need it on a computer that the lab can meddle with.
func (r *run) localFaults() (faults []scenario.Fault) {
	for _, fault := range r.Scenario.Faults {
		local := false
		for _, target := range r.Scenario.Process(fault.Target).Candidates(r.Scenario.Controllers(fault.Target.Site)) {
			if p := r.stage.Find(target.String()); p != nil {
				local = true
				p.OnFaultHost = p.OnFaultHost || fault.Kind == scenario.Partition || fault.Kind == scenario.Split || fault.Kind == scenario.SkewClock
			}
		}
		if local {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (r *run) shortestFault() time.Duration { return time.Duration(float64(shortestFault) * r.Speed) }

func (r *run) playFaults(ctx context.Context, faults []scenario.Fault) {
	player := &play.Faults{
		Clock: r.clock, Scenario: r.Scenario,
		Find: func(target scenario.Target) play.Victim {
			if p := r.stage.Find(target.String()); p != nil {
				return p
			}
			return elsewhere{}
		},
		Leader:   func(target scenario.Target) int { return r.leader(ctx, target) },
		Shortest: r.shortestFault(),
		Age:      func(fault scenario.Fault) time.Duration { return min(fault.At, staleAge) },
	}
	for _, fault := range faults {
		r.clock.At(fault.At, func() { r.say("%s %s for %v", fault.Kind, fault.Target, fault.For) })
	}
	player.Play(faults)
}

// leader asks this host's replicas of a group whether they lead. If the others
// are elsewhere, it asks only once: a later answer could name the successor of
// a leader that another host has just struck.
func (r *run) leader(ctx context.Context, group scenario.Target) int {
	var local []*stage.Process
	remote := -1
	for _, target := range group.Candidates(r.Scenario.Controllers(group.Site)) {
		if p := r.stage.Find(target.String()); p != nil {
			local = append(local, p)
		} else {
			remote = target.Index
		}
	}
	ctx, cancel := context.WithTimeout(ctx, shortestFault)
	defer cancel()
	found := -1
	_ = wait.Until(ctx, func() bool { // with no leader in time, any replica will do
		found = slices.IndexFunc(local, func(p *stage.Process) bool { return stage.Health(p.Node).Leading })
		return found >= 0 || remote >= 0
	})
	if found < 0 {
		return max(0, remote)
	}
	return local[found].Index
}

func (r *run) say(format string, args ...any) {
	r.saying.Lock()
	defer r.saying.Unlock()
	fmt.Fprintf(r.Progress, "%10v  %s\n", max(0, r.clock.Now()).Truncate(time.Second), fmt.Sprintf(format, args...))
}

// elsewhere is a node of another host, which plays its faults.
type elsewhere struct{}

func (elsewhere) Kill(bool)                  {}
func (elsewhere) Start()                     {}
func (elsewhere) SetPaused(bool)             {}
func (elsewhere) SetPartitioned(bool)        {}
func (elsewhere) SetFull(bool)               {}
func (elsewhere) SetSkew(time.Duration)      {}
func (elsewhere) CopyDisk() (func(), func()) { return func() {}, func() {} }
func (elsewhere) Wipe()                      {}
func (elsewhere) Restored()                  {}
func (elsewhere) Corrupt()                   {}
