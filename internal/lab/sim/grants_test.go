package sim_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/wanted"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/sim"
)

func TestGrantedTimeSavesAWindow(t *testing.T) {
	t.Parallel()
	// The change needs 200 s, and the first window has 120.
	dir := oneSite(t, 2_000_000, bothWays(2*3600, 2*3600+120, 10_000)+bothWays(9*3600, 10*3600, 10_000), deployAt("1m", 1, 1))
	late := func(terms *wanted.Terms) (*sim.Outcome, time.Duration) {
		outcome := runScript(t, dir, sim.Script{Seed: 1, Grants: terms})
		return outcome, time.Duration(outcome.Delays[0].Lateness()) * time.Second
	}
	if outcome, by := late(&wanted.Terms{Most: 15 * time.Minute, Notice: 3 * time.Hour}); by < 6*time.Hour || outcome.Grants.Extra > 0 {
		t.Errorf("with too long a notice it is %v late, and %v s were granted", by, outcome.Grants.Extra)
	}
	outcome, by := late(&wanted.Usual)
	if by > 5*time.Minute || outcome.Grants.Extra > wanted.Usual.Most.Seconds() {
		t.Errorf("it is %v late, and %v s were granted", by, outcome.Grants.Extra)
	}
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if again := score.Check(s, outcome.Events); again.Err() != nil {
		t.Errorf("the record does not account for its grants: %v", again.Err())
	}
}

func TestWhatIsPutOffForAnAbsentSiteAsksForTimeToo(t *testing.T) {
	t.Parallel()
	const day = 86400
	var ops string
	for version := 1; version <= 6; version++ {
		ops += deployAt(fmt.Sprint(version, "m"), version, 1)
	}
	plan := bothWays(10*day, 10*day+120, 10_000) + bothWays(11*day, 11*day+3600, 10_000)
	// The notice runs out before any patch is made, a week before the site's return.
	outcome := runScript(t, oneSite(t, 2_000_000, plan, ops), sim.Script{Seed: 1, Grants: &wanted.Terms{Most: time.Hour, Notice: 9 * day * time.Second}})
	if last := outcome.Delays[len(outcome.Delays)-1]; last.Lateness() > 3600 {
		t.Errorf("the last deploy is %.0f s late, and %v s were granted", last.Lateness(), outcome.Grants.Extra)
	}
}
