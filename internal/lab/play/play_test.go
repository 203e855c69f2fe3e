package play_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/world"
)

func TestAnAppsOpsWaitForEachOtherButNotForOtherApps(t *testing.T) {
	w, log := world.New(1), &record.Log{}
	board := play.NewBoard(log)
	operators := &play.Operators{Clock: w, Log: log, Board: board, Submit: func(op *scenario.Op, done func(play.Answer)) {
		if op.Line == 1 && w.Now() < time.Minute {
			done(play.Answer{})
		} else {
			done(play.Answer{Generation: uint64(op.Line)})
		}
	}}
	targets := []string{"c"}
	operators.Play([]scenario.Op{{Line: 1, App: "a", Clusters: targets}, {Line: 2, App: "a", Clusters: targets}, {Line: 3, App: "b", Clusters: targets}})
	w.RunUntil(time.Hour, operators.Done)
	var lines []int
	for _, e := range log.Events() {
		lines = append(lines, e.Line)
	}
	if !slices.Equal(lines, []int{3, 1, 2}) {
		t.Fatalf("saved in the order %v", lines)
	}

	for _, step := range []struct {
		reading         play.Reading
		logged, settled bool
	}{
		{play.Reading{App: "a"}, false, false},
		{play.Reading{App: "b", Generation: 3, State: record.Failed}, true, false},
		{play.Reading{App: "a", Generation: 1, State: record.Running}, true, false},
		{play.Reading{App: "a", Generation: 1, State: record.Running}, false, false},
		{play.Reading{App: "a", Generation: 2, State: record.RollingOut, Replica: 1}, true, false},
		{play.Reading{App: "a", Generation: 1, State: record.Running}, true, false},
		{play.Reading{App: "a", Generation: 2, State: record.Running}, true, true},
	} {
		before := len(log.Events())
		step.reading.Cluster = "c"
		board.Show(step.reading)
		if len(log.Events()) > before != step.logged || board.Settled() != step.settled {
			t.Fatalf("wrong after %+v", step)
		}
	}
}

type victim struct {
	world *world.World
	calls []string
}

func (v *victim) note(what ...any) {
	v.calls = append(v.calls, fmt.Sprint(v.world.Now().Minutes(), what))
}

func (v *victim) Kill(bool)                { v.note("kill") }
func (v *victim) Start()                   { v.note("start") }
func (v *victim) SetPaused(paused bool)    { v.note("paused", paused) }
func (v *victim) SetPartitioned(cut bool)  { v.note("cut", cut) }
func (v *victim) SetFull(full bool)        { v.note("full", full) }
func (v *victim) SetSkew(by time.Duration) { v.note("skew", by) }
func (v *victim) Wipe()                    { v.note("wipe") }
func (v *victim) Corrupt()                 { v.note("corrupt") }
func (v *victim) Restored()                { v.note("restored") }

func (v *victim) CopyDisk() (putBack, discard func()) {
	v.note("copy")
	return func() { v.note("put back") }, func() { v.note("discard") }
}

func TestOverlappingFaultsEndWithTheLast(t *testing.T) {
	w := world.New(1)
	victims := []*victim{{world: w}, {world: w}, {world: w}}
	faults := &play.Faults{
		Scenario: &scenario.Scenario{},
		Clock:    w,
		Find:     func(target scenario.Target) play.Victim { return victims[target.Index] },
		Leader:   func(scenario.Target) int { return 1 },
		Age:      func(scenario.Fault) time.Duration { return 2 * time.Minute },
	}
	on := func(kind scenario.FaultKind, at, length int) scenario.Fault {
		return scenario.Fault{At: time.Duration(at) * time.Minute, For: time.Duration(length) * time.Minute, Kind: kind, Target: scenario.Target{Role: scenario.Ground, Index: scenario.Leader}}
	}
	faults.Play([]scenario.Fault{on(scenario.Pause, 1, 9), on(scenario.Kill, 3, 3), on(scenario.StaleDisk, 4, 3)})
	w.Run(time.Hour)
	want := []string{"1 [paused true]", "2 [copy]", "3 [kill]", "4 [put back]", "7 [start]", "7 [paused true]", "10 [paused false]"}
	if !slices.Equal(victims[1].calls, want) || !slices.Equal(victims[0].calls, []string{"2 [copy]", "4 [discard]"}) {
		t.Fatalf("the leader got %q, and a follower %q", victims[1].calls, victims[0].calls)
	}
}
