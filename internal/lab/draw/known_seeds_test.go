package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

// Once a case keeps the promises, its folder moves up to testdata.
func TestKnownBugTheOpenSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{
		"77000562", // the checker allows no wait after a standby's second override
		"77000968", // after a lone computer is put back, history calls a generation superseded that ran
		"77001506", // a box's newest crate is on none of its site's computers
	} {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			saved, err := draw.Load("testdata/known/" + seed)
			if err != nil {
				t.Fatal(err)
			}
			outcome, err := saved.Play(t.Context(), sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			knownbug.Shows(t, outcome.Err)
		})
	}
}
