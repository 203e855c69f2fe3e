package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARetirementIsAnsweredOnceItsInstancesHaveLeft(t *testing.T) {
	t.Parallel()
	for _, first := range []message.Intent{stateless(1, 1), stateful(1, 1)} {
		s := newSite(t, 1, 3)
		s.install(first)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: 0})
		s.await("the answer", func() bool { return s.leader().controls.Served(1) })
		for _, p := range s.instances(web) {
			equal(t, "an instance's machine", p.machine, 1)
		}
		s.Run(time.Hour)
		equal(t, "machines and problem", s.where(web)+s.answers[1].Problem, "[1]")
	}
}

func TestUnderAHeldFailureARetirementLeavesOnlyTheLastInstanceAndNamesIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	held := intent(2, "b", "HOOK=fail")
	held.Spec.Rollout.OnFailure = spec.Hold
	s.deploy(held)
	s.expect(2, message.Failed)
	for machine := range 2 {
		equal(t, "the problem", s.ask(message.Request{ID: uint64(machine + 1), Action: message.Retire, Machine: machine}).Problem, "")
	}
	contains(t, s.ask(message.Request{ID: 3, Action: message.Retire, Machine: 2}).Problem, "retired, but onFailure: hold keeps web on it")
	equal(t, "its machines, and the starts", fmt.Sprint(s.where(web), len(s.starts)), "[2]3")
}

func TestARetiredReplicaIsReplacedWhileARolloutIsHeldUp(t *testing.T) {
	t.Parallel()
	// Each returns the machine that the rollout has reached.
	for name, holdUp := range map[string]func(*rig) int{
		"by the crew": func(s *rig) int {
			s.deploy(stateful(2, 2))
			s.await("the first new instance", func() bool { return len(s.instancesOf("2")) == 1 })
			s.holdAll("docking")
			return s.instancesOf("2")[0].machine
		},
		"by its hook": func(s *rig) int {
			slow := stateful(2, 2, "HOOK=slow")
			slow.Spec.Hooks.Timeout = spec.Duration(24 * time.Hour)
			s.deploy(slow)
			s.Run(time.Minute)
			return s.hooks[1].machine
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 4)
			s.install(stateful(1, 2))
			reached := holdUp(s)
			s.assign(message.Retire, 1-reached)
			s.runOnce(10 * time.Minute)
			equal(t, "replicas", s.replicas(), fmt.Sprintf("%d=%d 2=%d ", reached, reached, 1-reached))
			equal(t, "the state, and the replacement's release", s.status().State.String()+" "+s.instances(web)[1].Env["RELEASE"], "rolling-out 1")
		})
	}
}

func TestADrainWaitsForAnAgentThatIsRestarting(t *testing.T) {
	t.Parallel()
	for _, action := range []message.Action{message.Drain, message.Retire} {
		s := newSite(t, 1, 4)
		s.install(stateless(1, 1))
		s.machines[0].Kill()
		s.Run(time.Second)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: action, Machine: 0})
		s.After(time.Minute, s.machines[0].Host.Start)
		s.await("the answer", func() bool { return s.answers[1].ID != 0 })
		equal(t, "machines and problem", s.where(web)+s.answers[1].Problem, "[1]")
	}
}

func TestADrainSaysThatItsMachineStayedSilent(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateless(1, 1))
	s.machines[0].Partition()
	s.Run(time.Hour)
	contains(t, s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 0}).Problem, "out of reach, and may still run web")
	equal(t, "a retirement's problem", s.ask(message.Request{ID: 2, Action: message.Retire, Machine: 0}).Problem, "")
}

func TestALateDrainUndoesNoRetirement(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateful(1, 1))
	s.machines[0].powerOff()
	s.assign(message.Retire, 0)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Drain, Machine: 0})
	s.Run(time.Hour)
	equal(t, "replicas and retired", fmt.Sprint(s.replicas(), s.report.Retired.Members()), "1=0 [0]")
}

func TestRetiredMachinesCanBeSwitchedOffAsSoonAsThatIsAnswered(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 8)
	s.install(stateless(1, 1))
	for machine := 1; machine < 8; machine++ {
		id := uint64(machine)
		s.tell(message.KindRequest, message.Request{ID: id, Action: message.Retire, Machine: machine})
		s.await("the answer", func() bool { return s.leader().controls.Served(id) })
		equal(t, "it is a keeper", s.leader().keeper.Site().Keeps(lan.Machine(machine)), false)
	}
	for _, m := range s.machines[1:] {
		m.powerOff()
	}
	s.install(stateless(2, 1))
	for id, answer := range s.answers {
		equal(t, fmt.Sprint("the problem of ", id), answer.Problem, "")
	}
}

func TestADrainIsAnsweredOnAClusterWithNoApp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.machines[0].powerOff()
	for _, c := range s.controllers {
		c.Kill()
		c.Start()
	}
	s.Run(30 * time.Second)
	contains(t, s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 0}).Problem, "out of reach")
}

func TestARetirementJustAfterTwoDeathsStopsNoDeploy(t *testing.T) {
	t.Parallel()
	for _, since := range []time.Duration{0, time.Minute} { // before and after the leader notices
		s := newSite(t, 1, 3)
		s.install(stateless(1, 1))
		s.controllers[(s.leader().place+1)%3].PowerOff()
		s.machines[2].powerOff()
		s.Run(since)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: 1})
		s.Run(time.Minute)
		s.install(stateless(2, 1))
		s.Run(time.Hour)
		equal(t, "the answer, and the keepers", fmt.Sprint(s.answers[1].ID, s.answers[1].Problem, s.leader().keeper.Site().Newest().Machines), "1[0]")
	}
}

func TestADrainSaysThatItsMachineWasEnlisted(t *testing.T) {
	t.Parallel()
	for _, action := range []message.Action{message.Drain, message.Retire} {
		s := newSite(t, 1, 2)
		slow := stateless(1, 1)
		slow.Spec.Rollout.MinHealthy = spec.Duration(3 * time.Minute)
		s.install(slow)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: action, Machine: 0})
		s.await("the replacement", func() bool { return s.where(web) == "[0 1]" })
		s.assign(message.Enlist, 0)
		s.await("the answer", func() bool { return s.answers[1].ID != 0 })
		contains(t, s.answers[1].Problem, "enlisted since")
	}
}

func TestADrainNamesTheStatefulReplicasThatStay(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	for id, c := range []struct {
		action  message.Action
		machine int
		want    string
	}{{message.Drain, 2, ""}, {message.Drain, 0, "stateful replicas stay on the machine: web"}, {message.Retire, 0, "the machine's data is given up, so these apps each start a replica empty: web"}} {
		answer := s.ask(message.Request{ID: uint64(id + 1), Action: c.action, Machine: c.machine})
		equal(t, "the problem and the note", answer.Problem+"|"+answer.Note, "|"+c.want)
	}
}

func TestADrainNamesAStatefulScheduledJobThatStays(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	home := s.workOf(statefulJob(1, "0 * * * *"))
	equal(t, "the note elsewhere", s.ask(message.Request{ID: 1, Action: message.Drain, Machine: (home + 1) % 3}).Note, "")
	equal(t, "the note", s.ask(message.Request{ID: 2, Action: message.Drain, Machine: home}).Note, "stateful replicas stay on the machine: web")
}
