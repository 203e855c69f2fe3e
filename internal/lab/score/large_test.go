package score_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

func TestOnlyAVeryLargeReleaseMayRollOutForLongBeforeItsHook(t *testing.T) {
	for size, excused := range map[string]bool{"20GB": false, "50GB": false, "100GB": true} {
		large := maps.Clone(files)
		large[scenario.HeaderFile] = bytes.Replace(files[scenario.HeaderFile], []byte("1000000"), []byte(size), 1)
		large[scenario.FleetFile] = bytes.Replace(files[scenario.FleetFile], []byte("1GB"), []byte("1000GB"), 1)
		s, err := large.Parse("tiny")
		if err != nil {
			t.Fatal(err)
		}
		early := shown(1200, 1100, 2)
		early.State = record.RollingOut
		events := []record.Event{correct()["run"], correct()["saved 1"], start(0, "a", 0, 0), start(0, "b", 1, 0), early, hook(3200, 2)}
		if found := score.Check(s, events).Broken; excused == slices.ContainsFunc(found, func(f score.Finding) bool { return strings.Contains(f.Text, "was not so") }) {
			t.Errorf("at %s, the findings are %v", size, found)
		}
	}
}
