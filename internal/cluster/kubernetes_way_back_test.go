package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAProbationKeepsWhatItsFallbackHasInKubernetes(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"passes", "is displaced", "stays there"} {
		s := newSite(t, 1, 4)
		s.install(manifests(1, "a"))
		next := onProbation(2, "b", 4)
		if ending == "stays there" {
			next = manifests(2, "b")
			next.Spec.Rollout.Probation = spec.Duration(time.Hour)
		}
		s.install(next)
		letGo := func() bool { return len(s.outside.withdrawals) > 0 || slices.Contains(s.outside.confirmed, 2) }
		s.Run(10 * time.Minute)
		equal(t, ending+": whether it has let go on probation", letGo(), false)
		if ending == "is displaced" {
			s.machines[1].powerOff()
			s.install(stateless(3, 1))
		}
		s.Run(2 * time.Hour)
		equal(t, ending+": whether it has let go at last", letGo(), true)
	}
}

func TestAGroupKeepsWhatItsMembersHaveInKubernetes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		front     string
		hasClaims bool
		want      string
	}{{"fine", false, "running true"}, {"sick", false, "failed false"}, {"sick", true, "running true"}} {
		s := newSite(t, 1, 4)
		s.install(manifests(1, "a"))
		back, front := manifests(2, "b"), intent(2, "front", "APP="+c.front)
		back.Ties.Group, back.Spec.Derived.HasClaims = spec.Needs{"front": 2}, c.hasClaims
		front.App, front.Ties = "front", message.Ties{Awaits: spec.Needs{web: 2}, Group: spec.Needs{web: 2}}
		s.deploy(front)
		s.deploy(back)
		s.await("its instance", func() bool { return s.running() == "b" })
		own := s.instances(web)[0].ID
		s.Run(6 * time.Hour)
		equal(t, fmt.Sprint(c), fmt.Sprint(s.status().State, slices.Contains(s.outside.confirmedIDs, own)), c.want)
	}
}

func TestEachWayBackOutOfKubernetesGivesBack(t *testing.T) {
	t.Parallel()
	rollback := stateless(3, 1)
	rollback.Rollback = true
	for name, c := range map[string]struct {
		last message.Intent
		want bool
	}{
		"a removal":         {message.Intent{App: web, Generation: 3, Remove: true}, false},
		"an undone install": {message.Intent{App: web, Generation: 3, Remove: true, Ties: message.Ties{GivesBack: true}}, true},
		"a deploy":          {stateless(3, 1), false},
		"a rollback":        {rollback, true},
	} {
		s := newSite(t, 1, 4)
		s.install(stateless(1, 1))
		s.install(manifests(2, "b"))
		s.deploy(c.last)
		s.Run(time.Hour)
		equal(t, name, fmt.Sprint(slices.Compact(s.outside.givesBack), slices.Compact(s.outside.undoes)), fmt.Sprintf("[%v] [false]", c.want))
	}
}
