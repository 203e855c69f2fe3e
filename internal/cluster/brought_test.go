package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAHoldThatAnIntentBroughtDuringADoubtOutlivesTheCrewsWaiver(t *testing.T) {
	t.Parallel()
	for _, wentBack := range []bool{false, true} {
		s, held, at := smallSite(t, 2, 2), hookless(2, "b"), 0
		held.Held = []message.Hold{{Reason: "docking", Seen: message.Change{Epoch: 1, Revision: 7}}}
		if wentBack {
			held.WentBack = s.report.Epoch
		} else {
			at = 1
			s.powerCut()
			s.controllers[at].Start()
			s.machines[at].Host.Start()
			s.Run(time.Hour)
			s.controllers[at].seat.TakePlace(func(error) {})
			s.Run(time.Minute)
			equal(t, "the override", s.overrideAt(at), nil)
		}
		s.deploy(held)
		s.Run(time.Hour)
		s.restartLeader()
		s.Run(time.Minute)
		equal(t, "the crew's word", s.startAnywayAt(at), nil)
		s.Run(time.Hour)
		equal(t, "the held instances", len(s.instancesOf("b")), 0)
		equal(t, "whether the earlier generation runs", len(s.instancesOf("a")) > 0, true)
		contains(t, s.losses(), "had forgotten the crew's hold (docking)")
		s.holdAll("")
		s.send(held)
		s.await("generation 2", func() bool { return len(s.instancesOf("b")) > 0 })
	}
}
