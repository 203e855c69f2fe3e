package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAFailureGivesItsCauseAsACode(t *testing.T) {
	t.Parallel()
	unreadable := intent(2, "b")
	unreadable.Spec.Sealed = map[string][]byte{"KEY": []byte("for another cluster")}
	for name, c := range map[string]struct {
		fail  func(*rig)
		cause message.Cause
	}{
		"a crash":              {func(s *rig) { s.deploy(intent(2, "b", "APP=crash")) }, message.InRollout},
		"a hook":               {func(s *rig) { s.deploy(intent(2, "b", "HOOK=fail")) }, message.InHook},
		"a hook, held":         {func(s *rig) { s.deploy(holding(intent(2, "b", "HOOK=fail"))) }, message.InHook},
		"a job":                {func(s *rig) { s.deploy(job(2, "", "HOOK=fail")) }, message.InRollout},
		"the crew":             {func(s *rig) { s.install(intent(2, "b")); s.revert() }, message.ByCrew},
		"an unreadable secret": {func(s *rig) { s.deploy(unreadable) }, message.Untried},
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			c.fail(s)
			s.expect(2, message.Failed)
			equal(t, "the causes in the status and the outcome", [2]message.Cause{s.status().Cause, s.outcomes[2].Cause}, [2]message.Cause{c.cause, c.cause})
			s.wipeControllers()
			s.Run(time.Hour)
			equal(t, "the same after a lost log", [2]message.Cause{s.status().Cause, s.outcomes[2].Cause}, [2]message.Cause{c.cause, c.cause})
			s.install(intent(3, "c"))
			equal(t, "the causes of the next generation", s.status().Cause|s.outcomes[3].Cause, 0)
		})
	}
}
