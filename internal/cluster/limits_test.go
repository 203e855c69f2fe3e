package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAHooksTimeoutOutlastsItsAgent(t *testing.T) {
	t.Parallel()
	s, next := newSite(t, 1, 1), intent(1, "a", "HOOK=slow")
	next.Spec.Hooks.Timeout = spec.Duration(15 * time.Minute)
	s.deploy(next)
	s.Run(10 * time.Minute)
	s.machines[0].Kill()
	s.machines[0].Host.Start()
	s.expect(1, message.Failed)
	contains(t, fmt.Sprintf("%+v", s.status()), "still running after 15m")
}

func TestAReleaseThatLosesItsHealthPastTheDeadlineIsSaidTo(t *testing.T) {
	t.Parallel()
	s, next := newSite(t, 1, 1), stateless(1, 1)
	next.Spec.Rollout.MinHealthy, next.Spec.Rollout.Deadline = spec.Duration(10*time.Minute), spec.Duration(5*time.Minute)
	s.deploy(next)
	s.Run(7 * time.Minute)
	s.machines[0].events(agent.Event{ID: s.instances(web)[0].ID, Problem: "a check timed out"})
	s.expect(1, message.Failed)
	contains(t, fmt.Sprintf("%+v", s.status()), "did not stay healthy for 10m0s")
}
