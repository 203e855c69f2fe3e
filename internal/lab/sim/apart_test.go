package sim_test

import (
	"io"
	"reflect"
	"testing"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

func TestSitesThatPlayApartGiveOneRecordOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	play := func(options sim.Options) *sim.Outcome {
		s, err := scenario.Load("smoke")
		if err != nil {
			t.Fatal(err)
		}
		targets := []scenario.Target{{Role: scenario.Ground, Index: scenario.Leader}, {Role: scenario.Relay, Site: s.Fleet.Relays[0].Name}}
		for _, c := range s.Fleet.Clusters {
			targets = append(targets, scenario.Target{Role: scenario.Controller, Site: c.Name, Index: scenario.Leader})
		}
		for _, target := range targets {
			s.Faults = append(s.Faults, scenario.Fault{At: 30 * time.Minute, For: time.Minute, Kind: scenario.Kill, Target: target})
		}
		outcome, err := sim.Run(t.Context(), s, options)
		if err != nil {
			t.Fatal(err)
		}
		if outcome.Err() != nil || len(outcome.Delays) != 38 || outcome.Traffic.Arrived == 0 {
			t.Fatal(outcome.Report())
		}
		return outcome
	}
	// With a log, they play on one core.
	several, one := play(sim.Options{Apart: true}), play(sim.Options{Apart: true, Log: io.Discard, Logged: func(string) bool { return false }})
	if !reflect.DeepEqual(several.Events, one.Events) || several.Report() != one.Report() || several.Callbacks != one.Callbacks {
		t.Errorf("one seed gave two records:\n%s\n%s", several.Report(), one.Report())
	}
	if reflect.DeepEqual(several.Events, play(sim.Options{}).Events) {
		t.Error("they did not play apart")
	}
}
