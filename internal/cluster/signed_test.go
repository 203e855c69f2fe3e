package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAPrivilegedAppBeginsOnlyIfItIsSigned(t *testing.T) {
	t.Parallel()
	privileged := func(generation uint64, release, signature string) message.Intent {
		next := intent(generation, release)
		next.Spec.Devices, next.Spec.Signature = []string{"/dev/null"}, []byte(signature)
		return next
	}
	for _, onFailure := range []spec.OnFailure{spec.Revert, spec.Hold} {
		s := installed(t, 3)
		s.install(privileged(2, "b", ""))
		for _, c := range s.controllers {
			c.config.CheckSigned = func(_ string, _ digest.Sum, app spec.App) error {
				if string(app.Signature) != "good" {
					return errors.New("it is not signed")
				}
				return nil
			}
		}
		starts, hooks := len(s.starts), len(s.hooks)
		unsigned := privileged(3, "c", "")
		unsigned.Spec.Rollout.OnFailure = onFailure
		s.deploy(unsigned)
		s.expect(3, message.Failed)
		contains(t, s.outcomes[3].Note, "not signed")
		s.Run(10 * time.Minute)
		equal(t, "starts and hooks", len(s.starts)+len(s.hooks), starts+hooks)
		s.expectRunning("b b b")

		// What was good before the rule still heals, and can be returned to.
		s.install(privileged(4, "b", ""))
		s.machines[0].Kill()
		s.machines[0].Host.Start()
		s.Run(10 * time.Minute)
		s.expectRunning("b b b")

		s.install(privileged(5, "d", "good"))
		s.expectRunning("d d d")
	}
}
