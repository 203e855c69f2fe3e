package cluster

import (
	"fmt"
	"testing"
	"time"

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
