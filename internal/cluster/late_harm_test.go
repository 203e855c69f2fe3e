package cluster

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// crashLate switches off each machine 20 minutes after it starts release b, and lists them.
func (s *rig) crashLate() []int { return s.crashFirst(len(s.machines)) }

func (s *rig) crashFirst(most int) []int {
	crashed := map[int]bool{}
	s.RunUntil(6*time.Hour, func() bool {
		for _, p := range s.instancesOf("b") {
			if !crashed[p.machine] && len(crashed) < most {
				crashed[p.machine] = true
				s.After(20*time.Minute, s.machines[p.machine].powerOff)
			}
		}
		return false
	})
	return slices.Sorted(maps.Keys(crashed))
}

func (s *rig) cutPowerOf(instances []*program) {
	for _, p := range instances {
		s.machines[p.machine].powerOff()
	}
	s.Run(10 * time.Minute)
}

func TestReleaseThatBringsMachinesDownAfterItsProofStopsSpreading(t *testing.T) {
	t.Parallel()
	for replicas, most := range map[spec.Replicas]int{1: 3, 3: 6} {
		s := installed(t, 20)
		next := intent(2, "b")
		next.Spec.Replicas = replicas
		s.deploy(next)
		equal(t, "machines brought down", len(s.crashLate()), most)
		s.restartLeader()
		equal(t, "machines brought down under the next leader", len(s.crashLate()), 0)
		contains(t, s.status().Note, "went silent soon after they started this release")
	}
}

func TestALoneReplicaStopsSpreadingThoughEachLossHasANewLeader(t *testing.T) {
	t.Parallel()
	s := installed(t, 20)
	next := intent(2, "b")
	next.Spec.Replicas = 1
	s.install(next)
	crashed := 0
	for ; crashed < 10 && len(s.instancesOf("b")) > 0; crashed++ {
		s.cutPowerOf(s.instancesOf("b"))
		s.restartLeader()
	}
	equal(t, "machines brought down", crashed, 3)
}

func TestALeaderThatTakesOfficeBetweenTheLossesGoesOnCounting(t *testing.T) {
	t.Parallel()
	s := installed(t, 20)
	s.deploy(intent(2, "b"))
	s.After(35*time.Minute, func() {
		leader := s.leader()
		leader.Kill()
		s.After(time.Minute, leader.Start)
	})
	equal(t, "the machines that 3 replicas brought down", len(s.crashLate()), 6)
}

func TestAReleaseThatWasWithheldGoesOnOnceItsCauseHasGone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		end     func(s *rig, crashed []int)
		running string
	}{
		"a deploy":           {func(s *rig, _ []int) { s.install(intent(3, "c")) }, "c c c"},
		"a machine's return": {func(s *rig, crashed []int) { s.machines[crashed[0]].Host.Start() }, "b"},
		"the power's return": {func(s *rig, crashed []int) {
			for _, index := range crashed[3:] {
				s.machines[index].Host.Start()
			}
		}, "b b b"},
		"retirements": {func(s *rig, crashed []int) {
			for at, index := range crashed[3:] {
				s.ask(message.Request{ID: uint64(at + 1), Action: message.Retire, Machine: index})
			}
		}, "b b b"},
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 20)
			s.deploy(intent(2, "b"))
			c.end(s, s.crashLate())
			s.Run(time.Hour)
			s.expectRunning(c.running)
		})
	}
}

// Up to the replacement, the leader sees here just what it sees of a release that brings machines down.
func TestReplicasAreReplacedIfTheirRackFailsSoonAfterARollout(t *testing.T) {
	t.Parallel()
	s := installed(t, 8)
	s.install(intent(2, "b"))
	s.Run(20 * time.Minute)
	s.cutPowerOf(s.instances(web))
	s.expectRunning("b b b")

	s = installed(t, 8)
	s.deploy(intent(2, "b"))
	equal(t, "the machines that fail at the very same times", len(s.crashFirst(3)), 3)
	s.expectRunning("b b b")
}

func TestLossesThatAreNoSignOfTheReleaseWithholdNothing(t *testing.T) {
	t.Parallel()
	t.Run("each long after its start", func(t *testing.T) {
		s := installed(t, 20)
		for range 4 {
			s.Run(25 * time.Hour)
			s.cutPowerOf(s.instances(web))
			s.expectRunning("a a a")
		}
	})
	t.Run("as many among other machines", func(t *testing.T) {
		s := installed(t, 30)
		for round := range 4 {
			for _, idle := range s.machines[27-3*round : 30-3*round] {
				idle.powerOff()
			}
			s.cutPowerOf(s.instances(web))
			s.expectRunning("a a a")
		}
	})
}
