package cluster

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func (s *rig) ask(request message.Request) message.Answer {
	s.t.Helper()
	s.tell(message.KindRequest, request)
	s.await("answer", func() bool { return s.answers[request.ID].ID != 0 })
	s.Run(time.Minute)
	return s.answers[request.ID]
}

// where lists the machines that run an app.
func (s *rig) where(app string) string {
	var machines []int
	for _, p := range s.instances(app) {
		machines = append(machines, p.machine)
	}
	return fmt.Sprint(machines)
}

func (s *rig) crew(do func(c *Controller, done func(error))) (err error) {
	s.t.Helper()
	finished := false
	leader := s.leader()
	leader.Process().Post(func() { do(leader.Controller, func(result error) { finished, err = true, result }) })
	s.await("answer to the crew", func() bool { return finished })
	return err
}

func TestRestartHappensOnceAndIsNotSwallowed(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	restart := message.Request{ID: 1, Action: message.Restart, App: web}
	s.tell(message.KindRequest, restart)
	s.tell(message.KindIntent, intent(2, "a"))
	s.install(intent(3, "a"))
	s.leader().Kill()
	equal(t, "problem", s.ask(restart).Problem, "")
	s.install(intent(4, "a"))
	equal(t, "starts and fewest healthy", fmt.Sprint(len(s.starts), s.fewest), "6 2")
	contains(t, s.ask(message.Request{ID: 2, Action: message.Restart, App: "other"}).Problem, "never run")
}

func TestLogsAnswerWithinTheirBudget(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	read := message.Request{ID: 1, Action: message.ReadLogs, App: web, Machine: message.AnyMachine}
	equal(t, "logs", len(s.ask(read).Logs), 3)
	read.ID, read.Budget = 2, 6
	small := s.ask(read)
	equal(t, "a small answer", fmt.Sprint(len(small.Logs), string(small.Logs[0].Tail), small.Problem), "1words\nthe budget covers 1 of 3 machines")
	equal(t, "unconfirmed", fmt.Sprint(s.report.Answers), "[1 2]")
	s.tell(message.KindReceipt, message.Receipt{Answers: []uint64{1, 2}})
	s.ask(read)
	s.Run(time.Hour)
	equal(t, "unconfirmed after a receipt and a replay", len(s.report.Answers), 0)
}

func TestDrainStartsTheNewInstanceBeforeItStopsTheOld(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.ask(message.Request{ID: 3, Action: message.Drain, Machine: 1})
	s.ask(message.Request{ID: 2, Action: message.Enlist, Machine: 1}) // overtaken
	equal(t, "machines and fewest healthy", fmt.Sprint(s.where(web), s.fewest, s.report.Drained.Has(1)), "[0 2 3]3 true")
	contains(t, s.ask(message.Request{ID: 4, Action: message.Drain, Machine: 4}).Problem, "no machine 4")
}

func TestRetiringADeadMachineReleasesItsHook(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.deploy(intent(2, "b", "HOOK=slow"))
	s.Run(time.Minute)
	dead := s.machines[s.hooks[1].machine]
	dead.powerOff()
	s.expect(2, message.Failed)
	s.deploy(intent(3, "c"))
	s.expectWaiting(3, message.ForHook)
	s.ask(message.Request{ID: 1, Action: message.Retire, Machine: dead.index})
	s.expect(3, message.Running)
	equal(t, "down and retired", fmt.Sprint(s.report.Down.Has(dead.index), s.report.Retired.Has(dead.index)), "false true")
}

func TestCrewsHoldSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	for _, app := range []string{web, ""} {
		s := installed(t, 3)
		equal(t, "hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold(app, "docking", done) }), nil)
		s.deploy(intent(2, "b"))
		s.powerCut()
		s.startAll()
		s.expectWaiting(2, message.ForCrew)
		s.expectRunning("a a a")
		equal(t, "reason", s.status().Hold+s.report.Hold, "docking")
		equal(t, "release", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold(app, "", done) }), nil)
		s.expect(2, message.Running)
	}
}

func TestCrewsHoldKeepsNoBrokenInstance(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"APP=sick", "APP=crash"} {
		s := installed(t, 3)
		s.deploy(intent(2, "b", behaviour))
		s.await("the first new instance", func() bool { return len(s.starts) > 3 })
		equal(t, "hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", "docking", done) }), nil)
		s.deploy(intent(3, "c"))
		s.expect(2, message.Failed)
		s.expectWaiting(3, message.ForCrew)
		s.expectRunning("a a a")
	}
}

func TestCrewsHoldStopsAHealthyRolloutWhereItIs(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b"))
	s.await("the first new instance", func() bool { return len(s.starts) > 3 })
	equal(t, "hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", "docking", done) }), nil)
	s.Run(time.Hour)
	s.expectRunning("a a b")
}

func TestCrewsHoldLetsARolloutWithNothingLeftToChangeEnd(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.deploy(intent(2, "b"))
	s.await("the last new instance", func() bool { return len(s.starts) == 6 })
	equal(t, "hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", "docking", done) }), nil)
	s.expect(2, message.Running)
	equal(t, "starts", len(s.starts), 6)
	s.host(0).powerOff()
	s.Run(time.Hour)
	s.expectRunning("b b b")
}

func TestCrewsHoldGivesAnUnsettledReleaseNoFurtherMachine(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.deploy(intent(2, "b"))
	s.await("the last new instance", func() bool { return len(s.starts) == 6 })
	equal(t, "hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", "docking", done) }), nil)
	s.machines[s.starts[5].machine].powerOff()
	s.Run(time.Hour)
	s.expectRunning("a b b")
	equal(t, "state", s.status().State, message.RollingOut)
	equal(t, "release", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold("", "", done) }), nil)
	s.expect(2, message.Running)
	s.expectRunning("b b b")
}

func TestCrewsRevert(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	revert := func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "it is slow", done) }
	contains(t, s.crew(revert).Error(), "no earlier release")
	next := intent(2, "b")
	next.Keep = []digest.Short{releaseOf("a").Short()}
	s.install(next)
	s.Run(time.Hour)
	contains(t, s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 1, "again", done) }).Error(), "gone on from generation 1 to 2")
	equal(t, "revert", s.crew(revert), nil)
	s.Run(5 * time.Second)
	s.powerCut()
	s.startAll()
	s.expect(2, message.Failed)
	s.expectRunning("a a a")
	equal(t, "note", s.outcomes[2].Note, "reverted by the crew: it is slow")
	_, instances, leading, err := s.leader().Status()
	equal(t, "local status", fmt.Sprint(len(instances), instances[0].State, leading, err), "3healthytrue <nil>")
	s.install(intent(3, "c"))
}

func TestSecretsReachInstancesAndNoDisk(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	next := intent(2, "b")
	next.Spec.Sealed = map[string][]byte{"KEY": []byte("web/KEY=")}
	s.controllers[0].config.Unseal = func(string, []byte) ([]byte, error) { return []byte("hunter2"), nil }
	s.controllers[1].config.Unseal, s.controllers[2].config.Unseal = s.controllers[0].config.Unseal, s.controllers[0].config.Unseal
	s.install(next)
	equal(t, "secret", s.instances(web)[0].Env["KEY"]+s.hooks[1].Env["KEY"], "hunter2hunter2")
	for _, m := range s.members {
		m.Process().KV().Scan("", func(key string, value []byte) bool {
			equal(t, "the secret is in "+key, bytes.Contains(value, []byte("hunter2")), false)
			return true
		})
	}

	s = installed(t, 3)
	next.Spec.Sealed["KEY"] = []byte("other/KEY=stolen")
	s.deploy(next)
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "opening the secret KEY")
	equal(t, "starts", len(s.starts), 3)
}

func TestSelectorsAndFixedPortsChooseMachines(t *testing.T) {
	t.Parallel()
	s := installed(t, 6)
	nowhere := intent(2, "b")
	nowhere.Spec.Machines = map[string]string{"odd": "maybe"}
	s.deploy(nowhere)
	s.Run(10 * time.Minute)
	contains(t, s.status().Note, "no machine in reach")
	s.expectRunning("a a a")

	odd := intent(3, "c")
	odd.Spec.Machines, odd.Spec.Replicas, odd.Spec.Port = map[string]string{"odd": "true"}, spec.All, 80
	s.install(odd)
	equal(t, "machines and replicas", fmt.Sprint(s.where(web), s.status().Replicas), "[1 3 5]3")
	rival := intent(1, "c")
	rival.App, rival.Spec.Port, rival.Spec.Replicas = "rival", 80, 4
	s.deploy(rival)
	s.Run(time.Minute)
	equal(t, "the rival for the port", s.where("rival"), "[0 2 4]")
}

func TestNeedsWaitAndAddressesFollowHealth(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	user := intent(1, "a")
	user.Spec.Needs = map[string]uint64{"db": 2}
	s.deploy(user)
	db := func(generation uint64, settings ...string) {
		next := intent(generation, "db", settings...)
		next.App, next.Spec.Replicas = "db", 2
		s.deploy(next)
	}
	db(1)
	s.Run(time.Minute)
	db(2, "APP=crash")
	s.expectWaiting(1, message.ForNeed)
	db(3)
	s.expect(1, message.Running)
	equal(t, "addresses", s.machines[2].services["db"], "m0:8000 m1:8001")
	s.machines[0].powerOff()
	s.Run(10 * time.Second)
	equal(t, "addresses after a loss", s.machines[2].services["db"], "m1:8001")
}

func TestStatefulReplicasStayWithTheirData(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	stateful := func(generation uint64) message.Intent {
		next := intent(generation, fmt.Sprint(generation))
		next.Spec.Stateful = true
		return next
	}
	numbers := func() (numbers string) {
		for _, p := range s.instances(web) {
			numbers += fmt.Sprintf("%d=%s ", p.machine, p.Env["LODESTAR_REPLICA"])
		}
		return numbers
	}
	s.install(stateful(1))
	s.machines[0].powerOff()
	s.Run(time.Hour)
	s.install(stateful(2))
	equal(t, "with a machine down", numbers(), "1=1 2=2 ")

	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.Run(time.Hour)
	equal(t, "after the controllers lost everything", numbers(), "0=0 1=1 2=2 ")
	s.expectRunning("2 2 2")

	s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 1})
	s.ask(message.Request{ID: 2, Action: message.Retire, Machine: 0})
	equal(t, "after a drain and a retirement", numbers(), "1=1 2=2 3=0 ")
	equal(t, "hooks ran at home", slices.ContainsFunc(s.hooks, func(p *program) bool { return p.machine > 2 }), false)
}

func TestCrewRevertsAHeldFailure(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig){
		"nothing":     func(*rig) {},
		"a power cut": func(s *rig) { s.powerCut(); s.startAll() },
		"a lost log":  (*rig).wipeControllers,
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			next := intent(2, "b", "APP=crash")
			next.Spec.Rollout.OnFailure = spec.Hold
			s.deploy(next)
			s.expect(2, message.Failed)
			cause := s.outcomes[2].Note
			equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "back", done) }), nil)
			meanwhile(s)
			s.Run(time.Hour)
			s.expectRunning("a a a")
			equal(t, "state and healthy", fmt.Sprint(s.status().State, s.status().Healthy), "failed 3")
			equal(t, "note", s.outcomes[2].Note, "reverted by the crew: back; the generation failed first: "+cause)
			s.install(intent(3, "c"))
		})
	}
}
