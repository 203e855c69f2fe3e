package sim

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/api"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
)

// crowd submits count deploys to smoke's ground, one every gap and without
// waiting for each other, while faults strike. It returns the longest wait.
func crowd(t *testing.T, seed uint64, count int, gap time.Duration, faults []scenario.Fault) (longest time.Duration) {
	t.Helper()
	s, err := scenario.Load("smoke")
	if err != nil {
		t.Fatal(err)
	}
	s.Ops, s.Faults = nil, faults
	r := newRun(s, Options{Seed: seed})
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	r.playFaults(nil)
	log := r.log.Events()
	operators := &play.Operators{Clock: r.world, Log: &r.log, Board: r.board, Submit: r.submit}
	for i := range count {
		app, cluster := s.Apps[4+r.random.IntN(2)], s.Fleet.Clusters[r.random.IntN(3)]
		operators.Play([]scenario.Op{{Line: i + 1, At: time.Duration(i) * gap, Operator: "op", Kind: scenario.Deploy, App: app.Name, Clusters: []string{cluster.Name}}})
	}
	if !r.world.RunUntil(time.Hour, operators.Done) {
		t.Fatal("some submissions were never answered")
	}
	for _, e := range r.log.Events()[len(log):] {
		if e.Reason != "" {
			t.Fatalf("refused: %s", e.Reason)
		}
		if e.Line > 0 {
			longest = max(longest, time.Duration(e.T*float64(time.Second))-time.Duration(e.Line-1)*gap)
		}
	}
	// The model numbers generations without gaps, so it also rules out a lost or doubled one.
	if findings := r.history.check(); len(findings) > 0 {
		t.Fatal(findings)
	}
	return longest
}

func TestConcurrentSubmissionsAreLinearizableUnderFaults(t *testing.T) {
	leader := scenario.Target{Role: scenario.Ground, Index: scenario.Leader}
	for i, kind := range scenario.FaultKinds {
		if kind == scenario.CrashApps { // the ground has none
			continue
		}
		t.Run(string(kind), func(t *testing.T) {
			crowd(t, uint64(i), 60, 300*time.Millisecond, []scenario.Fault{
				{At: 3*time.Second + 75*time.Millisecond, Kind: kind, Target: leader, For: 4 * time.Second, By: time.Hour},
				{At: 12*time.Second + 75*time.Millisecond, Kind: scenario.Partition, Target: leader, For: 3 * time.Second},
			})
		})
	}
}

func TestALeadersDeathUnderLoadDelaysNoSubmissionByThreeSeconds(t *testing.T) {
	death := scenario.Fault{At: time.Second, Kind: scenario.Kill, Target: scenario.Target{Role: scenario.Ground, Index: scenario.Leader}, For: time.Minute}
	if longest := crowd(t, 1, 200, 10*time.Millisecond, []scenario.Fault{death}); longest > 3*time.Second {
		t.Errorf("a submission waited %v", longest)
	}
}

func TestTheModelRejectsAStaleRead(t *testing.T) {
	for desired, findings := range []int{1, 0, 1} {
		t.Run(fmt.Sprint(desired), func(t *testing.T) {
			h, op := newHistory(), &scenario.Op{App: "a", Clusters: []string{"c"}}
			h.submitted(op, 1)
			h.answered(op, 1, 2)
			h.read(api.Status{App: "a", Cluster: "c", Desired: api.Desired{Generation: uint64(desired)}}, 3, 4)
			if got := h.check(); len(got) != findings {
				t.Errorf("got %v", got)
			}
		})
	}
}
