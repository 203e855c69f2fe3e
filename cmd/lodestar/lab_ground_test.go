package main

import (
	"regexp"
	"testing"
)

func TestARealGroundAnswersAStandInFleetRightly(t *testing.T) {
	t.Parallel()
	printed := start(t, nil, "lab", "ground", "--out", t.TempDir(), "--sites", "10", "--apps", "2", "--windows", "12",
		"--readers", "4", "--repeats", "1", "--steady", "1s", "--overload", "10", "--phases", "readers,recall,overload").exits(0)
	// Each app on each site, the one that is rolled back, and the urgent one.
	if !regexp.MustCompile(`(?s)rollback to all, at each site +8 .*an urgent deploy, shown .*rows checked +1 +22 `).MatchString(printed) {
		t.Errorf("not every row was checked:\n%s", printed)
	}
}

func TestARealGroundAnswersRealSitesRightlyWhenItsLeaderDies(t *testing.T) {
	t.Parallel()
	printed := start(t, nil, "lab", "ground", "--real", "--out", t.TempDir(), "--sites", "5", "--apps", "1", "--windows", "12",
		"--repeats", "1", "--phases", "failover").exits(0)
	if !regexp.MustCompile(`(?s)urgent rollback, started +1 .*rows checked +1 +6 `).MatchString(printed) {
		t.Errorf("no real app was rolled back, or not every row was checked:\n%s", printed)
	}
}
