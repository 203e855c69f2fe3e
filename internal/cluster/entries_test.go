package cluster

import "testing"

func TestAReportHasTheBoundOfTheMachineWithTheLeastMemory(t *testing.T) {
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	equal(t, "the most entries", s.report.Equipment.MostEntries, 1000)
}
