package cluster

import (
	"fmt"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestAReportHasTheBoundOfTheMachineWithTheLeastMemory(t *testing.T) {
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	equal(t, "the most entries", s.report.Equipment.MostEntries, 1000)
}

func TestKnownBugAControllerHasLessMemoryThanItsLeader(t *testing.T) {
	s := newSite(t, 1, 3)
	for _, c := range s.controllers {
		if c != s.leader() {
			c.config.MostEntries = 10
		}
	}
	s.install(intent(1, "a"))
	knownbug.Shows(t, func() error {
		if most := s.report.Equipment.MostEntries; most != 10 {
			return fmt.Errorf("the ground is told that a release may have %d files", most)
		}
		return nil
	})
}
