package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// onTrialOutside has generation 2 applied by machine 1, and unproven for an hour.
func onTrialOutside(t *testing.T, machines int) *rig {
	s := newSite(t, 1, machines)
	s.install(manifests(1, "a"))
	next := manifests(2, "b")
	next.Spec.Rollout.MinHealthy = spec.Duration(time.Hour)
	s.deploy(next)
	s.await("the new instance", func() bool { return s.running() == "b" })
	s.Run(time.Minute)
	return s
}

func TestTheLossOfAMachineTurnsNoRolloutBackOutside(t *testing.T) {
	t.Parallel()
	for lost := 1; lost <= 2; lost++ {
		s := onTrialOutside(t, 6)
		for range lost {
			s.host(0).powerOff()
			s.Run(10 * time.Minute)
		}
		s.expect(2, message.Running)
		s.expectNoStart("a", 2)
	}
}

func TestAHoldTurnsNoRolloutBackOutside(t *testing.T) {
	t.Parallel()
	s := onTrialOutside(t, 4)
	s.holdAll("a spacewalk")
	s.machines[1].powerOff()
	s.Run(time.Hour)
	s.holdAll("")
	s.expect(2, message.Running)
	s.expectNoStart("a", 2)
}

func TestAMachineThatReturnsTurnsNoRolloutBackOutside(t *testing.T) {
	t.Parallel()
	for onFailure, want := range map[spec.OnFailure]string{spec.Revert: "a", spec.Hold: "b"} {
		s := newSite(t, 1, 4)
		s.install(manifests(1, "a"))
		s.machines[1].powerOff()
		next := manifests(2, "b", "APP=sick")
		next.Spec.Rollout.Deadline, next.Spec.Rollout.OnFailure = spec.Duration(time.Hour), onFailure
		s.deploy(next)
		s.await("the new instance", func() bool { return s.running() == "b" })
		s.holdAll("a spacewalk")
		s.machines[1].Host.Start()
		s.Run(30 * time.Minute)
		s.expectNoStart("a", 2)
		s.expect(2, message.Failed)
		s.Run(time.Hour)
		equal(t, fmt.Sprint("what runs after ", onFailure), s.running(), want)
	}
}

func TestAnInstanceKnowsWhetherItIsARevert(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.deploy(manifests(2, "b", "APP=crash"))
	s.expect(2, message.Failed)
	s.install(intent(3, "c"))
	equal(t, "the crew's answer", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 3, "slow", done) }), nil)
	s.expect(3, message.Failed)
	s.expectRunning("a")
	for _, p := range s.starts {
		equal(t, fmt.Sprint("whether it reverts generation ", p.Generation), p.Reverts, p.Generation > 1 && p.Release == releaseOf("a"))
		if p.Generation < 3 { // the crew's revert leaves a version that was good
			equal(t, fmt.Sprint("whether it is already good in generation ", p.Generation), p.Good, p.Reverts)
		}
	}
}

func TestAMoveToKubernetesWaitsWhileItsOnlyMachineIsDrained(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateless(1, 1))
	s.assign(message.Drain, 1)
	s.deploy(manifests(2, "b"))
	s.Run(time.Hour)
	equal(t, "whether it waits, and the starts", fmt.Sprint(s.status().Stuck, len(s.starts)), "true 1")
	s.assign(message.Enlist, 1)
	s.expect(2, message.Running)
}
