package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

func TestAnOverrideNeedsNoMachineToObeyTheOldLog(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	var old []world.Snapshot
	for _, c := range s.controllers {
		old = append(old, c.Disk().Snapshot())
	}
	for range 5 { // the machines learn of later terms
		leader := s.leader()
		leader.Kill()
		s.Run(10 * time.Second)
		leader.Start()
		s.Run(10 * time.Second)
	}
	for _, m := range s.machines[1:] {
		m.powerOff()
	}
	for i, c := range s.controllers {
		c.Disk().Restore(old[i])
	}
	for _, c := range s.controllers {
		c.Start()
	}
	s.Run(time.Minute)
	refusal := errors.New("no answer")
	for _, c := range s.controllers {
		if refusal != nil {
			c.Override("the rack burned", func(err error) { refusal = err })
			s.Run(time.Minute)
		}
	}
	equal(t, "the refusal", refusal, nil)
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.install(intent(2, "b"))
	s.expectRunning("b")
}
