package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// loseAllButMachine1 has the cluster recover from the loss of every other disk, while that machine is off.
// Those that are spared keep theirs.
func (s *rig) loseAllButMachine1(floor message.Floor, spared ...*fakeRuntime) {
	s.t.Helper()
	answer := answerAfter(s.report)
	s.powerCut()
	for _, m := range []*fakeRuntime{s.machines[0], s.machines[2]} {
		if slices.Contains(spared, m) {
			continue
		}
		clear(m.data)
		clear(m.tags)
		m.writer = ""
	}
	for _, m := range s.members {
		if m.Host != s.machines[1].Host {
			if !slices.ContainsFunc(spared, func(kept *fakeRuntime) bool { return kept.Host == m.Host }) {
				m.wipe()
			}
			m.Start()
		}
	}
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{floor}
	s.report = message.Report{}
	s.tell(message.KindEpoch, answer)
	s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
}

func TestAReplicaWaitsForAMachineThatMayBeItsForgottenHome(t *testing.T) {
	t.Parallel()
	one, two := unhooked(stateful(1, 1)), unhooked(stateful(2, 2))
	for name, scene := range map[string]struct {
		before []message.Intent
		floor  message.Floor
		after  message.Intent
	}{
		"one replica":            {[]message.Intent{one}, message.Floor{Generation: 1, Reported: 1, Settled: 1, Good: &one}, one},
		"two replicas":           {[]message.Intent{one, two}, message.Floor{Generation: 2, Reported: 2, Settled: 2, Good: &two}, two},
		"never reported":         {[]message.Intent{one}, message.Floor{Generation: 1}, one},
		"a later one and a hook": {[]message.Intent{one}, message.Floor{Generation: 1, Reported: 1, Settled: 1, Good: &one}, stateful(2, 1)},
	} {
		for _, end := range []string{"returns", "is retired"} {
			t.Run(name+", and it "+end, func(t *testing.T) {
				s := newSite(t, 1, 3)
				s.assign(message.Drain, 0)
				for _, intent := range scene.before {
					s.install(intent)
					s.assign(message.Enlist, 0)
				}
				s.Run(time.Minute)
				homes, starts := s.replicas(), len(s.starts)
				scene.floor.App = web
				s.loseAllButMachine1(scene.floor)
				s.deploy(scene.after)
				s.Run(24 * time.Hour)
				equal(t, "the starts", len(s.starts), starts)
				equal(t, "the note", s.status().Note, "replica 0 waits for machine 1, which may have its data; bring it back, or retire it with --switched-off once it is off")
				equal(t, "stuck", s.status().Stuck, true)
				if end == "returns" {
					s.adoptOnReturn(1)
				} else {
					s.assign(message.Retire, 1)
				}
				s.Run(time.Hour)
				s.expect(scene.after.Generation, message.Running)
				equal(t, "the healthy replicas", s.status().Healthy, int(scene.after.Spec.Replicas))
				if end == "returns" {
					equal(t, "the replicas", s.replicas(), homes)
				}
			})
		}
	}
}

func TestAnAppWithNoHomeToForgetWaitsForNoMachine(t *testing.T) {
	t.Parallel()
	plain := unhooked(stateless(1, 1))
	for name, floor := range map[string]message.Floor{
		"new":       {App: "other", Generation: 1},
		"purged":    {App: web, Generation: 1, Reported: 1, Settled: 1, Purge: 1},
		"stateless": {App: web, Generation: 1, Reported: 1, Settled: 1, Good: &plain},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.Run(time.Hour)
			s.loseAllButMachine1(floor)
			s.install(unhooked(stateful(2, 1)))
			s.expectRunning("2")
		})
	}
}

// loseAllButARetiredHome moves a replica from machine 2 to machine 1 by a retirement, and later loses
// every disk but theirs. It gives the replicas and the count of starts from before the loss.
func loseAllButARetiredHome(s *rig, offWhenRetired bool) (string, int) {
	one := unhooked(stateful(1, 1))
	s.assign(message.Drain, 0)
	s.assign(message.Drain, 1)
	s.install(one)
	s.assign(message.Enlist, 1)
	if offWhenRetired {
		s.machines[2].Kill()
	}
	s.assign(message.Retire, 2)
	s.Run(time.Hour)
	s.assign(message.Enlist, 0)
	s.Run(time.Hour)
	homes, starts := s.replicas(), len(s.starts)
	s.loseAllButMachine1(message.Floor{App: web, Generation: 1, Reported: 1, Settled: 1, Good: &one}, s.machines[2])
	s.deploy(one)
	s.Run(24 * time.Hour)
	return homes, starts
}

func TestAMachineThatMissedItsRetirementHasNoReplicaStartEmptyAfterALoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	loseAllButARetiredHome(s, true)
	s.adoptOnReturn(1)
	equal(t, "the replicas", s.replicas(), "1=0 ")
}

func TestARetiredMachinesMemoryOfTheHomesEndsNoWait(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	homes, starts := loseAllButARetiredHome(s, false)
	equal(t, "the starts", len(s.starts), starts)
	equal(t, "the note", s.status().Note, "replica 0 waits for machine 1, which may have its data; bring it back, or retire it with --switched-off once it is off")
	s.adoptOnReturn(1)
	s.expect(1, message.Running)
	equal(t, "the replicas", s.replicas(), homes)
}

func TestAGenerationThatFailedBeforeALossHasStillFailedAfterIt(t *testing.T) {
	t.Parallel()
	failingJob := job(2, "")
	failingJob.Spec.Env["HOOK"] = "fail"
	for name, broken := range map[string]message.Intent{"a hook": intent(2, "b", "HOOK=fail"), "an instance": unhooked(intent(2, "b", "APP=crash")), "a job": failingJob} {
		t.Run(name, func(t *testing.T) {
			s, good := installed(t, 3), intent(1, "a")
			s.deploy(broken)
			s.expect(2, message.Failed)
			starts, failure := len(s.starts), s.outcomes[2]
			s.loseAllButMachine1(message.Floor{App: web, Generation: 2, Reported: 2, Settled: 2, Good: &good, State: message.Failed, Cause: failure.Cause, Note: failure.Note})
			s.deploy(broken)
			s.build(good.Release)
			s.Run(time.Hour)
			s.expectRunning("a a")
			equal(t, "the state, its note and the starts", fmt.Sprint(s.status().State, s.outcomes[2].Note, len(s.starts)), fmt.Sprint(message.Failed, failure.Note, starts+2))
		})
	}
}

func TestAFirstDeployDuringALossOfKeepersLosesDataOnlyIfAMachineMayHave(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		s := newSite(t, 1, 3)
		s.Run(time.Minute)
		spared := []*fakeRuntime{s.machines[0], s.machines[2]}
		if wiped {
			spared = spared[:1]
		}
		s.loseAllButMachine1(message.Floor{App: web, Generation: 1}, spared...)
		s.machines[1].Host.Start()
		s.install(unhooked(stateful(1, 1)))
		equal(t, "whether the ground hears that it starts empty", strings.Contains(s.losses(), "start empty"), wiped)
		equal(t, "whether it hears that only an image could have lost any", strings.Contains(s.losses(), "nothing is lost unless"), !wiped)
		equal(t, "the doubts", s.doubts(), "")
	}

	s := newSite(t, 1, 3)
	s.Run(time.Minute)
	answer := answerAfter(s.report)
	for _, c := range s.controllers {
		c.Kill()
	}
	for _, c := range s.controllers {
		c.Disk().Wipe()
		c.Start()
	}
	s.Run(time.Hour)
	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 1}}
	s.tell(message.KindEpoch, answer)
	s.install(unhooked(stateful(1, 1)))
	equal(t, "what it hears if no machine has restarted", s.doubts()+s.losses(), "")
}

func TestDataThatMayHaveGoneUnknownToTheGroundIsNamed(t *testing.T) {
	t.Parallel()
	for name, good := range map[string]message.Intent{"it had no homes": unhooked(stateless(1, 1)), "it had fewer": unhooked(stateful(1, 2))} {
		t.Run(name, func(t *testing.T) {
			s, unheard := newSite(t, 1, 3), unhooked(stateful(2, 3))
			s.install(good)
			s.install(unheard)
			s.loseAllButMachine1(message.Floor{App: web, Generation: 2, Reported: 1, Settled: 1, Good: &good}, s.machines[0])
			s.deploy(unheard)
			s.Run(time.Minute)
			s.adoptOnReturn(1)
			s.decide(message.Adopt, 0, nil)
			contains(t, s.losses(), "any data of replicas [2]")
		})
	}
}

// loseAllButAnUnheardRetiree leaves only the disk of a replica's former home, which was off when the crew retired it.
func loseAllButAnUnheardRetiree(t *testing.T) *rig {
	s, one := newSite(t, 1, 3), unhooked(stateful(1, 1))
	s.assign(message.Drain, 0)
	s.install(one)
	heard := s.report
	s.machines[1].powerOff()
	s.assign(message.Retire, 1)
	s.Run(time.Hour)
	s.report = heard
	s.loseAllButMachine1(message.Floor{App: web, Generation: 1, Reported: 1, Settled: 1, Good: &one})
	s.deploy(one)
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	return s
}

func TestNoReplicaReturnsToAMachineThatTheCrewRetiredUnheard(t *testing.T) {
	t.Parallel()
	for _, action := range []message.Action{message.Adopt, message.Discard} {
		s := loseAllButAnUnheardRetiree(t)
		s.powerCut()
		s.startAll()
		s.Run(24 * time.Hour)
		equal(t, "the replicas", s.replicas(), "")
		contains(t, s.status().Note, "may have left for a machine which has since lost its own")
		equal(t, "the problem", s.decide(action, 1, nil), "")
		equal(t, "the healthy replicas after a person's word", s.status().Healthy, 1)
		equal(t, "whether it is said to start empty", strings.Contains(s.losses(), "start empty"), action == message.Discard)
	}
}

// adoptOnReturn starts a machine whose replica may have left it for a disk that is lost, and says that it had not.
func (s *rig) adoptOnReturn(machine int) {
	s.t.Helper()
	s.machines[machine].Host.Start()
	s.Run(time.Hour)
	contains(s.t, s.status().Note, "data adopt")
	equal(s.t, "the adoption's problem", s.decide(message.Adopt, machine, nil), "")
}

func TestADoubtOfAMoveOutlastsTheEmptyMachine(t *testing.T) {
	t.Parallel()
	s := loseAllButAnUnheardRetiree(t)
	for _, empty := range []int{0, 2} {
		s.assign(message.Retire, empty)
		s.Run(time.Hour)
	}
	s.restartLeader()
	equal(t, "the replicas", s.replicas(), "")
	equal(t, "the problem", s.decide(message.Adopt, 1, nil), "")
	equal(t, "the replicas after a person's word", s.replicas(), "1=0 ")
}
