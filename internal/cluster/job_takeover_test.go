package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// takeOverUnder has the second computer take over an hour from now, under a wrong clock that is then set right.
func (s *rig) takeOverUnder(skew time.Duration) {
	s.controllers[1].Skew(skew)
	s.standbyTakesOver()
	s.controllers[1].Skew(0)
	c := s.leader().Controller
	c.node = corrected{c.node, 0}
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
}

func TestAJobKeepsItsScheduleAfterATakeoverUnderAFastClock(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{100 * time.Minute, 150 * time.Minute} {
		s := newSiteWith(t, 1, 2, 2-lan.Replicas)
		s.install(job(1, "*/10 * * * *"))
		s.takeOverUnder(skew)
		before := len(s.runs)
		s.Run(4 * time.Hour)
		equal(t, "the runs in four hours, after a skew of "+skew.String(), len(s.runs)-before, 24)
	}
}

func siteWhoseStandbyMissedARun(t *testing.T) *rig {
	s := newSiteWith(t, 1, 2, 2-lan.Replicas)
	s.install(job(1, "0 2 * * *"))
	s.Run(time.Hour)
	s.controllers[1].Kill()
	s.Run(150*time.Minute - s.Now())
	equal(t, "the runs while the second computer is off", len(s.runs), 1)
	return s
}

func TestATakeoverUnderASlowClockRepeatsNoRun(t *testing.T) {
	t.Parallel()
	s := siteWhoseStandbyMissedARun(t)
	s.takeOverUnder(-2 * time.Hour)
	s.Run(12 * time.Hour)
	equal(t, "the runs on that day", len(s.runs), 1)
	s.Run(12 * time.Hour)
	equal(t, "the runs on the next", len(s.runs), 2)
}

func TestKnownBugARestartAfterATakeoverUnderASlowClockRepeatsNoRun(t *testing.T) {
	t.Parallel()
	s := siteWhoseStandbyMissedARun(t)
	second := s.controllers[1]
	second.Skew(-2 * time.Hour)
	s.standbyTakesOver()
	second.Kill()
	second.Skew(0)
	second.Start()
	s.Run(10 * time.Minute)
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.Run(12 * time.Hour)
	knownbug.ShowsIf(t, len(s.runs) == 2, "the run of 02:00 was repeated")
}
