package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

func (s *rig) follower() *controllerHost {
	return s.controllers[(s.leader().place+1)%len(s.controllers)]
}

func TestAgentIgnoresADeposedLeadersOrders(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	deposed, fence := s.follower(), s.leader().office.Fence
	fence.Term--
	deposed.send(0, order.ToAgent{Hello: &order.Hello{Role: order.Leader, Fence: fence, Seq: 1}})
	deposed.send(0, order.ToAgent{Order: &order.Order{App: web, Seq: 2, Generation: 1, Stop: true}})
	s.Run(time.Hour)
	equal(t, "fewest healthy", s.fewest, 3)
}

func TestDecisionFromAnOldRecordIsNotApplied(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	stale := s.follower().apps[web].Record.Clone()
	s.install(intent(2, "b"))
	stale.Revision++
	s.follower().group.Propose(appsTag, order.Encode(stale), nil)
	s.Run(time.Hour)
	equal(t, "generation", s.leader().apps[web].Record.Generation, 2)
}

func TestControllerThatIsCutOffFromTheKeepersPermitsNothing(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	leader, host := s.leader(), s.host(0)
	for _, m := range s.members {
		if m != leader.member && m != host.member {
			world.Cut(m.Host, leader.Host)
			world.Cut(m.Host, host.Host)
		}
	}
	host.Kill()
	clear(host.programs)
	host.Host.Start()
	s.Run(time.Hour)
	equal(t, "instances", len(host.programs), 0)
}

func TestReplayedIntentDoesNothing(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.deploy(intent(1, "a"))
	s.Run(time.Hour)
	s.expect(2, message.Removed)
	equal(t, "waiting", len(s.status().Waiting), 0)
}

func TestLeadersOfTwoEpochsDoNotNumberTheirOrdersAlike(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for range 3 {
		last := s.leader().sessions[0].greeting
		s.wipeControllers()
		next := s.leader().sessions[0].greeting
		equal(t, "their numbers are far apart", max(last, next)-min(last, next) > 1000, true)
	}
}
