package cluster

import (
	"testing"
	"time"
)

func TestAReportRecallsAnOutageThatIsOver(t *testing.T) {
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	s.install(intent(2, "b"))
	equal(t, "the outage of an upgrade", s.status().LastDown, 0)
	s.machines[0].powerOff()
	s.Run(10 * time.Minute)
	s.startAll()
	s.Run(time.Hour)
	if status := s.status(); status.Healthy == 0 || status.LastDown == 0 {
		t.Errorf("%+v", status)
	}
}
