package cluster

import (
	"testing"
	"time"
)

func TestAnOutageUnderAResetClockIsStillReportedOnceThatIsSetRight(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 1)
	s.powerCut()
	s.controllers[0].Skew(-400 * 24 * time.Hour)
	s.startAll()
	s.Run(time.Hour)
	down := s.status().LastDown
	equal(t, "whether the outage is reported", down != 0, true)
	s.controllers[0].Skew(0)
	s.restartLeader()
	equal(t, "its time, under the right clock", s.status().LastDown, down)
}
