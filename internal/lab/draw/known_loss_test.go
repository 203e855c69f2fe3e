package draw_test

import (
	"fmt"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/knownbug"
)

func playSaved(t *testing.T, dir string) *sim.Outcome {
	t.Helper()
	saved, err := draw.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := saved.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

// Machine 0 is retired while it is off, and its replica runs on machine 3 for five hours. The ground
// hears of that. Machine 3 and the controllers then lose their disks, and machine 0 returns.
func TestKnownBugAReplicaReturnsToItsFormerHomeAfterALoss(t *testing.T) {
	t.Parallel()
	outcome := playSaved(t, "testdata/known/423")
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	knownbug.Shows(t, func() error {
		if found := usage.KnownBugs(outcome.Usage); len(found) > 0 {
			return fmt.Errorf("%v", found)
		}
		return nil
	})
}

// A deploy and two removals in waves are saved, and the cluster loses its disks before any arrives.
func TestKnownBugAnAppStaysDownBehindTwoRemovalsAfterALoss(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, playSaved(t, "testdata/known/900001711").Err)
}
