package sim_test

import (
	"testing"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/spec"
)

func TestNoSiteKeepsAProgramThatCannotSend(t *testing.T) {
	t.Parallel()
	failEverywhere(t, sim.Mute)
}

func TestNoNodeTriesAProgramFromAStolenGround(t *testing.T) {
	t.Parallel()
	if tried := failEverywhere(t, sim.Unsigned).Programs.Choices; len(tried) > 0 {
		t.Errorf("it was tried: %v", tried)
	}
}

func failEverywhere(t *testing.T, flaw sim.Flaw) *sim.Outcome {
	s, err := scenario.Load("smoke")
	if err != nil {
		t.Fatal(err)
	}
	upgrade := sim.Upgrade{At: time.Minute, Sites: []string{spec.GroundName, "site-r1", "site-01"}, Broken: true, Flaw: flaw}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1, Upgrades: []sim.Upgrade{upgrade}}})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil || len(outcome.Programs.Outcomes) != len(upgrade.Sites) {
		t.Fatal(outcome.Report(), outcome.Programs.Outcomes)
	}
	for _, o := range outcome.Programs.Outcomes {
		if !o.Failed {
			t.Errorf("it is shown running on %s", o.Site)
		}
	}
	for _, node := range outcome.Programs.Running {
		if node.Version != 0 {
			t.Errorf("%v keeps it", node.Node)
		}
	}
	return outcome
}
