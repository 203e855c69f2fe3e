package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// slowToProve is surging with an hour of minHealthy.
func slowToProve(generation uint64, release string, replicas, surge int) message.Intent {
	in := unhooked(surging(generation, release, replicas, surge))
	in.Spec.Rollout.MinHealthy = spec.Duration(time.Hour)
	return in
}

func TestGoingBackWaitsOutNoLongProof(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"rollback", "revert"} {
		for _, c := range []struct{ good, bad, surge int }{{1, 1, 1}, {3, 3, 1}, {3, 3, 3}, {2, 3, 0}, {1, 3, 0}, {1, 3, 1}} {
			s, good, bad := newSite(t, 1, 3), slowToProve(1, "a", c.good, c.surge), slowToProve(2, "b", c.bad, c.surge)
			for _, in := range []message.Intent{good, bad} {
				s.deploy(in)
				s.Run(5 * time.Hour)
				s.expect(in.Generation, message.Running)
			}
			good.Generation, good.Rollback = 3, true
			if way == "rollback" {
				s.deploy(good)
			} else {
				equal(t, "the crew's answer", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 2, "it is wrong", done) }), nil)
			}
			s.Run(2 * time.Minute)
			equal(t, fmt.Sprint("the bad instances after a ", way, " of ", c), len(s.instancesOf("b")), 0)
		}
	}
}

func TestAMachineThatKeepsRebootingHoldsNoRolloutUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(unhooked(surging(1, "a", 3, 0)))
	flapper := s.machines[2]
	flapper.powerOff()
	s.Run(time.Minute)
	s.deploy(unhooked(surging(2, "b", 3, 0)))
	for range 8 {
		flapper.Host.Start()
		s.Run(15 * time.Second)
		flapper.powerOff()
		s.Run(80 * time.Second)
	}
	s.expectRunning("b b")
}
