package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// withRevivedHold puts a site back. The images are from before the hold, and the relay's copy from while it lasted.
func withRevivedHold(t *testing.T) (s *rig, old message.Intent, lifted message.Change) {
	s = smallSite(t, 1, 1)
	controller, machine := s.controllers[0].Disk().Snapshot(), s.machines[0].Disk().Snapshot()
	s.holdAll("docking")
	s.Run(time.Minute)
	old = intent(2, "b")
	old.Held = []message.Hold{{Reason: "docking", Seen: s.report.Controls}}
	s.holdAll("")
	s.Run(time.Minute)
	equal(t, "the hold once it is lifted", s.report.Hold, "")
	lifted = s.report.Controls
	s.powerCut()
	s.controllers[0].Disk().Restore(controller)
	s.machines[0].Disk().Restore(machine)
	s.startAll()
	s.Run(time.Minute)
	s.deploy(old)
	s.Run(time.Hour)
	equal(t, "the hold, until the ground has answered", s.report.Hold, "docking")
	return s, old, lifted
}

func (s *rig) hearLifted(by message.Change) {
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Lifted: map[string]message.Change{"": by}})
	s.Run(time.Hour)
}

func TestAHoldThatAnOldCopyOfAnIntentBroughtBackEndsWithTheNextReceipt(t *testing.T) {
	t.Parallel()
	s, old, lifted := withRevivedHold(t)
	s.powerCut()
	s.startAll()
	s.Run(time.Minute)
	s.hearLifted(lifted)
	s.expect(2, message.Running)
	equal(t, "the losses", len(s.report.Losses), 0)
	s.deploy(old)
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "")
}

func TestAReceiptLiftsNoHoldThatTheCrewHasPlacedSince(t *testing.T) {
	t.Parallel()
	s, old, lifted := withRevivedHold(t)
	s.hearLifted(message.Change{Epoch: lifted.Epoch, Revision: old.Held[0].Seen.Revision - 1})
	equal(t, "the hold, after word of an earlier lift", s.report.Hold, "docking")
	s.holdAll("docking")
	s.hearLifted(lifted)
	equal(t, "the hold that the crew has repeated", s.report.Hold, "docking")
}
