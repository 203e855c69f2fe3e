package cluster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// withOldControls has a machine that is no keeper, and has heard of a hold that was lifted.
func withOldControls(t *testing.T) (*site, *fakeRuntime) {
	s := installed(t, mostMachineKeepers+1)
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

func (s *site) holdAll(reason string) {
	s.t.Helper()
	equal(s.t, "the crew's answer", s.crew(func(c *Controller, done func(error)) { c.Hold("", reason, done) }), nil)
	s.Run(time.Minute)
}

// emptyKeepers wipes all but the outsider, and answers as the ground would.
func (s *site) emptyKeepers(outsider *fakeRuntime, then func()) {
	s.t.Helper()
	epoch := message.Epoch{Epoch: s.report.Epoch + 1, Keepers: s.report.Keepers}
	if s.report.Hold != "" {
		epoch.Holds = map[string]string{"": s.report.Hold}
	}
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
	s, outsider := withOldControls(t)
	s.holdAll("docking")
	s.emptyKeepers(outsider, func() {})
	equal(t, "the hold", s.report.Hold, "docking")
}

func TestAMachineThatReturnsWithOldControlsLiftsNoHold(t *testing.T) {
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

// The ground's copy has no revision, so it cannot be told from one that is older than the machine's.
func TestAHoldOutlivesEveryKeeperThoughAMachineThatMissedItReturnsWithThem(t *testing.T) {
	s, outsider := withOldControls(t)
	outsider.Partition()
	s.holdAll("docking")
	s.emptyKeepers(outsider, outsider.Heal)
	knownbug.Shows(t, func() error {
		if s.report.Hold == "" {
			return errors.New("the hold is gone")
		}
		return nil
	})
}
