package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// forgetUnder wipes a small site's only controller while its machines run on, and answers its request.
func (s *rig) forgetUnder(floor message.Floor) {
	s.t.Helper()
	answer := answerAfter(s.report)
	s.epochRequest = message.EpochRequest{}
	s.controllers[0].wipe()
	s.controllers[0].Start()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer.Nonce, answer.Request, answer.Floors = s.epochRequest.Nonce, 9, []message.Floor{floor}
	s.tell(message.KindEpoch, answer)
	s.Run(time.Hour)
}

func TestAForgottenRestartRestartsNothing(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]message.Intent{"stateless": unhooked(stateless(2, 2)), "stateful": unhooked(stateful(2, 2))} {
		t.Run(name, func(t *testing.T) {
			s := smallSite(t, 1, 3)
			s.install(running)
			s.ask(message.Request{ID: 1, Action: message.Restart, App: web})
			starts := len(s.starts)
			s.forgetUnder(message.Floor{App: web, Generation: 2, Reported: 2, Settled: 2, Good: &running})
			s.install(running)
			for _, m := range s.machines {
				m.Kill()
				m.Host.Start()
			}
			s.Run(time.Hour)
			equal(t, "the starts, and the healthy", fmt.Sprint(len(s.starts)-starts, s.status().Healthy), "0 2")
			equal(t, "the next request's problem", s.ask(message.Request{ID: 10, Action: message.Restart, App: web}).Problem, "")
			equal(t, "the starts for that", len(s.starts)-starts, 2)
		})
	}
}

func TestAnInstanceThatMissedItsReplacementStopsBelowAFloor(t *testing.T) {
	t.Parallel()
	s, good, staged := smallSite(t, 1, 2), unhooked(stateful(3, 2)), unhooked(stateful(4, 2))
	s.install(unhooked(stateful(2, 2)))
	s.machines[1].Kill()
	s.install(good)
	s.forgetUnder(message.Floor{App: web, Generation: 4, Reported: 3, Settled: 3, Good: &good})
	staged.NotBefore = s.leader().now() + 7*24*3600
	s.deploy(staged)
	s.holdAll("docking")
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "the instances under a hold", len(s.instances(web)), 2)
	s.holdAll("")
	s.Run(time.Hour)
	s.expectRunning("3")
}

func TestTheLastInstanceBelowAFloorWaitsForItsReplacementsRelease(t *testing.T) {
	t.Parallel()
	s, good := smallSite(t, 1, 2), unhooked(stateless(3, 2))
	s.install(unhooked(stateless(2, 2)))
	s.machines[1].Kill()
	s.install(good)
	s.machines[0].powerOff()
	clear(s.machines[0].whole)
	s.machines[0].Host.Start()
	s.machines[1].Host.Start()
	s.forgetUnder(message.Floor{App: web, Generation: 3, Reported: 3, Settled: 3, Good: &good})
	s.send(good)
	s.Run(time.Hour)
	s.expectRunning("2")
	s.build(good.Release)
	s.Run(time.Hour)
	s.expectRunning("3 3")
}

func TestAStoppedReplicasOlderDataIsNamedAndWaitsForADecision(t *testing.T) {
	t.Parallel()
	for _, action := range []message.Action{message.Adopt, message.Discard} {
		s, two := smallSite(t, 1, 3), unhooked(stateful(2, 2))
		s.install(two)
		left := s.host(1)
		floor, writer := message.Floor{App: web, Generation: 3, Reported: 2, Settled: 2, Good: &two, Homes: 2}, left.writer
		floor.Vacated.Add(left.index)
		s.lostUnder(floor)
		s.install(unhooked(stateful(3, 1)))
		s.Run(time.Hour)
		contains(t, s.losses(), fmt.Sprintf("replica 1, on machine %d, may be an older copy", left.index))
		equal(t, "the losses, and the doubts", fmt.Sprint(len(s.report.Losses), s.doubts()), "1")
		s.deploy(unhooked(stateful(4, 2)))
		s.Run(time.Hour)
		equal(t, "the instances, and the doubts", fmt.Sprint(len(s.instances(web)), " ", s.doubts()), fmt.Sprintf("1 1@%d left; ", left.index))
		equal(t, "the problem", s.decide(action, left.index, nil), "")
		s.expect(4, message.Running)
		equal(t, "whether it runs on that data", s.instances(web)[1].found == writer, action == message.Adopt)
	}
}

func TestAForgottenSuccessIsNotJudgedAgain(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]message.Intent{"its hook": intent(2, "b"), "an instance that fails now": unhooked(intent(2, "b", "APP=crash"))} {
		for succeeded, want := range map[uint64]message.State{1: message.Failed, 2: message.Running} {
			t.Run(fmt.Sprint(name, ", ", want), func(t *testing.T) {
				s := smallSite(t, 1, 1)
				s.lostUnder(message.Floor{App: web, Generation: 2, Reported: 1, Settled: 1, Good: new(intent(1, "a"))})
				s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Succeeded: map[string]uint64{web: succeeded}})
				s.build(releaseOf("a"))
				s.deploy(next)
				s.expect(2, want)
			})
		}
	}
}

func TestAMachineRemembersASuccessThatTheGroundHasNotHeardOf(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 2)
	s.install(intent(2, "b"))
	s.lostUnder(message.Floor{App: web, Generation: 2, Reported: 1, Settled: 1, Good: new(intent(1, "a"))})
	s.install(intent(2, "b"))
	equal(t, "the hooks", len(s.hooks), 2)
}
