package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestWhatACutOffLeaderWasToldUndoesNoLaterCommand(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	deposed := s.leader()
	deposed.Partition()
	for machine := range 2 {
		deposed.Process().Post(func() { CrewOf(deposed.Controller, 0).Assign(machine, message.Drain, func(error) {}) })
	}
	s.Run(time.Minute)
	s.assign(message.Retire, 3)
	deposed.Heal()
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	equal(t, "machine 3 is retired", s.report.Retired.Has(3), true)
}
