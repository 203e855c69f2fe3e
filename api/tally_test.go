package api_test

import (
	"testing"

	"lodestar/api"
)

func TestOnlyTheDesiredGenerationCountsAsDone(t *testing.T) {
	for observed, done := range map[uint64]bool{1: false, 2: true, 3: false} {
		row := api.Status{Observed: &api.Observed{Generation: observed, State: api.StateRunning}}
		if row.Desired.Generation = 2; row.Class().Done != done {
			t.Errorf("generation %d runs where 2 is desired, and done is not %v", observed, done)
		}
	}
}
