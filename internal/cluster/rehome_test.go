package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// moveOff makes an app that is not stateful leave a machine, which keeps its data.
func (s *rig) moveOff(machine int) {
	s.assign(message.Drain, machine)
	s.Run(time.Hour)
	s.assign(message.Enlist, machine)
}

// data lists the machine of each instance, and who first wrote its data.
func (s *rig) data() (text string) {
	for _, p := range s.instances(web) {
		text += fmt.Sprintf("%d: %s; ", p.machine, s.machines[p.machine].writer)
	}
	return text
}

func TestAnAppThatBecomesStatefulAgainKeepsTheDataThatItRunsOn(t *testing.T) {
	t.Parallel()
	failedAttempt := func(s *rig, replicas spec.Replicas) {
		s.install(stateless(1, replicas))
		s.deploy(stateful(2, replicas, "APP=crash"))
		s.expect(2, message.Failed)
	}
	for name, history := range map[string]func(*rig){
		"a failed attempt, and a move": func(s *rig) {
			failedAttempt(s, 1)
			s.moveOff(0)
		},
		"a time without, and a move": func(s *rig) {
			s.install(stateful(1, 1))
			s.install(stateless(2, 1))
			s.moveOff(0)
		},
		"a move in the same rollout": func(s *rig) {
			s.install(stateful(1, 1))
			s.assign(message.Drain, 0)
			s.install(stateless(2, 1))
			s.assign(message.Enlist, 0)
		},
		"a machine that was down": func(s *rig) {
			failedAttempt(s, 1)
			s.machines[0].powerOff()
			s.Run(time.Hour)
		},
		"fewer replicas": func(s *rig) {
			failedAttempt(s, 2)
			s.assign(message.Drain, 2)
			s.assign(message.Drain, 0)
			s.install(stateless(3, 1))
			s.assign(message.Enlist, 0)
		},
	} {
		for _, lostLog := range []bool{false, true} {
			t.Run(fmt.Sprint(name, lostLog), func(t *testing.T) {
				s := newSite(t, 1, 3)
				history(s)
				if s.Run(time.Minute); lostLog {
					s.wipeControllers()
				}
				before := s.data()
				s.install(stateful(4, 1))
				equal(t, "the replica", s.replicas(), "1=0 ")
				equal(t, "its data", s.data(), before)
			})
		}
	}
}

func TestReplicasThatStayedKeepTheirNumbersAfterATimeWithout(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateful(1, 3))
	s.install(stateless(2, 3))
	s.moveOff(0)
	s.install(stateful(3, 3))
	equal(t, "replicas", s.replicas(), "1=1 2=2 3=0 ")
}

func TestAReplicaWhoseDataLayUntouchedStillWaitsForIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateful(1, 2))
	s.assign(message.Drain, 1)
	s.install(stateless(2, 1))
	s.assign(message.Enlist, 1)
	s.machines[1].powerOff()
	s.Run(time.Hour)
	s.deploy(stateful(3, 2))
	s.Run(time.Hour)
	equal(t, "replicas", s.replicas(), "0=0 ")
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "replicas", s.replicas(), "0=0 1=1 ")
}

func TestAReplicaWithNowhereElseToGoTakesTheMachineOfOneThatWasStopped(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 3))
	s.install(stateful(2, 1))
	kept, left := s.machines[1].writer, s.machines[2].writer
	s.assign(message.Retire, 0)
	s.runOnce(time.Hour)
	equal(t, "the replica, and what it found", s.replicas()+s.instances(web)[0].found, "2=0 ")
	equal(t, "set aside", fmt.Sprint(s.machines[1].aside, s.machines[2].aside), fmt.Sprint([]string{}, []string{left}))
	s.install(stateful(3, 2))
	equal(t, "the replicas, and the data of number 1", s.replicas()+s.instances(web)[0].found, "1=1 2=0 "+kept)
}

func TestAStoppedReplicasMachineIsTakenThoughItsHomeWasDropped(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 3))
	s.install(stateful(2, 1))
	s.assign(message.Drain, 2)
	s.assign(message.Retire, 0)
	s.runOnce(time.Hour)
	equal(t, "replicas", s.replicas(), "1=0 ")
	s.assign(message.Enlist, 2)
	s.assign(message.Retire, 1)
	s.runOnce(time.Hour)
	equal(t, "the replica, and what it found", s.replicas()+s.instances(web)[0].found, "2=0 ")
}

func TestAStoppedReplicaKeepsItsDataWhileAnotherMachineWillDo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 2))
	s.install(stateful(2, 1))
	s.machines[2].powerOff()
	s.assign(message.Retire, 0)
	s.runOnce(time.Minute)
	s.machines[2].Host.Start()
	s.runOnce(time.Hour)
	equal(t, "replicas and set aside", fmt.Sprint(s.replicas(), s.machines[1].aside), "2=0 []")
}

func TestFewerReplicasTakeNoDataThatARevertWouldNeed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 3))
	s.assign(message.Retire, 0)
	s.deploy(stateful(2, 2, "APP=crash"))
	s.expect(2, message.Failed)
	s.runOnce(time.Hour)
	equal(t, "replicas and set aside", fmt.Sprint(s.replicas(), s.machines[2].aside), "1=1 2=2 []")
}

func TestAFailedStatelessDeployMovesNoHome(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	before := s.data()
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.assign(message.Drain, 0)
	broken := stateless(3, 1)
	broken.Spec.Env["APP"] = "crash"
	s.deploy(broken)
	s.expect(3, message.Failed)
	s.assign(message.Enlist, 0)
	s.install(stateful(4, 1))
	equal(t, "its data", s.data(), before)
}

func TestAnAppThatRunsAtAHigherReplicasHomeStaysThere(t *testing.T) {
	t.Parallel()
	for replicas, want := range map[spec.Replicas]string{1: "1=0 ", 2: "0=0 1=1 "} {
		s := newSite(t, 1, 3)
		s.install(stateful(1, 2))
		s.assign(message.Drain, 0)
		s.install(stateless(2, 1))
		s.assign(message.Enlist, 0)
		s.install(stateful(3, replicas))
		equal(t, "replicas and set aside", fmt.Sprint(s.replicas(), s.machines[0].aside, s.machines[1].aside), want+"[] []")
	}
}

func TestHealingTakesNoDataFromAHeldRolloutsNewReplica(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(stateful(1, 1))
	s.deploy(stateful(2, 2))
	s.await("the new replica", func() bool { return s.machines[1].writer != "" && len(s.instancesOf("2")) > 0 })
	s.holdAll("docking")
	s.assign(message.Retire, 0)
	s.runOnce(time.Hour)
	equal(t, "set aside", len(s.machines[1].aside), 0)
}

func TestAStatefulReleaseIsNotOfferedAwayFromItsHomes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 6)
	s.install(stateful(1, 2))
	s.machines[0].powerOff()
	s.machines[1].powerOff()
	s.Run(time.Hour)
	next := unhooked(stateless(2, 2))
	next.Spec.Env["APP"], next.Spec.Rollout.Deadline = "sick", spec.Duration(time.Hour)
	s.deploy(next)
	s.Run(time.Minute)
	before := s.leader().seq
	s.Run(10 * time.Second)
	equal(t, "the orders while it waits", s.leader().seq-before, 0)
}

func TestARedeployStartsWhereItsHookRanThoughItsFormerMachineReturns(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateless(1, 1))
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.machines[0].Kill()
	s.Run(10 * time.Second)
	next := stateless(3, 1)
	next.Spec.Env["HOOK"], next.Spec.Hooks.Timeout = "slow", spec.Duration(time.Hour)
	s.After(5*time.Minute, s.machines[0].Host.Start)
	s.install(next)
	equal(t, "the instance's machine", s.host(0).index, s.hooks[1].machine)
}

func TestADeadMachineIsNotWhereAJobLastRan(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateless(1, 1))
	s.machines[0].powerOff()
	s.Run(time.Hour)
	s.workOf(job(2, "0 * * * *"))
	s.install(job(3, "0 * * * *"))
	s.machines[0].Host.Start()
	s.Run(2 * time.Hour)
	equal(t, "the job's machine", s.leader().keeper.App(web).Run.Claim.Machine, 1)
}

func TestAnAppThatWasHealedAtAHigherReplicasHomeStaysThere(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(stateful(1, 2))
	s.install(stateless(2, 1))
	s.machines[0].powerOff()
	s.Run(time.Hour)
	s.After(time.Hour, s.machines[0].Host.Start)
	s.install(stateful(3, 1))
	equal(t, "replicas", s.replicas(), "1=0 ")
}

func TestAStoppedReplicaKeepsItsHomeWhenALowerOnesMachineIsTaken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	s.install(stateful(1, 3))
	s.install(stateful(2, 1))
	for _, action := range []message.Action{message.Drain, message.Enlist} {
		for machine := 2; machine < 5; machine++ {
			s.assign(action, machine)
		}
		s.assign(message.Retire, 0)
		s.Run(time.Hour)
	}
	s.machines[2].powerOff()
	s.Run(time.Hour)
	s.install(stateful(3, 3))
	s.machines[2].Host.Start()
	s.Run(time.Hour)
	equal(t, "replicas", s.replicas(), "1=0 2=2 3=1 ")
}
