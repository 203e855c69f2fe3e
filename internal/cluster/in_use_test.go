package cluster

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// failsAndHolds is a generation whose hook fails, and which is left in place.
func failsAndHolds(generation uint64) message.Intent {
	failing := intent(generation, "b", "HOOK=fail")
	failing.Spec.Rollout.OnFailure = spec.Hold
	return failing
}

func TestASiteReportsTheLossOfEveryReleaseThatItRunsFrom(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		play func(s *rig)
		lost string
	}{
		"after a return to the last good one": {func(s *rig) {
			s.install(message.Intent{App: web, Generation: 2, Rollback: true, LastGood: true})
		}, "a"},
		"under a failure that is held": {func(s *rig) {
			s.deploy(using(failsAndHolds(2), model))
			s.expect(2, message.Failed)
		}, "a"},
		"while a newer one waits": {func(s *rig) {
			next := intent(2, "b")
			next.Paused = true
			s.deploy(next)
		}, "a"},
		"of Files that were removed": {func(s *rig) {
			s.deploy(message.Intent{App: model, Generation: 2, Remove: true})
		}, "m1"},
	} {
		s := withModel(t, intent(1, "a"))
		for _, controller := range s.controllers {
			controller.SetLevel(level.Top)
		}
		c.play(s)
		s.Run(time.Hour)
		lost := releaseOf(c.lost)
		if listed := slices.Contains(s.report.InUse, lost.Short()); listed != (c.lost == "m1") {
			t.Errorf("%s: while it is whole, the report has %v in use", name, s.report.InUse)
		}
		for _, m := range s.members {
			delete(m.whole, lost)
			m.changed()
		}
		s.Run(time.Hour)
		if len(s.report.Damage) != 1 || s.report.Damage[0].Release != lost || !slices.Equal(s.report.InUse, []digest.Short{lost.Short()}) {
			t.Errorf("%s: the report has %v damaged, and %v in use", name, s.report.Damage, s.report.InUse)
		}
	}
}

func TestAnAppKeepsNoMoreReleasesThanTheGroundCounts(t *testing.T) {
	t.Parallel()
	pileBehindAHook(t, false)
	pileBehindAHook(t, true)
}

func pileBehindAHook(t *testing.T, pauses bool) {
	t.Helper()
	s := newSite(t, 1, 3)
	releases := []string{"a", "b", "c", "d", "e", "f"}
	for i, release := range releases {
		next := intent(uint64(i+1), release)
		if i > 0 {
			next.Keep = []digest.Short{releaseOf(releases[i-1]).Short()}
		}
		if next.Paused = pauses && i > 3; i == 2 {
			next.Spec.Env["HOOK"], next.Spec.Hooks.Timeout = "slow", spec.Duration(time.Hour)
		}
		s.deploy(next)
		s.Run(2 * time.Minute)
		if len(s.report.Held) != min(i+1, message.BaseCopies) {
			t.Fatalf("after %d deploys, it holds %d releases", i+1, len(s.report.Held))
		}
	}
	equal(t, "the generation that is still in its hook", s.status().Generation, 3)
	equal(t, "the last good release stays", slices.Contains(s.report.Held, releaseOf("b").Short()), true)
}
