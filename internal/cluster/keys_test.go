package cluster

import (
	"fmt"
	"testing"
	"time"
)

func TestAClusterReportsOnlyTheKeysThatEveryControllerHolds(t *testing.T) {
	t.Parallel()
	for last := range 4 { // 3 stands by
		s := newSiteWith(t, 1, 3, 1)
		install := func(c *controllerHost) {
			c.spareKeys = 1
			c.Kill()
			c.Start()
			s.Run(20 * time.Second)
		}
		for number, c := range s.controllers {
			if number != last {
				install(c)
			}
		}
		equal(t, fmt.Sprint("the keys without controller ", last), s.report.Keys, 1)
		if s.controllers[last].Kill(); last < 3 {
			s.Run(4 * time.Minute)
			equal(t, "the keys while it is down", s.leader().report().Keys, 1)
		}
		install(s.controllers[last])
		equal(t, "the keys once all have them", s.report.Keys, 2)
	}
}

func TestALeadingControllerThatLacksTheKeyGivesWayAndIsNamed(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	lacking := s.leader()
	for _, c := range s.controllers[:3] {
		c.group.NoteKeys(uint32(1+oneIf(c != lacking)), 1)
	}
	s.Run(time.Hour)
	equal(t, "it still leads", s.leader() == lacking, false)
	contains(t, fmt.Sprint(s.report.Problems), fmt.Sprintf("controller %d is impaired: it lacks the site's key", lacking.place))
}
