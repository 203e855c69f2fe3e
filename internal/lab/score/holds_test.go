package score_test

import (
	"fmt"
	"testing"

	"lodestar/internal/lab/record"
)

// Generation 3 starts its last replica at 5,040 s, on machine 1.
func TestOnlyAHoldOverALostProofKeepsTheReleaseBeforeGood(t *testing.T) {
	for name, test := range map[string]struct {
		fault        string
		machine      int
		at, from, to float64
		excused      bool
	}{
		"a replica lost in its proof":    {"wipe", 1, 5045, 5044, 8000, true},
		"a replica lost after its proof": {"wipe", 1, 5200, 5044, 8000, false},
		"another machine lost":           {"wipe", 2, 5045, 5044, 8000, false},
		"a fault that loses no replica":  {"fill-disk", 1, 5045, 5044, 8000, false},
		"a hold that came later":         {"wipe", 1, 5045, 5500, 8000, false},
		"a hold that had been lifted":    {"wipe", 1, 5045, 5044, 5500, false},
		"a hold of an earlier time":      {"wipe", 1, 5045, 4000, 5000, false},
	} {
		fault := fmt.Sprintf(`{"at":"%.0fs","fault":%q,"target":"cluster/c/machine/%d","for":"10m"}`, test.at, test.fault, test.machine)
		before := start(6000, "x", 2, 1)
		before.Generation = 3
		events := map[string]record.Event{
			"hold": {Kind: record.Held, Cluster: "c", Asked: test.from, T: test.to}, "lost": stop(test.at, "f"), "x": before,
		}
		if findings := checkRough(t, fault, "", events); found(findings, "neither intended") == test.excused {
			t.Errorf("%s: %v", name, findings)
		}
	}
}
