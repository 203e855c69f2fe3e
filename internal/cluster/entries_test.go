package cluster

import (
	"testing"
	"time"
)

func TestAReportHasTheBoundOfTheMachineWithTheLeastMemory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	equal(t, "the most entries", s.report.Equipment.MostEntries, 1000)
}

func TestAReportHasTheBoundOfTheControllerWithTheLeastMemory(t *testing.T) {
	t.Parallel()
	for smallest := range 4 { // 3 stands by
		s := newSiteWith(t, 1, 3, 1)
		c := s.controllers[smallest]
		c.Kill()
		for _, memory := range []struct{ own, reported int }{{10, 10}, {0, 1000}} {
			c.mostEntries = memory.own
			c.Start()
			s.Run(20 * time.Second)
			equal(t, "the most entries", s.report.Equipment.MostEntries, memory.reported)
			c.Kill()
			s.Run(20 * time.Second)
			equal(t, "the most entries while it is down", s.report.Equipment.MostEntries, memory.reported)
		}
	}
}
