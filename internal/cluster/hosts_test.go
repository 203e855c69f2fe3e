package cluster

import (
	"fmt"
	"testing"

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
