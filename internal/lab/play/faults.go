package play

import (
	"cmp"
	"sync"
	"time"

	"lodestar/internal/lab/scenario"
)

// Victim is a process and its computer. Calls for one victim never overlap.
// On a machine, Kill, SetPaused and the disk faults hit its apps too.
type Victim interface {
	// Kill ends the process, even a paused one. Silently means as a power cut
	// would, if the lab can tell the two apart.
	Kill(silently bool)
	Start()
	// SetPaused is called only while the process is running.
	SetPaused(paused bool)
	// These three last across restarts.
	SetPartitioned(partitioned bool)
	SetFull(full bool)
	SetSkew(by time.Duration)

	// CopyDisk copies the data as it is now. The caller either puts the copy
	// back, while the process is down, or discards it.
	CopyDisk() (putBack, discard func())
	// Wipe is called only while the process is down.
	Wipe()
	// Restored does as `site restored`. It is called only while a controller is down.
	Restored()
	// Corrupt damages some stored bytes.
	Corrupt()
}

// Splitter is a Victim that can be cut off from its fellow replicas alone. Any
// other is partitioned instead.
type Splitter interface {
	SetSplit(split bool)
}

// AloneKiller is a Victim that can be killed without its apps. Any other is
// killed with them.
type AloneKiller interface {
	KillAlone()
}

// AppCrasher is a Victim whose apps can be killed without it. Any other is
// killed with them.
type AppCrasher interface {
	CrashApps()
}

// Slower is a Victim whose syncs can be slowed. Any other is paused instead.
type Slower interface {
	SetSyncTime(each time.Duration)
}

// Faults plays a scenario's faults. They may overlap on one process, which then
// recovers when the last of a kind ends.
type Faults struct {
	Clock Clock
	// Find returns a process. It is never asked for scenario.Leader.
	Find func(target scenario.Target) Victim
	// Leader returns the index of the replica that leads the target's group, or
	// any index if none does.
	Leader func(target scenario.Target) int
	// Struck, if set, is told that index.
	Struck func(fault scenario.Fault, index int)
	// Scenario says which processes there are.
	Scenario *scenario.Scenario
	// Shortest is the least that a fault lasts.
	Shortest time.Duration
	// Age is how old a stale disk is.
	Age func(fault scenario.Fault) time.Duration

	mu      sync.Mutex
	victims map[scenario.Target]*afflicted
}

// afflicted counts the faults that hold on a process.
type afflicted struct {
	sync.Mutex
	Victim
	// down counts those that keep the process down, and dead those that took its apps too.
	down, dead, paused, partitioned, split, full int
	skew, syncTime                               time.Duration
}

type diskCopy struct{ putBack, discard func() }

// Play schedules the faults.
func (p *Faults) Play(faults []scenario.Fault) {
	for _, f := range faults {
		f.Target = p.Scenario.Process(f.Target)
		if f.Kind != scenario.StaleDisk {
			p.Clock.At(f.At, func() { p.begin(f, nil) })
			continue
		}
		p.Clock.At(f.At-cmp.Or(f.By, p.Age(f)), func() {
			copies := map[scenario.Target]diskCopy{}
			for _, target := range f.Target.Candidates(p.Scenario.Controllers(f.Target.Site)) {
				p.with(target, func(v *afflicted) {
					putBack, discard := v.CopyDisk()
					copies[target] = diskCopy{putBack, discard}
				})
			}
			p.Clock.At(f.At, func() { p.begin(f, copies) })
		})
	}
}

func (p *Faults) with(target scenario.Target, act func(*afflicted)) {
	p.mu.Lock()
	if p.victims == nil {
		p.victims = map[scenario.Target]*afflicted{}
	}
	if p.victims[target] == nil {
		p.victims[target] = &afflicted{Victim: p.Find(target)}
	}
	v := p.victims[target]
	p.mu.Unlock()

	v.Lock()
	defer v.Unlock()
	act(v)
}

func (p *Faults) begin(f scenario.Fault, copies map[scenario.Target]diskCopy) {
	target := f.Target
	if target.Index == scenario.Leader {
		target.Index = p.Leader(target)
		if p.Struck != nil {
			p.Struck(f, target.Index)
		}
	}
	for other, unused := range copies {
		if other != target {
			unused.discard()
		}
	}
	p.with(target, func(v *afflicted) {
		if crasher, ok := v.Victim.(AppCrasher); ok && f.Kind == scenario.CrashApps {
			crasher.CrashApps()
		} else if f.Kind == scenario.CrashApps {
			f.Kind = scenario.Kill
		}
		if _, ok := v.Victim.(Slower); !ok && f.Kind == scenario.SlowDisk {
			f.Kind = scenario.Pause
		}
		v.change(f, +1)
		switch f.Kind {
		case scenario.Wipe:
			v.Wipe()
		case scenario.StaleDisk:
			copies[target].putBack()
			if f.Told {
				v.Restored()
			}
		case scenario.CorruptDisk:
			v.Corrupt()
		}
	})
	p.Clock.At(max(f.At+f.For, p.Clock.Now()+p.Shortest), func() {
		p.with(target, func(v *afflicted) { v.change(f, -1) })
	})
}

// change begins (+1) or ends (-1) a fault's lasting effect.
func (v *afflicted) change(f scenario.Fault, step int) {
	crosses := func(count *int) bool {
		*count += step
		return *count == max(step, 0)
	}
	begins := step > 0
	switch f.Kind {
	case scenario.Kill, scenario.KillAgent, scenario.PowerOff, scenario.Wipe, scenario.StaleDisk:
		if killer, ok := v.Victim.(AloneKiller); ok && f.Kind == scenario.KillAgent {
			if begins && v.down == 0 {
				killer.KillAlone()
			}
		} else if crosses(&v.dead) && begins {
			v.Kill(f.Kind == scenario.PowerOff)
		}
		if crosses(&v.down) && !begins {
			v.Start()
			if v.paused > 0 {
				v.SetPaused(true)
			}
		}
	case scenario.Pause:
		if crosses(&v.paused) && v.down == 0 {
			v.SetPaused(begins)
		}
	case scenario.Partition, scenario.Split:
		if splitter, ok := v.Victim.(Splitter); ok && f.Kind == scenario.Split {
			if crosses(&v.split) {
				splitter.SetSplit(begins)
			}
		} else if crosses(&v.partitioned) {
			v.SetPartitioned(begins)
		}
	case scenario.FillDisk:
		if crosses(&v.full) {
			v.SetFull(begins)
		}
	case scenario.SlowDisk:
		v.syncTime += time.Duration(step) * f.By
		v.Victim.(Slower).SetSyncTime(v.syncTime)
	case scenario.SkewClock:
		v.skew += time.Duration(step) * f.By
		v.SetSkew(v.skew)
	}
}
