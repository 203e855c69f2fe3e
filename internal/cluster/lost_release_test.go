package cluster

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// loseBegunRelease empties the controllers once generation 2 has begun, and before any machine
// has its release. Nothing is sent again, as by a ground that was restored from before it.
func loseBegunRelease(t *testing.T, begun message.Intent) *rig {
	s := installed(t, 3)
	for _, m := range s.machines {
		m.full = true
	}
	s.deploy(begun)
	s.Run(time.Minute)
	equal(t, "the generation that began", s.status().Generation, 2)
	s.wipeControllers()
	for _, m := range s.machines {
		m.full = false
	}
	s.Run(24 * time.Hour)
	equal(t, "a disk has the release", slices.ContainsFunc(s.members, func(m *member) bool { return m.Has(begun.Release) }), false)
	s.expectRunning("a a a")
	return s
}

func hookless(generation uint64, release string) message.Intent {
	plain := intent(generation, release)
	plain.Spec.Hooks.BeforeRollout = nil
	return plain
}

func TestARolloutWhoseReleaseNoDiskHasEndsOnTheGroundsWord(t *testing.T) {
	t.Parallel()
	for name, begun := range map[string]message.Intent{"with a hook": intent(2, "b"), "without": hookless(2, "b")} {
		t.Run(name, func(t *testing.T) {
			s := loseBegunRelease(t, begun)
			s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Forgotten: []uint64{1, 3}})
			s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch - 1, Forgotten: []uint64{2}})
			s.Run(24 * time.Hour)
			equal(t, "the state while the ground may still send it", s.status().State, message.RollingOut)
			s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Forgotten: []uint64{2}})
			s.expect(2, message.Failed)
			contains(t, s.outcomes[2].Note, "the ground has lost the generation")
			s.expectRunning("a a a")
		})
	}
}

func TestAGenerationThatTheGroundForgotGoesOnIfTheSiteHasItsRelease(t *testing.T) {
	t.Parallel()
	s := loseBegunRelease(t, hookless(2, "b"))
	for _, c := range s.controllers {
		c.full = true
	}
	s.machines[0].put(releaseOf("b"))
	s.Run(2 * time.Hour)
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Forgotten: []uint64{2}})
	s.expect(2, message.Running)
}

func TestANewerDeployGetsPastARolloutWhoseReleaseNoDiskHas(t *testing.T) {
	t.Parallel()
	for name, begun := range map[string]message.Intent{"with a hook": intent(2, "b"), "without": hookless(2, "b")} {
		t.Run(name, func(t *testing.T) {
			s := loseBegunRelease(t, begun)
			s.install(intent(3, "c"))
			s.expectRunning("c c c")
		})
	}
}
