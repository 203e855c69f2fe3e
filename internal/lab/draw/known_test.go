package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugASoundUpgradeMissesItsDeadlineWhileAStandbyLeads(t *testing.T) {
	t.Parallel()
	saved, err := draw.Load("testdata/known/731403701")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := saved.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, outcome.Err)
}
