package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

func withStandbys(t *testing.T, seed uint64, machines, standbys int) *rig {
	s := newSiteWith(t, seed, machines, standbys)
	s.install(intent(1, "a"))
	return s
}

func (s *rig) voters() string {
	voters := s.leader().keeper.Seats()
	return fmt.Sprint(voters.Holder(0), voters.Holder(1), voters.Holder(2))
}

func TestStandbyReplacesADeadControllerWithNoWordFromTheGround(t *testing.T) {
	t.Parallel()
	for machines := 1; machines <= 4; machines++ {
		s := withStandbys(t, uint64(machines), machines, 1)
		s.controllers[1].PowerOff()
		s.Run(10 * time.Minute)
		equal(t, "the voters", s.voters(), "0 3 2")
		s.Run(time.Hour)
		contains(t, fmt.Sprint(s.report.Problems), "controller 1 is out of reach")

		s.powerCut()
		for _, m := range s.members {
			if m != s.controllers[1].member {
				m.Start()
			}
		}
		s.install(intent(2, "b"))
		equal(t, "the epoch after a power cut", s.report.Epoch, 1)
		s.controllers[0].PowerOff()
		s.Run(time.Minute)
		s.install(intent(3, "c"))
		equal(t, "hooks, and an epoch request", fmt.Sprint(len(s.hooks), s.epochRequest.Nonce), "3 0")
	}
}

func TestReplacedControllerReturnsAsAStandby(t *testing.T) {
	t.Parallel()
	s := withStandbys(t, 1, 3, 1)
	s.controllers[0].Partition()
	s.Run(10 * time.Minute)
	s.install(intent(2, "b"))
	s.controllers[0].Heal()
	s.Run(time.Hour)
	equal(t, "the voters", s.voters(), "3 1 2")
	s.controllers[2].PowerOff()
	s.Run(10 * time.Minute)
	equal(t, "the voters", s.voters(), "3 1 0")
	s.controllers[1].PowerOff()
	s.install(intent(3, "c"))
}

func TestLastControllerReplacesTheOtherTwo(t *testing.T) {
	t.Parallel()
	s := withStandbys(t, 1, 3, 2)
	s.controllers[0].PowerOff()
	s.controllers[1].PowerOff()
	s.install(intent(2, "b"))
	equal(t, "the voters", s.voters(), "3 4 2")
}

func TestStandbysReplaceAllThreeVoters(t *testing.T) {
	t.Parallel()
	s := withStandbys(t, 1, 3, 2)
	for _, c := range s.controllers[:lan.Replicas] {
		c.PowerOff()
	}
	s.Run(10 * time.Minute)
	s.install(intent(2, "b"))
	equal(t, "the voters, and an epoch request", fmt.Sprint(s.voters(), " ", s.epochRequest.Nonce), "3 4 2 0")
}

func TestStandbyThatIsOnlyCutOffFromTheVotersTakesNoPlace(t *testing.T) {
	t.Parallel()
	s := withStandbys(t, 1, 6, 1)
	for _, c := range s.controllers[:lan.Replicas] {
		world.Cut(c.Host, s.controllers[lan.Replicas].Host)
	}
	s.Run(time.Hour)
	equal(t, "changes of the voters", s.leader().keeper.Site().Voters.Revision, 0)
}

// The site's standing checks do the work, as in TestDrawnFaults.
func TestDrawnFaultsWithStandbys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSiteWith(t, seed, 3, lan.MostControllers-lan.Replicas)
			random := s.NewRand("faults")
			const last = 10
			for generation := uint64(1); generation < last; generation++ {
				s.deploy(intent(generation, fmt.Sprint(generation)))
				for range 2 {
					s.strike(random.IntN(len(s.controllers)), random.IntN(4), time.Duration(random.IntN(20*60))*time.Second)
					s.Run(time.Duration(random.ExpFloat64() * float64(time.Second<<random.IntN(10))))
				}
			}
			s.Run(3 * time.Hour)
			s.deploy(intent(last, "z"))
			s.expect(last, message.Running)
			s.expectRunning("z z z")
		})
	}
}

func TestCopyOfAMachineIsNamedWhileItKeepsTrying(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	leader := s.leader()
	for range 20 {
		leader.Process().Post(func() { leader.NoteCopy(lan.Machine(2), "10.0.0.9") })
		s.Run(10 * time.Second)
	}
	contains(t, fmt.Sprint(s.report.Problems), "two computers have the identity of machine 2; the one at 10.0.0.9")
	s.Run(10 * time.Minute)
	equal(t, "problems once it is off", len(s.report.Problems), 0)
}
