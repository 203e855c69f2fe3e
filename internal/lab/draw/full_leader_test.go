package draw_test

import (
	"testing"

	"lodestar/internal/lab/draw"
)

// In this seed, a disk fills just as its controller is elected to begin a new epoch.
func TestAControllerThatRestartsDoesNotWaitForAFullLeaderOfANewEpoch(t *testing.T) {
	var verdict error
	if err := draw.Sweep(t.Context(), 93025915, 1, 1, func(v draw.Verdict) { verdict = v.Err }); err != nil || verdict != nil {
		t.Fatal(err, verdict)
	}
}
