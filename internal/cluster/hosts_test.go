package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARenamedMachineIsListedByItsNewName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	for generation, name := range []string{"as-imaged", "as-installed"} {
		next := intent(uint64(generation+1), name)
		next.Spec.Replicas, next.Spec.Discover, s.machines[0].name = 1, []string{web}, name
		s.install(next)
		equal(t, "addresses", s.machines[0].services[web], name+":8000")
	}
}

func TestAThirdReleaseFitsWhereTwoDo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	for _, m := range s.machines {
		m.room = 2
	}
	for generation := range uint64(4) {
		s.install(intent(generation+1, fmt.Sprint(generation)))
	}
	s.expectRunning("3 3 3")
}

func TestAPercentageOfTheReplicasIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 10)
	for generation, release := range []string{"a", "b"} {
		next := intent(uint64(generation+1), release)
		next.Spec.Replicas, next.Spec.Rollout.MaxUnavailable, s.fewest = spec.All, spec.Percent(35), 10
		s.install(next)
	}
	equal(t, "the fewest healthy", s.fewest, 7)
}

func TestAnAppsUsersAreToldEveryAddressOfItsMachines(t *testing.T) {
	t.Parallel()
	s, next := newSite(t, 1, 2), intent(1, "a")
	next.Spec.Replicas, next.Spec.Discover = 2, []string{web}
	s.install(next)
	expect := func(machine int, addresses []string, want string) {
		t.Helper()
		m := s.machines[machine]
		m.Process().Post(func() { m.agent.SetAddresses(addresses) })
		s.Run(time.Minute)
		equal(t, "the senders", s.machines[0].senders, want)
	}
	expect(0, []string{"10.0.0.1", "127.0.0.1"}, "")
	expect(1, []string{"10.0.0.2", "127.0.0.1"}, "10.0.0.1 10.0.0.2 127.0.0.1")
	s.leader().Kill()
	expect(1, []string{"10.0.0.3"}, "10.0.0.1 10.0.0.3 127.0.0.1")
	expect(1, nil, "")
}

func TestARollbackTakesTheRoomOfAnotherAppsEarlierRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	deploy := func(app string, generation uint64, release string, rollback bool) {
		next := intent(generation, release)
		next.App, next.Spec.Replicas, next.Rollback = app, 1, rollback
		s.deploy(next)
		s.Run(10 * time.Minute)
	}
	deploy("radar", 1, "x", false)
	deploy("radar", 2, "y", false)
	s.machines[0].room = 2
	if deploy(web, 1, "a", false); !s.machines[0].whole[releaseOf("x")] {
		t.Fatal("a routine deploy has taken the release that a rollback needs")
	}
	s.machines[0].room = 3
	s.expect(1, message.Running)
	deploy(web, 2, "b", true)
	s.expect(2, message.Running)
}

func TestAControllerKeepsNoReleaseForAPeerThatIsLateInDeletingIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.install(intent(2, "b"))
	s.Run(time.Minute)
	leader := s.leader()
	late := slices.IndexFunc(leader.holdings.peers[:], func(p *peerState) bool { return p != nil })
	listed := *leader.holdings.peers[late]
	s.install(intent(3, "c"))
	leader.holdings.hear(lan.Replica(late), &listed)
	if leader.holdings.refresh(); !slices.Contains(listed.Held, releaseOf("a")) || leader.whole[releaseOf("a")] {
		t.Errorf("the peer lists %v, and the leader has %v", listed.Held, leader.Releases())
	}
}
