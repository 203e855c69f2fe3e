package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func surging(generation uint64, release string, replicas, surge int, settings ...string) message.Intent {
	in := intent(generation, release, settings...)
	in.Spec.Replicas, in.Spec.Rollout.MaxSurge, in.Spec.Rollout.MinHealthy = spec.Replicas(replicas), spec.Portion(surge), spec.Duration(time.Minute)
	in.Spec.Hooks.OnUnknown = spec.Continue
	return in
}

// withFront gives a site an app on each machine that is told web's addresses.
func withFront(s *rig) *rig {
	front := intent(1, "front")
	front.App, front.Spec.Replicas, front.Spec.Discover = "front", spec.All, []string{web}
	s.deploy(front)
	return s
}

// observeSurge lets time pass, and gives the fewest healthy instances and the most that were alive. The list of addresses must never be empty.
func (s *rig) observeSurge(d time.Duration) string {
	s.t.Helper()
	most := len(s.instances(web))
	s.fewest = most
	if s.RunUntil(d, func() bool {
		most = max(most, len(s.instances(web)))
		return s.machines[0].services[web] == ""
	}) {
		s.t.Fatalf("at %v no address is listed, while %q runs", s.Now(), s.running())
	}
	return fmt.Sprint(s.fewest, " to ", most)
}

func TestASurgeNeverHasFewerInstancesNorMoreThanItMay(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replicas, surge int }{{1, 1}, {3, 1}, {5, 2}} {
		s := withFront(newSite(t, 1, c.replicas))
		s.install(surging(1, "a", c.replicas, 0))
		want := fmt.Sprint(c.replicas, " to ", c.replicas+c.surge)
		s.deploy(surging(2, "b", c.replicas, c.surge))
		equal(t, "instances in an upgrade", s.observeSurge(time.Hour), want)
		back := surging(3, "a", c.replicas, c.surge)
		back.Rollback = true
		s.deploy(back)
		equal(t, "instances in a rollback", s.observeSurge(time.Hour), want)
		equal(t, "the end", fmt.Sprint(s.status().Generation, s.status().State, len(s.instances(web)), len(s.starts)), fmt.Sprint(3, message.Running, c.replicas, 4*c.replicas))
	}
}

func TestASurgeThatFailsLeavesTheOldInstanceUntouched(t *testing.T) {
	t.Parallel()
	for _, flaw := range []string{"APP=crash", "APP=sick"} {
		for _, after := range []time.Duration{2 * time.Second, 4 * time.Second, time.Minute} {
			s := withFront(newSite(t, 1, 1))
			s.install(surging(1, "a", 1, 0))
			before := s.instances(web)
			s.deploy(surging(2, "b", 1, 1, flaw))
			s.observeSurge(after)
			s.deploy(surging(3, "c", 1, 1, flaw))
			s.observeSurge(time.Hour)
			s.expect(3, message.Failed)
			equal(t, "the same instance runs", slices.Equal(before, s.instances(web)), true)
		}
	}
}

func TestASurgeOutlastsItsAgentAndItsLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := withFront(newSite(t, seed, 1))
		s.install(surging(1, "a", 1, 1))
		s.deploy(surging(2, "b", 1, 1))
		victim := []*member{s.machines[0].member, s.machines[0].member, s.leader().member}[seed%3]
		at := time.Duration(seed*seed) * 500 * time.Millisecond
		s.After(at, victim.Kill)
		s.After(at+2*time.Second, victim.Start)
		equal(t, "instances", s.observeSurge(time.Hour), "1 to 2")
		s.expectRunning("b")
	}
}

func TestWhatMayNotOverlapWaitsForBothInstancesOfASurge(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(surging(1, "a", 1, 1))
	s.deploy(surging(2, "b", 1, 1))
	s.await("both", func() bool { return s.running() == "a b" })
	alone := surging(3, "c", 1, 0)
	alone.Rollback = true
	s.deploy(alone)
	s.await("the third", func() bool { return len(s.starts) == 3 })
	s.expectRunning("c")
}

func TestWhatCannotOverlapKeepsToMaxUnavailable(t *testing.T) {
	t.Parallel()
	s, fixed := withFront(newSite(t, 1, 3)), intent(1, "a")
	fixed.Spec.Port = 80
	s.install(fixed)
	s.deploy(surging(2, "b", 3, 3))
	equal(t, "instances", s.observeSurge(time.Hour), "2 to 3")
}

func TestAnOutgoingInstanceKeepsItsAddresses(t *testing.T) {
	t.Parallel()
	s, notes, old, slow := newSite(t, 1, 1), intent(1, "notes"), surging(1, "a", 1, 1), surging(2, "b", 1, 1, "APP=sick")
	notes.App, notes.Spec.Replicas, old.Spec.Discover, slow.Spec.Rollout.Deadline = "notes", 1, []string{"notes"}, spec.Duration(5*time.Hour)
	s.install(old)
	for _, next := range []message.Intent{slow, notes} {
		s.deploy(next)
		s.Run(30 * time.Minute)
	}
	equal(t, "whether its machine has an address", s.machines[0].services["notes"] != "", true)
}
