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

// The instance runs on through each of these faults, which ends at 5,645 s or at 7,445 s.
func TestAHoldExcusesAReplicaThatIsOutOfReachOnlyUntilItIsBack(t *testing.T) {
	for _, kind := range []string{"pause", "partition", "kill-agent"} {
		for lasts, excused := range map[string]bool{"10m": false, "40m": true} {
			fault := fmt.Sprintf(`{"at":"5045s","fault":%q,"target":"cluster/c/machine/1","for":%q}`, kind, lasts)
			before := start(7000, "x", 2, 1)
			before.Generation = 3
			events := map[string]record.Event{"hold": {Kind: record.Held, Cluster: "c", Asked: 5044, T: 8000}, "x": before}
			if findings := checkRough(t, fault, "", events); found(findings, "neither intended") == excused {
				t.Errorf("%s for %s: %v", kind, lasts, findings)
			}
		}
	}
}
