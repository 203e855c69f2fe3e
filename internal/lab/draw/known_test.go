package draw_test

import (
	"strings"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/platform/knownbug"
)

// In this seed, a disk fills just as its controller is elected to begin a new epoch.
func TestKnownBugAControllerThatRestartsWaitsForAFullLeaderOfANewEpoch(t *testing.T) {
	var verdict error
	if err := draw.Sweep(t.Context(), 93025915, 1, 1, func(v draw.Verdict) { verdict = v.Err }); err != nil {
		t.Fatal(err)
	}
	if verdict != nil && !strings.Contains(verdict.Error(), "is still no keeper") {
		t.Fatal(verdict)
	}
	knownbug.Shows(t, func() error { return verdict })
}
