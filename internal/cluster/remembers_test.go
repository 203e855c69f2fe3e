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
