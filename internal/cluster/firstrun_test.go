package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAJobsFirstRunIsMadeUpForAfterAPowerCut(t *testing.T) {
	for outage, want := range map[time.Duration]int{time.Hour: 0, 5 * time.Hour: 1} {
		s := newSite(t, 1, 3)
		s.deploy(job(1, "30 2 * * *"))
		s.expect(1, message.Running)
		s.Run(time.Minute)
		s.powerCut()
		s.Run(outage)
		s.startAll()
		s.Run(time.Hour)
		equal(t, "the runs after an outage of "+outage.String(), len(s.runs), want)
	}
}
