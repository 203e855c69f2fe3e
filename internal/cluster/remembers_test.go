package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestANewEpochSaysWhetherTheKeepersRememberEveryOutcome(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	first := s.report.Epoch
	s.powerCut()
	for _, m := range s.members[1:] {
		m.Start()
	}
	s.await("a new epoch", func() bool { return s.report.Epoch > first })
	s.Run(time.Minute)
	equal(t, "after a power cut", s.report.Remembers, true)

	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 1, Settled: 1})
	s.Run(time.Hour)
	equal(t, "after the loss of every disk", s.report.Remembers, false)
}

func TestAReportsGapsChangeOnlyWhenMoreIsForgotten(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	loseAll := func() uint64 {
		s.powerCut()
		for _, m := range s.members {
			m.wipe()
		}
		s.startAll()
		s.answer(message.Floor{Generation: 1, Settled: 1})
		s.deploy(intent(1, "a"))
		s.Run(time.Hour)
		return s.report.Gaps
	}
	gaps, epoch := loseAll(), s.report.Epoch
	s.powerCut()
	for _, m := range s.members[1:] {
		m.Start()
	}
	s.await("a new epoch", func() bool { return s.report.Epoch > epoch })
	s.Run(time.Minute)
	equal(t, "whether they are the same after a power cut", gaps != 0 && s.report.Gaps == gaps, true)
	equal(t, "whether they are the same after another loss", loseAll() == gaps, false)
}

func TestARestoredGroundIsToldOfAnAppThatHasOnlyAFloor(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 1000, Settled: 1})
	s.leader().heard = 1000
	s.leader().reporter.changed(true)
	s.Run(time.Minute)
	equal(t, "the floor", s.status().Floor, 1000)
}
