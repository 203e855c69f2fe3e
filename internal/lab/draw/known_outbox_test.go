package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

// One of a site's two computers is off while a crate goes home, and the other is wiped just as it returns.
func TestKnownBugAClusterGetsBackItsNewestCrateFromTheGround(t *testing.T) {
	t.Parallel()
	showsOutboxBug(t, "21001261")
}

func showsOutboxBug(t *testing.T, seed string) {
	t.Helper()
	saved, err := draw.Load("testdata/known/" + seed)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := saved.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, outcome.Err)
}
