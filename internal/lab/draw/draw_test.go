package draw_test

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// The checks play a few hundred more, without the race detector.
func TestDrawnSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	const count = 8
	played := 0
	err := draw.Sweep(t.Context(), 1, count, count, sim.Options{}, func(v draw.Verdict) {
		if played++; v.Err != nil {
			t.Errorf("seed %d: %v", v.Seed, v.Err)
		}
	})
	if err != nil || played != count {
		t.Fatalf("played %d seeds: %v", played, err)
	}
}

func TestASeedWithFaultsReplaysExactly(t *testing.T) {
	t.Parallel()
	var outcomes [2]*sim.Outcome
	for i := range outcomes {
		var err error
		if _, outcomes[i], err = draw.Play(t.Context(), 2, sim.Options{}); err != nil {
			t.Fatal(err)
		}
	}
	first, again := outcomes[0], outcomes[1]
	if len(first.Faults) < 10 || first.Callbacks != again.Callbacks || !reflect.DeepEqual(first.Events, again.Events) {
		t.Fatalf("with %d faults, %d callbacks became %d, or the records differ", len(first.Faults), first.Callbacks, again.Callbacks)
	}
}

func TestSeedsCoverEveryFaultOnEveryRole(t *testing.T) {
	t.Parallel()
	seen := map[[2]string]bool{}
	for seed := range uint64(100) {
		drawn, err := draw.New(2 * seed)
		if err != nil {
			t.Fatal(err)
		}
		faults := drawn.Scenario.Faults
		for _, ambush := range drawn.Ambushes {
			faults = append(faults, ambush.Faults...)
		}
		for _, f := range faults {
			seen[[2]string{string(f.Kind), string(f.Target.Role)}] = true
		}
	}
	// Only replicas can be split, and only a machine has an agent or apps.
	if want := 4*len(scenario.FaultKinds) - 8; len(seen) != want {
		t.Errorf("%d pairs of fault and role, want %d: %v", len(seen), want, seen)
	}
}

// Each saved case once broke a promise.
func TestTheSavedCasesKeepThePromises(t *testing.T) {
	t.Parallel()
	scripts, err := filepath.Glob("testdata/*/script.json")
	if err != nil || len(scripts) == 0 {
		t.Fatalf("no saved cases: %v", err)
	}
	for _, script := range scripts {
		t.Run(filepath.Base(filepath.Dir(script)), func(t *testing.T) {
			t.Parallel()
			saved, err := draw.Load(filepath.Dir(script))
			if err != nil {
				t.Fatal(err)
			}
			outcome, err := saved.Play(t.Context(), sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if outcome.Err() != nil {
				t.Fatal(outcome.Report())
			}
		})
	}
}

func TestASeedSurvivesARestoreAndNewPlans(t *testing.T) {
	t.Parallel()
	seed := uint64(2)
	for ; ; seed += 2 {
		drawn, err := draw.New(seed)
		if err != nil {
			t.Fatal(err)
		}
		if drawn.Restore != nil && len(drawn.Plans) > 1 {
			break
		}
	}
	var log strings.Builder
	_, outcome, err := draw.Play(t.Context(), seed, sim.Options{Log: &log, Logged: func(host string) bool { return host == "lab" }})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	for _, step := range []string{"applying a plan", "restoring", "vouched"} {
		if !strings.Contains(log.String(), step) {
			t.Errorf("seed %d never logged %q", seed, step)
		}
	}
}

// The logs of a few seeds show that what is drawn also happens.
func TestSeedsPlayWhatTheyDraw(t *testing.T) {
	t.Parallel()
	awaited := []string{"state is damaged", `proved itself" host=ground`, `proved itself" host=cluster`, "the crew's override", "a standby replaces", "msg=fetched", "app=job"}
	for seed, played := uint64(2), 0; len(awaited) > 0; seed += 2 {
		drawn, err := draw.New(seed)
		if err != nil || played == 10 {
			t.Fatalf("%d seeds never logged %q: %v", played, awaited, err)
		}
		if min(len(drawn.Flips), len(drawn.Upgrades), len(drawn.Overrides), len(drawn.Fetches), len(drawn.Jobs)) == 0 {
			continue
		}
		var log strings.Builder
		if _, err := drawn.Play(t.Context(), sim.Options{Log: &log}); err != nil {
			t.Fatal(err)
		}
		awaited, played = slices.DeleteFunc(awaited, func(line string) bool { return strings.Contains(log.String(), line) }), played+1
	}
}

func TestHashesTellSeedsApartAndRepeat(t *testing.T) {
	t.Parallel()
	hashes := func(seed uint64) sim.Hashes {
		_, outcome, err := draw.Play(t.Context(), seed, sim.Options{Hashed: true})
		if err != nil {
			t.Fatal(err)
		}
		return outcome.Hashes
	}
	first, again, other := hashes(2), hashes(2), hashes(4)
	if first != again {
		t.Errorf("one seed gave %v, and then %v", first, again)
	}
	if first.Record == other.Record || first.Status == other.Status || first.Ledger == other.Ledger {
		t.Errorf("two seeds share a hash: %v and %v", first, other)
	}
}
