package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func (s *rig) instancesOf(release string) []*program {
	return slices.DeleteFunc(s.instances(web), func(p *program) bool { return p.Env["RELEASE"] != release })
}

func (s *rig) crashInstance(p *program) {
	const problem = "exit status 1"
	machine := s.machines[p.machine]
	if machine.Process() == nil {
		machine.unheard = append(machine.unheard, unheardExit{p.Instance, problem})
	}
	machine.exit(p.ID, 0, problem)
}

func TestStalledRequiredGenerationGivesWayOnlyIfAbandoned(t *testing.T) {
	t.Parallel()
	for _, next := range []message.Intent{intent(4, "c"), {App: web, Generation: 4, Remove: true}, {App: web, Generation: 4, Rollback: true, LastGood: true}} {
		s := installed(t, 3)
		nowhere, after := intent(2, "b"), intent(3, "c")
		nowhere.Required, nowhere.Spec.Machines, after.After = true, map[string]string{"odd": "maybe"}, 2
		s.deploy(nowhere)
		s.deploy(after)
		s.expectWaiting(3, message.ForRequired)
		s.deploy(next)
		s.await("the end of generation 4", func() bool { return s.status().Generation == 4 && s.status().State.Settled() })
		equal(t, "the abandoned one", s.outcomes[2].State, message.Superseded)
	}
}

func TestReleaseThatExitsAfterEachProofFails(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b"))
	doomed := map[string]bool{}
	s.await("a failure", func() bool {
		for _, p := range s.instancesOf("b") {
			if !doomed[p.ID] {
				doomed[p.ID] = true
				s.machines[p.machine].exit(p.ID, 11500*time.Millisecond, "exit status 1")
			}
		}
		return s.status().State == message.Failed
	})
	contains(t, s.outcomes[2].Note, "each after minHealthy")
	s.expectRunning("a a a")
}

func TestRetiringAMachineInReachEndsItsHook(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	slow := intent(2, "b", "HOOK=slow")
	slow.Spec.Hooks.Timeout = spec.Duration(24 * time.Hour)
	s.deploy(slow)
	s.Run(time.Minute)
	hook, began := s.hooks[1], s.Now()
	s.assign(message.Retire, hook.machine)
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "outcome is unknown")
	s.install(intent(3, "c"))
	equal(t, "it did not wait for the hook", s.Now()-began < 5*time.Minute, true)
	equal(t, "the hook runs", s.machines[hook.machine].programs[hook.ID] != nil, false)
}

// crashMachinesOf switches off each machine that starts a release, for an hour, and lists them.
func (s *rig) crashMachinesOf(release string) (crashed []int) {
	s.RunUntil(time.Hour, func() bool {
		for _, p := range s.instancesOf(release) {
			s.machines[p.machine].powerOff()
			crashed = append(crashed, p.machine)
		}
		return false
	})
	return crashed
}

func TestReleaseThatBringsMachinesDownStopsSpreading(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *rig, crashed []int){
		"a rollback": func(s *rig, _ []int) {
			s.install(message.Intent{App: web, Generation: 3, Rollback: true, LastGood: true})
			s.expectRunning("a a a")
		},
		"a machine's return": func(s *rig, crashed []int) {
			s.machines[crashed[0]].Host.Start()
			s.expect(2, message.Running)
			s.expectRunning("b b b")
		},
		"a retirement": func(s *rig, crashed []int) {
			s.assign(message.Retire, crashed[0])
			s.expect(2, message.Running)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 8)
			s.deploy(intent(2, "b"))
			crashed := s.crashMachinesOf("b")
			s.leader().Kill()
			equal(t, "machines brought down", len(crashed)+len(s.crashMachinesOf("b")), 2)
			s.expectRunning("a a a")
			contains(t, s.status().Note, "went silent while they tried this release")
			end(s, crashed)
		})
	}
}

func TestFirstInstallThatBringsMachinesDownStopsSpreading(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 12)
	first := intent(1, "a")
	first.Spec.Replicas = 1
	s.deploy(first)
	equal(t, "machines brought down", len(s.crashMachinesOf("a")), 2)
}

func TestOldReplicasRestartDuringALongTrial(t *testing.T) {
	t.Parallel()
	for _, onFailure := range []spec.OnFailure{spec.Revert, spec.Hold} {
		s := installed(t, 3)
		next := intent(2, "b")
		next.Spec.Rollout.MinHealthy, next.Spec.Rollout.OnFailure = spec.Duration(6*time.Hour), onFailure
		s.deploy(next)
		s.Run(10 * time.Second)
		for _, p := range s.instancesOf("a") {
			s.crashInstance(p)
		}
		s.Run(5 * time.Minute)
		s.expectRunning("a a b")
	}
}

func TestCrewsRevertUndoesOneGeneration(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	second, scaled := intent(2, "b"), intent(3, "b")
	second.Keep, scaled.Keep, scaled.Spec.Replicas = []digest.Short{releaseOf("a").Short()}, []digest.Short{releaseOf("a").Short()}, 1
	s.install(second)
	s.install(scaled)
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "one is too few", done) }), nil)
	s.expect(3, message.Failed)
	s.expectRunning("b b b")
}

func TestStatusCountsOnlyTheReleaseThatItNames(t *testing.T) {
	t.Parallel()
	describe := func(s *rig) string { return fmt.Sprint(s.status().Release, s.status().Healthy, s.status().Old) }
	s := installed(t, 3)
	held := intent(2, "b", "HOOK=fail")
	held.Spec.Rollout.OnFailure = spec.Hold
	s.deploy(held)
	s.expect(2, message.Failed)
	equal(t, "after a held hook", describe(s), fmt.Sprint(releaseOf("a").Short(), 3, 0))

	// The last machine takes neither release, so none can be spared for the way back.
	s = installed(t, 3)
	s.deploy(intent(2, "b"))
	s.await("two new instances", func() bool { return len(s.instancesOf("b")) == 2 })
	s.machines[s.instancesOf("a")[0].machine].data[web+" is spoilt"] = true
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	equal(t, "after a blocked revert", describe(s), fmt.Sprint(releaseOf("a").Short(), 0, 2))
}

func TestDrainIsAnsweredOnceItHasHadItsEffect(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Drain, Machine: 0})
	s.await("an answer", func() bool { return s.answers[1].ID != 0 })
	equal(t, "machines and problem", s.where(web)+s.answers[1].Problem, "[1 2 3]")

	held := intent(2, "b", "HOOK=fail")
	held.Spec.Rollout.OnFailure = spec.Hold
	s.deploy(held)
	s.expect(2, message.Failed)
	contains(t, s.ask(message.Request{ID: 2, Action: message.Drain, Machine: 1}).Problem, "keeps web on it")
}

type fakeSelf struct{ *fakeRuntime }

// Watch leaves events to the runtime that it shares its programs with.
func (fakeSelf) Watch(func(agent.Event)) []agent.Instance { return nil }

func TestRolloutWaitsForTheMachineThatHasItsRuntime(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		s := newSite(t, 1, 3)
		s.install(manifests(1, "a"))
		if s.machines[1].powerOff(); powerCut {
			s.powerCut()
			s.startAll()
			s.machines[1].powerOff()
		}
		s.deploy(manifests(2, "b"))
		s.Run(time.Hour)
		s.build(releaseOf("b"))
		s.Run(time.Hour)
		contains(t, s.status().Note, "and its runtime")
		s.machines[1].Host.Start()
		s.expect(2, message.Running)
	}
}

func TestMachineOutOfServiceKeepsLodestarsUpgrade(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	upgrade := intent(1, "new")
	upgrade.App, upgrade.Spec.Runtime, upgrade.Spec.Replicas, upgrade.Spec.Hooks = spec.SelfApp, spec.Self, spec.All, spec.Hooks{}
	s.deploy(upgrade)
	s.Run(time.Hour)
	s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 0})
	s.ask(message.Request{ID: 2, Action: message.Retire, Machine: 1})
	s.Run(time.Hour)
	equal(t, "upgraded machines", s.where(spec.SelfApp), "[0 1 2]")
}

func TestStatusNamesTheMachinesThatAGenerationHasNotReached(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	away := s.host(0)
	away.Partition()
	s.Run(time.Hour)
	equal(t, "the note while it has what is wanted", s.status().Note, "")
	s.install(intent(2, "b"))
	contains(t, s.status().Note, "machines [0] are out of reach")
	s.leader().Kill()
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
	s.expect(3, message.Removed)
	contains(t, s.status().Note, "machines [0] are out of reach, and may still have the app's data")
	away.Heal()
	s.Run(time.Hour)
	equal(t, "the note once it is back", s.status().Note, "")
}

func TestOnlyReplicaOfADisplacedRolloutReturnsToTheGoodRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	s.deploy(intent(2, "b", "APP=sick"))
	s.await("the trial", func() bool { return s.running() == "b" })
	s.deploy(intent(3, "c", "HOOK=slow"))
	s.Run(time.Minute)
	s.crashInstance(s.instancesOf("b")[0])
	s.Run(5 * time.Minute)
	s.expectRunning("a")
}

func TestMachinesThatReturnTryASuspectedReleaseInTurn(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	for _, index := range s.crashMachinesOf("b") {
		s.machines[index].Host.Start()
		s.Run(time.Minute)
	}
	s.expectRunning("a a b")
	s.expect(2, message.Failed)
}

func TestRetiringGivesUpWhatCannotBeKilled(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.machines[0].unkillable = true
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
	equal(t, "the removal", s.status().State, message.RollingOut)
	s.assign(message.Retire, 0)
	s.expect(2, message.Removed)

	slow := intent(3, "b", "HOOK=slow")
	s.deploy(slow)
	s.Run(time.Minute)
	hook, began := s.hooks[1], s.Now()
	s.machines[hook.machine].unkillable = true
	s.assign(message.Retire, hook.machine)
	s.install(intent(4, "c"))
	equal(t, "it did not wait for the hook", s.Now()-began < 10*time.Minute, true)
}

func TestFirstInstallWaitsForAMachineThatMayHaveItsRuntime(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.machines[1].Partition()
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	s.deploy(manifests(1, "a"))
	s.Run(time.Hour)
	s.machines[1].Heal()
	s.expect(1, message.Running)
}
