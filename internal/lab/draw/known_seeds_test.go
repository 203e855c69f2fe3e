package draw_test

import (
	"strings"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

// Once a case keeps the promises, its folder moves up to testdata.
func TestKnownBugTheOpenSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	for seed, breach := range map[string]string{
		"7836":     "has been left running versions []",     // the ground drops a request that was signed before its site heard of its new key
		"77001506": "keeps its newest crate on 0 computers", // a box from which no app is restored does not get its newest crate back
		"84700054": "has been left running versions []",     // after a declaration, an app that had settled is down for one more round trip, until its intent is sent again
	} {
		t.Run(seed, func(t *testing.T) { showsABreach(t, seed, breach) })
	}
}

func TestLimitALoneComputerThatIsPutBackMayLeaveNoTraceOfAGeneration(t *testing.T) {
	showsABreach(t, "77000968", "superseded, but it ran")
}

// showsABreach fails the test for a finding that lacks the breach's words.
func showsABreach(t *testing.T, seed, breach string) {
	t.Parallel()
	// Any change to a message's size moves the moments at which faults strike. A bug is gone only if no timing shows it.
	const timings = 24
	for timing := uint64(0); ; timing++ {
		saved, err := draw.Load("testdata/known/" + seed)
		if err != nil {
			t.Fatal(err)
		}
		saved.Seed += timing
		outcome, err := saved.Play(t.Context(), sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		for _, finding := range outcome.Broken {
			if !strings.Contains(finding.Text, breach) {
				t.Errorf("timing %d has another breach: %v", timing, finding)
			}
		}
		if outcome.Err() != nil || timing == timings {
			knownbug.Shows(t, outcome.Err)
			return
		}
	}
}
