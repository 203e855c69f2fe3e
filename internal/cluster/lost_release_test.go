package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

// loseBegunRelease empties the controllers once generation 2 has begun, and before any machine
// has its release. Nothing is sent again, as by a ground that was restored from before it.
func loseBegunRelease(t *testing.T, begun message.Intent) *site {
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

func TestKnownBugARolloutWhoseReleaseNoDiskHasNeverEnds(t *testing.T) {
	s := loseBegunRelease(t, hookless(2, "b"))
	knownbug.Shows(t, func() error {
		if status := s.status(); !status.State.Settled() {
			return fmt.Errorf("after a day, generation %d is %v: %s", status.Generation, status.State, status.Note)
		}
		return nil
	})
}

func TestANewerDeployGetsPastARolloutWhoseReleaseNoDiskHas(t *testing.T) {
	for name, begun := range map[string]message.Intent{"with a hook": intent(2, "b"), "without": hookless(2, "b")} {
		t.Run(name, func(t *testing.T) {
			s := loseBegunRelease(t, begun)
			s.install(intent(3, "c"))
			s.expectRunning("c c c")
		})
	}
}
