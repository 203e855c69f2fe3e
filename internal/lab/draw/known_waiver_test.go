package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

// A revision replaces the whole of the one before it. So a restored ground that has had no report
// adds a pause to a waiver, in case it has lost one, and can never learn that there was none.
func TestKnownBugAWaiverJustAfterARestorePausesNothing(t *testing.T) {
	t.Parallel()
	saved, err := draw.Load("testdata/known/22001445")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := saved.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, outcome.Err)
}
