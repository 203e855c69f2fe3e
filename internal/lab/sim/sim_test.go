package sim_test

import (
	"math"
	"reflect"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

func run(t *testing.T, name string, seed uint64) *sim.Outcome {
	t.Helper()
	return runScript(t, name, sim.Script{Seed: seed})
}

func runScript(t *testing.T, name string, script sim.Script) *sim.Outcome {
	t.Helper()
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: script})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	return outcome
}

func TestOneSeedGivesOneRecord(t *testing.T) {
	t.Parallel()
	first := run(t, "smoke", 1)
	if again := run(t, "smoke", 1); !reflect.DeepEqual(first.Events, again.Events) || first.Callbacks != again.Callbacks {
		t.Error("one seed gave two records")
	}
	if other := run(t, "smoke", 2); reflect.DeepEqual(first.Events, other.Events) {
		t.Error("two seeds gave one record")
	}
}

func TestStagesAddUpToEachPairsLateness(t *testing.T) {
	t.Parallel()
	outcome := run(t, "smoke", 1)
	if len(outcome.Delays) != 38 {
		t.Fatalf("%d pairs, want 38", len(outcome.Delays))
	}
	for _, delay := range outcome.Delays {
		var sum float64
		for _, seconds := range delay.Stages {
			sum += seconds
		}
		if math.Abs(sum-delay.Lateness()) > 1e-3 {
			t.Errorf("op %d on %s is %v late, but its stages are %v", delay.Op.Line, delay.Cluster, delay.Lateness(), delay.Stages)
		}
	}
}
