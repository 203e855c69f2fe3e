package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

// answerLoneOverride has controller 0 override with no other, and answers the request that it then makes.
func (s *rig) answerLoneOverride(answer message.Epoch) {
	s.t.Helper()
	s.controllers[0].Start()
	s.Run(time.Hour)
	equal(s.t, "the refusal", s.overrideAt(0), nil)
	s.Run(time.Hour)
	s.expectRunning("")
	equal(s.t, "the request", s.epochRequest.Nonce, s.controllers[0].keeper.Site().Doubt.Nonce)
	answer.Nonce = s.epochRequest.Nonce
	s.tell(message.KindEpoch, answer)
	s.Run(time.Hour)
}

func TestALoneControllerAsksTheGroundAboutItsOverride(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.controllers[0].PowerOff()
	s.machines[0].powerOff()
	s.Run(time.Minute)
	s.holdAll("a spacewalk")
	earlier := answerAfter(s.report).Latest()
	s.holdAll("docking")
	answer := answerAfter(s.report)
	answer.Earlier, answer.Floors = earlier, []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1}}
	s.powerCut()
	s.machines[0].Host.Start()
	s.answerLoneOverride(answer)
	s.expectRunning("a")
	equal(t, "the hold that it had missed", s.controllers[0].keeper.Site().Controls.Holds[""], "docking")
}

func TestALoneControllerStartsNothingOlderThanTheGroundHasSeen(t *testing.T) {
	t.Parallel()
	s, old := leftBehind(t, 1)
	s.controllers[0].Disk().Restore(old)
	s.answerLoneOverride(message.Epoch{Epoch: s.report.Epoch + 1, Floors: []message.Floor{{App: web, Generation: 2, Reported: 2, Settled: 2}}})
	s.expectRunning("")
	s.startAll()
	s.Run(time.Minute)
	s.deploy(intent(2, "b"))
	s.await("generation 2", func() bool { return len(s.instancesOf("b")) > 0 })
}

func TestKnownBugALoneControllerAsksTheGroundThoughALeaderChangedTheHolds(t *testing.T) {
	t.Parallel()
	asks := func(changesHolds bool) bool {
		s := installed(t, 4)
		s.powerCut()
		for _, m := range []*member{s.controllers[0].member, s.controllers[1].member, s.machines[0].member, s.machines[1].member} {
			m.Start()
		}
		s.Run(time.Hour)
		equal(t, "the refusal", s.overrideAt(0), nil)
		s.Run(time.Hour)
		if changesHolds {
			s.holdAll("docking")
		}
		doubt := s.leader().keeper.Site().Doubt
		s.leader().PowerOff()
		s.epochRequest = message.EpochRequest{}
		s.Run(24 * time.Hour)
		return s.epochRequest.Nonce == doubt.Nonce
	}
	equal(t, "whether it asks with no change", asks(false), true)
	knownbug.ShowsIf(t, !asks(true), "the ground is not asked for a day")
}
