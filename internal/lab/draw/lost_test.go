package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
)

func TestASeedLosesAnOpAndGoesOn(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed < 4000; seed += 2 {
		drawn, err := draw.New(seed)
		if err != nil {
			t.Fatal(err)
		}
		if ops := drawn.Scenario.Ops; len(ops) == 0 || ops[len(ops)-1].At <= drawn.Scenario.Duration {
			continue
		}
		outcome, err := drawn.Play(t.Context(), sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if outcome.Err() != nil {
			t.Fatalf("seed %d: %s", seed, outcome.Report())
		}
		if len(outcome.Lost) > 0 {
			return
		}
	}
	t.Error("no seed lost an op")
}
