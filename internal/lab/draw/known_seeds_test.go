package draw_test

import (
	"strings"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

// Once a case keeps the promises, its folder moves up to testdata.
func TestKnownBugTheOpenSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{
		"7836",     // the ground drops a request that was signed before its site heard of its new key
		"77001506", // a box's newest crate is on none of its site's computers
		"84700054", // after a declaration, an app that had settled is down for one more round trip, until its intent is sent again
	} {
		t.Run(seed, func(t *testing.T) { showsABreach(t, seed) })
	}
}

func TestLimitALoneComputerThatIsPutBackMayLeaveNoTraceOfAGeneration(t *testing.T) {
	for _, finding := range showsABreach(t, "77000968") {
		if !strings.HasSuffix(finding.Text, "superseded, but it ran") {
			t.Errorf("the limit does not cover this: %v", finding)
		}
	}
}

func showsABreach(t *testing.T, seed string) []score.Finding {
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
		if outcome.Err() != nil || timing == timings {
			knownbug.Shows(t, outcome.Err)
			return outcome.Broken
		}
	}
}
