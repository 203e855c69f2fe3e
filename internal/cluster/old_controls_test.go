package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/site"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// withOldControls has a machine that is no keeper, and has heard of a hold that was lifted.
func withOldControls(t *testing.T) (*rig, *fakeRuntime) {
	s := installed(t, site.MostMachineKeepers+1)
	s.Run(time.Hour)
	site := s.leader().keeper.Site()
	outsider := s.machines[slices.IndexFunc(s.machines, func(m *fakeRuntime) bool { return !site.Keeps(lan.Machine(m.index)) })]
	s.holdAll("an experiment")
	s.holdAll("")
	outsider.Kill()
	outsider.Host.Start()
	s.Run(time.Minute)
	return s, outsider
}

func (s *rig) holdAll(reason string) {
	s.t.Helper()
	equal(s.t, "the crew's answer", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", reason, done) }), nil)
	s.Run(time.Minute)
}

// emptyKeepers wipes all but the outsider, and answers as the ground would.
func (s *rig) emptyKeepers(outsider *fakeRuntime, then func()) {
	s.t.Helper()
	s.emptyKeepersAfter(s.report, outsider, then)
}

// answerAfter is the answer of a ground that last heard some report, without its nonce.
func answerAfter(heard message.Report) message.Epoch {
	epoch := message.Epoch{Epoch: heard.Epoch + 1, Machines: heard.Machines, Keepers: heard.Keepers, Controls: heard.Controls, Drained: heard.Drained, Retired: heard.Retired, MayRun: heard.MayRun}
	if heard.Hold != "" {
		epoch.Holds = map[string]string{"": heard.Hold}
	}
	return epoch
}

func (s *rig) emptyKeepersAfter(heard message.Report, outsider *fakeRuntime, then func()) {
	s.t.Helper()
	epoch := answerAfter(heard)
	for _, m := range s.members {
		if m != outsider.member {
			m.wipe()
		}
	}
	then()
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	epoch.Nonce = s.epochRequest.Nonce
	s.tell(message.KindEpoch, epoch)
	s.await("the new epoch", func() bool { return s.report.Epoch >= epoch.Epoch })
	s.Run(time.Minute)
}

func TestAHoldOutlivesEveryKeeperThoughAnotherMachineKnewOlderControls(t *testing.T) {
	t.Parallel()
	s, outsider := withOldControls(t)
	s.holdAll("docking")
	s.emptyKeepers(outsider, func() {})
	equal(t, "the hold", s.report.Hold, "docking")
}

func TestAMachineThatReturnsWithOldControlsLiftsNoHold(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the loss", "after the loss"} {
		s, outsider := withOldControls(t)
		outsider.Partition()
		if when == "before the loss" {
			s.holdAll("docking")
		}
		s.emptyKeepers(outsider, func() {})
		if when == "after the loss" {
			s.holdAll("docking")
		}
		outsider.Heal()
		s.Run(time.Hour)
		equal(t, "the hold from "+when, s.report.Hold, "docking")
	}
}

func TestAHoldOutlivesEveryKeeperThoughAMachineThatMissedItReturnsWithThem(t *testing.T) {
	t.Parallel()
	s, outsider := withOldControls(t)
	outsider.Partition()
	s.holdAll("docking")
	s.assign(message.Drain, (outsider.index+1)%len(s.machines))
	s.assign(message.Retire, (outsider.index+2)%len(s.machines))
	s.Run(time.Hour)
	s.emptyKeepers(outsider, outsider.Heal)
	equal(t, "the hold, drained and retired", fmt.Sprint(s.report.Hold, " ", len(s.report.Drained.Members()), len(s.report.Retired.Members())), "docking 1 1")
}

func TestAMachineThatMissedAHoldsEndDoesNotBringItBack(t *testing.T) {
	t.Parallel()
	s, outsider := withOldControls(t)
	s.holdAll("docking")
	outsider.Partition()
	s.holdAll("")
	s.emptyKeepers(outsider, outsider.Heal)
	equal(t, "the hold", s.report.Hold, "")
}

func TestAMachineThatKnowsALaterHoldThanTheGroundKeepsItOrNamesItAsLost(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		s, outsider := withOldControls(t)
		s.holdAll("an experiment")
		heard := s.report
		s.holdAll("docking")
		if late {
			outsider.Partition()
		}
		s.emptyKeepersAfter(heard, outsider, func() {})
		outsider.Heal()
		if s.Run(time.Hour); late {
			equal(t, "the hold", s.report.Hold, "an experiment")
			contains(t, s.losses(), "(docking) was lost")
		} else {
			equal(t, "the hold, and losses", s.report.Hold+s.losses(), "docking")
		}
	}
}

// An answer in the clear has no reasons.
func TestAMachinesOwnCopyOfAHoldOutranksTheGrounds(t *testing.T) {
	t.Parallel()
	for reason := range 8 { // whichever sum is higher
		s, outsider := withOldControls(t)
		s.holdAll("docking")
		heard := s.report
		heard.Hold = fmt.Sprint(reason)
		s.emptyKeepersAfter(heard, outsider, func() {})
		equal(t, "the hold", s.report.Hold, "docking")
	}
}

// A ground replica on 1.0 drops the last change when it stores a report.
func TestAHoldThatTheGroundCannotDateOutlivesAMachinesReturn(t *testing.T) {
	t.Parallel()
	s, outsider := withOldControls(t)
	outsider.Partition()
	s.holdAll("docking")
	heard := s.report
	heard.Controls = message.Change{}
	s.emptyKeepersAfter(heard, outsider, func() {})
	outsider.Heal()
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "docking")
}

func TestAnOverrideOnAnOldDiskKeepsTheHoldThatTheGroundKnows(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	old := s.controllers[0].Disk().Snapshot()
	s.machines[0].powerOff()
	s.Run(time.Hour)
	s.holdAll("docking")
	answer := answerAfter(s.report)
	s.powerCut()
	s.controllers[0].Disk().Restore(old)
	s.controllers[1].wipe()
	for _, m := range []*member{s.controllers[0].member, s.controllers[1].member, s.machines[0].member} {
		m.Start()
	}
	s.Run(time.Hour)
	answer.Nonce, s.report = s.epochRequest.Nonce, message.Report{}
	s.tell(message.KindEpoch, answer)
	s.Run(time.Minute)
	equal(t, "the refusal", s.overrideAt(0), nil)
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "docking")
}

func TestAnOldHoldDoesNotReturnThoughTheGroundKnewOfNoKeepers(t *testing.T) {
	t.Parallel()
	s, outsider := withOldControls(t)
	s.holdAll("docking")
	outsider.Partition()
	s.emptyKeepersAfter(message.Report{Epoch: 1}, outsider, func() {})
	outsider.Heal()
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "")
	contains(t, s.losses(), "(docking) was lost")
}
