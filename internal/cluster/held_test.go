package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func holding(next message.Intent) message.Intent {
	next.Spec.Rollout.OnFailure, next.Spec.Hooks.Timeout = spec.Hold, spec.Duration(time.Hour)
	return next
}

func (s *site) startsOf(release string) (count int) {
	for _, p := range s.starts {
		count += oneIf(p.Env["RELEASE"] == release)
	}
	return count
}

func TestUnderHoldNoOldReleaseStartsWhileTheNextHookRuns(t *testing.T) {
	s := newSite(t, 1, 3)
	s.install(holding(stateful(1, 1)))
	s.deploy(holding(stateful(2, 1, "APP=crash")))
	s.expect(2, message.Failed)
	s.install(holding(stateful(3, 1, "HOOK=slow")))
	equal(t, "the starts of the first release", s.startsOf("1"), 1)
}

func TestUnderHoldAReleaseWhoseHookFailedNeverStarts(t *testing.T) {
	s := newSite(t, 1, 3)
	s.deploy(holding(stateful(1, 1, "APP=crash")))
	s.expect(1, message.Failed)
	s.deploy(holding(stateful(2, 1, "HOOK=fail")))
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	equal(t, "the starts of the second release", s.startsOf("2"), 0)
}
