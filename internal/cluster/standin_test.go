package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// withoutReplicaZero has replicas 1 and 2 on the only machines in service. It returns their data.
func withoutReplicaZero(t *testing.T) (s *rig, one, two string) {
	s = newSite(t, 1, 3)
	s.install(stateful(1, 3))
	s.assign(message.Retire, 0)
	return s, s.machines[1].writer, s.machines[2].writer
}

func TestLoweringReplicasGoesOnThoughNoneThatRemainsHasAHome(t *testing.T) {
	t.Parallel()
	same := stateful(1, 1)
	same.Generation = 2
	for _, next := range []message.Intent{stateful(2, 1), same} {
		s, one, two := withoutReplicaZero(t)
		s.deploy(unhooked(next))
		s.runOnce(time.Hour)
		s.expect(2, message.Running)
		equal(t, "the replica, and what it found", s.replicas()+s.instances(web)[0].found, "2=0 ")
		equal(t, "the healthy, and the hooks", fmt.Sprint(s.status().Healthy, len(s.hooks)), "1 1")
		equal(t, "kept and set aside", fmt.Sprint(s.machines[1].writer, s.machines[2].aside), fmt.Sprint(one, []string{two}))
		for _, p := range append(s.starts, s.hooks...) {
			equal(t, "the new generation used replica 1's data", p.Generation == 2 && p.machine == 1, false)
		}
	}
}

func TestALoweringThatFailsOnAStandInSetsNothingAside(t *testing.T) {
	t.Parallel()
	s, one, two := withoutReplicaZero(t)
	s.deploy(unhooked(stateful(2, 1, "APP=crash")))
	s.expect(2, message.Failed)
	s.runOnce(time.Hour)
	s.expectRunning("1 1")
	equal(t, "the data", s.data(), fmt.Sprintf("1: %s; 2: %s; ", one, two))
}

func TestNoReplicaStandsInForOneThatMayYetRun(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 3))
	s.machines[0].powerOff()
	s.deploy(unhooked(stateful(2, 1)))
	s.Run(time.Hour)
	s.expectRunning("1 1")
	s.machines[0].Host.Start()
	s.expect(2, message.Running)
	equal(t, "the replicas", s.replicas(), "0=0 ")

	s = newSite(t, 1, 4)
	s.install(stateful(1, 3))
	s.machines[3].powerOff()
	s.assign(message.Retire, 0)
	s.deploy(unhooked(stateful(2, 1)))
	s.Run(time.Minute)
	s.expectRunning("1 1")
	s.machines[3].Host.Start()
	s.expect(2, message.Running)
	equal(t, "the replicas after a spare machine's reboot", s.replicas(), "3=0 ")
}

func TestAHookOrAJobFailsSoonerThanRunOnAStandIn(t *testing.T) {
	t.Parallel()
	for _, next := range []message.Intent{statefulJob(2, ""), stateful(2, 1)} {
		s, one, two := withoutReplicaZero(t)
		s.deploy(next)
		s.expect(2, message.Failed)
		contains(t, s.outcomes[2].Note, "first lower replicas")
		s.runOnce(time.Hour)
		equal(t, "the hooks and the data", fmt.Sprint(len(s.hooks), " ", s.data()), fmt.Sprintf("1 1: %s; 2: %s; ", one, two))
		s.install(unhooked(stateful(3, 1)))
		next.Generation = 4
		s.install(next)
		equal(t, "the hook's machine, and whether it found replica 2's data", fmt.Sprint(s.hooks[1].machine, s.hooks[1].found == two), "2 false")
	}
}

func TestAGenerationThatFollowsALoweringAtOnceTakesItsStandInsMachine(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(holding(stateful(1, 2)))
	s.assign(message.Retire, 0)
	s.deploy(holding(unhooked(stateful(2, 1))))
	s.await("a healthy stand-in", func() bool { return len(s.instancesOf("2")) == 1 && s.instancesOf("2")[0].healthy })
	s.install(holding(stateful(3, 1)))
	equal(t, "the lowering's outcome, and the replica", fmt.Sprint(s.outcomes[2].State, " ", s.replicas()), "running 1=0 ")
}
