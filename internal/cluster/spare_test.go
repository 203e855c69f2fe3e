package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func (s *rig) revert() {
	s.t.Helper()
	equal(s.t, "the revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "it is slow", done) }), nil)
}

func TestARevertKeepsWhatServesUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, next message.Intent }{
		"other machines": {onMachines(stateless(1, 3), "false"), onMachines(stateless(2, 3), "true")},
		"more replicas":  {stateless(1, 3), stateless(2, 6)},
	} {
		for _, broken := range []bool{false, true} {
			t.Run(fmt.Sprint(name, broken), func(t *testing.T) {
				s := newSite(t, 1, 6)
				s.install(c.first)
				hosts := []*fakeRuntime{s.host(0), s.host(1), s.host(2)}
				s.install(c.next)
				for _, m := range hosts {
					m.data[web+" is spoilt"] = broken
				}
				s.fewest = 6
				s.revert()
				s.expect(2, message.Failed)
				s.Run(time.Hour)
				if s.fewest < 2 {
					t.Errorf("only %d served", s.fewest)
				}
				if !broken {
					s.expectRunning("1 1 1")
				}
				for _, m := range hosts {
					delete(m.data, web+" is spoilt")
				}
				s.install(stateless(3, 3))
				s.expectRunning("3 3 3")
			})
		}
	}
}

func TestADrainDuringARestartKeepsMaxUnavailable(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateless(1, 2))
	s.fewest = 2
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
	s.await("the first stop", func() bool { return s.fewest == 1 })
	drained := s.host(0)
	s.assign(message.Drain, drained.index)
	s.Run(time.Hour)
	s.expectRunning("1 1")
	equal(t, "the fewest healthy, and the programs on the drained machine", fmt.Sprint(s.fewest, len(drained.programs)), "1 0")
}

func TestADrainDuringARolloutToAllKeepsMaxUnavailable(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 6)
	s.install(stateless(1, spec.All))
	s.fewest = 6
	s.deploy(stateless(2, spec.All))
	s.await("the first stop", func() bool { return s.fewest == 5 })
	s.assign(message.Drain, 5)
	down := 0
	s.await("the rollout", func() bool {
		healthy := slices.DeleteFunc(s.instances(web), func(p *program) bool { return !p.healthy || p.machine == 5 })
		down = max(down, 5-len(healthy))
		return s.status().Generation == 2 && s.status().State == message.Running
	})
	s.expectRunning("2 2 2 2 2")
	equal(t, "the most that were down, of the machines that stay", down, 1)
}

// growing has begun a rollout that adds instances, and has yet to prove them.
func growing(t *testing.T, first, next message.Intent) *rig {
	s := newSite(t, 1, 4)
	s.install(first)
	next.Spec.Rollout.MinHealthy, next.Spec.Rollout.MaxUnavailable = next.Spec.Rollout.MinHealthy*6, 2
	s.deploy(next)
	s.await("a new instance", func() bool { return len(s.instances(web)) > 2 })
	s.Run(5 * time.Second)
	return s
}

func TestAHoldStopsNoInstanceThatItsRolloutHasAdded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string][2]message.Intent{
		"stateful":       {stateful(1, 2), stateful(2, 4)},
		"not stateful":   {stateless(1, 2), stateless(2, 4)},
		"other machines": {onMachines(stateless(1, 2), "false"), onMachines(stateless(2, 2), "true")},
	} {
		t.Run(name, func(t *testing.T) {
			s := growing(t, c[0], c[1])
			s.holdWeb("docking")
			before, starts := s.data(), len(s.starts)
			s.fewest = 9
			s.Run(time.Hour)
			equal(t, "the instances, and any starts or stops", fmt.Sprint(s.data(), len(s.starts), s.fewest), fmt.Sprint(before, starts, 9))
			s.holdWeb("")
			s.expect(2, message.Running)
		})
	}
}

func TestALongHookStopsNoReplicaThatADisplacedRolloutHasAdded(t *testing.T) {
	t.Parallel()
	s := growing(t, stateful(1, 2), stateful(2, 4))
	next := stateful(3, 4, "HOOK=slow")
	next.Spec.Hooks.Timeout *= 100
	s.deploy(next)
	s.Run(15 * time.Minute)
	equal(t, "the generation, and its replicas", fmt.Sprint(s.status().Generation, " ", s.replicas()), "3 0=0 1=1 2=2 3=3 ")
}

func TestUnderAHoldADrainStillStopsAnAddedInstance(t *testing.T) {
	t.Parallel()
	s := growing(t, stateless(1, 2), stateless(2, 4))
	s.holdWeb("docking")
	m := s.machines[s.instancesOf("2")[0].machine]
	s.assign(message.Drain, m.index)
	s.Run(time.Hour)
	equal(t, "its programs", len(m.programs), 0)
}

func TestAStuckChangeOfMachinesGivesWayAtOnce(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(onMachines(unhooked(intent(2, "a")), "none"))
	s.Run(2 * time.Minute)
	s.deploy(intent(3, "b"))
	s.Run(2 * time.Minute)
	s.expectRunning("b b b")
}

func TestADrainOrARetirementEndsARevertedReleaseThatNothingReplaces(t *testing.T) {
	t.Parallel()
	for _, action := range []message.Action{message.Drain, message.Retire} {
		s := newSite(t, 1, 4)
		s.install(onMachines(stateless(1, 2), "false"))
		s.install(onMachines(stateless(2, 2), "true"))
		s.machines[0].data[web+" is spoilt"], s.machines[2].data[web+" is spoilt"] = true, true
		s.revert()
		s.expect(2, message.Failed)
		s.assign(action, 1)
		s.Run(time.Minute)
		equal(t, "the programs there, and on the other machine", fmt.Sprint(len(s.machines[1].programs), len(s.machines[3].programs)), "0 1")
	}
}
