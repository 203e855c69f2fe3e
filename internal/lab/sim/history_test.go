package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"lodestar/api"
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
	r := newRun(s, Options{Script: Script{Seed: seed}})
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
	t.Parallel()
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
	t.Parallel()
	death := scenario.Fault{At: time.Second, Kind: scenario.Kill, Target: scenario.Target{Role: scenario.Ground, Index: scenario.Leader}, For: time.Minute}
	if longest := crowd(t, 1, 200, 10*time.Millisecond, []scenario.Fault{death}); longest > 3*time.Second {
		t.Errorf("a submission waited %v", longest)
	}
}

func TestTheModelRejectsAStaleRead(t *testing.T) {
	t.Parallel()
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

func TestAnUnansweredOpMayBeForgottenOnlyWithEveryDiskThatHeldIt(t *testing.T) {
	t.Parallel()
	const call, loss, answer = 10 * time.Second, 20 * time.Second, 30 * time.Second
	type reads map[time.Duration]uint64
	for name, c := range map[string]struct {
		lost     bool
		reads    reads
		findings int
	}{
		"it goes back at the loss":      {true, reads{loss - 2: 1, loss + 1: 0}, 0},
		"no disk was lost":              {false, reads{loss - 2: 1, loss + 1: 0}, 1},
		"it goes back before the loss":  {true, reads{loss - 4: 1, loss - 2: 0}, 1},
		"it goes back after the loss":   {true, reads{loss + 1: 1, loss + 3: 0}, 1},
		"it is read before it is asked": {true, reads{call - 2: 1}, 1},
		"another number is read":        {true, reads{loss - 2: 2}, 1},
	} {
		h, op := newHistory(), &scenario.Op{App: "a", Clusters: []string{"c"}}
		h.submitted(op, call)
		h.answered(op, 1, answer)
		for at, generation := range c.reads {
			h.read(api.Status{App: "a", Cluster: "c", Desired: api.Desired{Generation: generation}}, at, at+1)
		}
		h.forgetUnanswered(func(t float64) (float64, bool, bool) { return loss.Seconds(), false, c.lost && t <= loss.Seconds() })
		if got := h.check(); len(got) != c.findings {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// Number 1 is read before the loss. After it another op is saved, and then the first is answered.
func TestALossExcusesNoReadOfARefusedOpAndAVouchNoNumberUsedTwice(t *testing.T) {
	t.Parallel()
	const loss = 20 * time.Second
	for name, c := range map[string]struct {
		vouched       bool
		answer, other uint64
		findings      int
	}{
		"the ground restarts, and gives it to another": {false, 2, 1, 0},
		"a vouch passes it":                            {true, vouchJump + 2, vouchJump + 1, 0},
		"it is given again after a vouch":              {true, 2, 1, 1},
		"the op is refused":                            {false, 0, 1, 1},
	} {
		h, op, other := newHistory(), &scenario.Op{App: "a", Clusters: []string{"c"}}, &scenario.Op{App: "a", Clusters: []string{"c"}}
		h.submitted(op, loss-3)
		h.read(api.Status{App: "a", Cluster: "c", Desired: api.Desired{Generation: 1}}, loss-2, loss-1)
		h.submitted(other, loss+1)
		h.answered(other, c.other, loss+2)
		h.answered(op, c.answer, loss+3)
		h.forgetUnanswered(func(t float64) (float64, bool, bool) { return loss.Seconds(), c.vouched, t <= loss.Seconds() })
		if got := h.check(); len(got) != c.findings {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// ledgerState is the naive model of one app, for Porcupine's search.
type ledgerState struct {
	newest  uint64
	desired map[string]uint64
}

var ledgerModel = porcupine.Model{
	Init: func() any { return ledgerState{desired: map[string]uint64{}} },
	Step: func(state, input, _ any) (bool, any) {
		s, o := state.(ledgerState), input.(operation)
		if !o.write || o.generation == 0 {
			return o.write || s.desired[o.clusters[0]] == o.generation, s
		}
		next := ledgerState{o.generation, maps.Clone(s.desired)}
		for _, cluster := range o.clusters {
			next.desired[cluster] = o.generation
		}
		return follows(s.newest, o.generation), next
	},
	Equal: func(a, b any) bool {
		x, y := a.(ledgerState), b.(ledgerState)
		return x.newest == y.newest && maps.Equal(x.desired, y.desired)
	},
}

// drawHistory is one that a ledger gave, with one answer or time changed at random.
func drawHistory(random *rand.Rand) (operations []operation) {
	state := ledgerModel.Init().(ledgerState)
	for now := range time.Duration(1 + random.IntN(9)) {
		clusters := [][]string{{"a"}, {"b"}, {"a", "b"}, {"b", "a"}}[random.IntN(4)]
		o := operation{random.IntN(2) == 0, clusters, state.desired[clusters[0]], now - time.Duration(random.IntN(3)), now + time.Duration(random.IntN(3))}
		if o.write {
			o.generation = []uint64{0, state.newest + 1, state.newest + 1, state.newest + 2*vouchJump}[random.IntN(4)]
		}
		_, next := ledgerModel.Step(state, o, nil)
		operations, state = append(operations, o), next.(ledgerState)
	}
	if o := &operations[random.IntN(len(operations))]; random.IntN(2) == 0 {
		o.generation = operations[random.IntN(len(operations))].generation + random.Uint64N(2)
	} else {
		shift := time.Duration(random.IntN(13) - 6)
		o.call, o.answer = o.call+shift, o.answer+shift
	}
	return operations
}

func TestTheCheckAgreesWithAFullSearch(t *testing.T) {
	t.Parallel()
	random, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 20_000 {
		operations := drawHistory(random)
		var searched []porcupine.Operation
		for _, o := range operations {
			searched = append(searched, porcupine.Operation{Input: o, Call: int64(o.call), Return: int64(o.answer)})
		}
		want := porcupine.CheckOperations(ledgerModel, searched)
		if verdicts[want]++; linearizable(operations) != want {
			t.Fatalf("the search says %v of %+v", want, operations)
		}
	}
	if min(verdicts[true], verdicts[false]) < 5000 {
		t.Errorf("the verdicts are lopsided: %v", verdicts)
	}
}

func TestBurstsOfSubmissionsUnderAFailingLeaderAreChecked(t *testing.T) {
	t.Parallel()
	leader := scenario.Target{Role: scenario.Ground, Index: scenario.Leader}
	crowd(t, 3, 400, time.Millisecond, []scenario.Fault{{At: 50 * time.Millisecond, Kind: scenario.Pause, Target: leader, For: 20 * time.Second}})
}
