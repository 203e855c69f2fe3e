package ground

import (
	"errors"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/seating"
)

func TestARunningReplicaStaysUntilBothOthersSayThatTheyHaveItsReleases(t *testing.T) {
	running := func(index, lacking int) api.Replica {
		return api.Replica{Index: index, Phase: replica.Running.String(), Lacking: lacking}
	}
	for name, c := range map[string]struct {
		accounts []api.Replica
		want     error
	}{
		"all lack one":           {[]api.Replica{running(0, 1), running(1, 1), running(3, 1)}, nil},
		"it is dead":             {[]api.Replica{running(1, 0), running(3, 5)}, nil},
		"one lacks more":         {[]api.Replica{running(0, 0), running(1, 0), running(3, 5)}, seating.ErrBusy},
		"one lacks a file":       {[]api.Replica{running(0, 0), running(1, 0), {Index: 3, Phase: replica.Running.String(), LackingFiles: 1}}, seating.ErrBusy},
		"one lacks logbooks":     {[]api.Replica{running(0, 0), running(1, 0), {Index: 3, Phase: replica.Running.String(), LackingLogbooks: true}}, seating.ErrBusy},
		"one did not answer":     {[]api.Replica{running(0, 0), running(1, 0)}, seating.ErrBusy},
		"one had no ledger then": {[]api.Replica{running(0, 0), running(1, 0), {Index: 3, Phase: replica.Waiting.String()}}, seating.ErrBusy},
	} {
		if err := checkCopies(0, c.accounts); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAReleaseIsNotGoneWhileAFormerReplicaIsOutOfReach(t *testing.T) {
	r := &retention{computers: seating.Unchanged([]string{"a", "b", "c", "d"})}
	if !r.gone(depot.ErrAbsent) {
		t.Error("it waits for a standby that never had a release")
	}
	if r.computers.Former = "d"; r.gone(depot.ErrAbsent) {
		t.Error("it is gone, though the former replica was not asked")
	}
	if r.computers.Reaches[3] = true; !r.gone(depot.ErrAbsent) {
		t.Error("it is not gone, though all four lack it")
	}
}
