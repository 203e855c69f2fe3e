package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestEveryControllerKnowsThatAHoldStopsARolloutAndNotItsRevert(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	hold := func(reason string) {
		equal(t, "the hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", reason, done) }), nil)
	}
	expectHeld := func(when string, want bool) {
		s.Run(5 * time.Second)
		for _, c := range s.controllers {
			equal(t, "held "+when, c.Held(web), want)
		}
	}
	s.deploy(intent(2, "b", "APP=sick"))
	s.await("the trial", func() bool { return s.running() != "a a a" })
	expectHeld("with no hold", false)
	hold("docking")
	expectHeld("in the rollout", true)
	s.expect(2, message.Failed)
	expectHeld("once it has failed", false)
}
