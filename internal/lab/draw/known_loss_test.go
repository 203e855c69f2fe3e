package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/knownbug"
)

func showsKnownBug(t *testing.T, dir string) {
	t.Helper()
	saved, err := draw.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := saved.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, outcome.Err)
}

func TestKnownBugAnOldInstanceRunsOnBehindALostRecord(t *testing.T) {
	t.Parallel()
	showsKnownBug(t, "testdata/known/9100613")
}
