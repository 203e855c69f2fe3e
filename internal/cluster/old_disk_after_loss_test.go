package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// loseEveryDisk has the cluster recover with the ground, which last heard some report. It
// returns a function that brings one controller back with its disk from before.
func (s *rig) loseEveryDisk(heard message.Report, current message.Intent) (returnOld func()) {
	s.t.Helper()
	old := s.controllers[1]
	disk := old.Disk().Snapshot()
	s.powerCut()
	for _, m := range s.machines {
		clear(m.data)
		clear(m.tags)
		m.writer = ""
	}
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer, generation := answerAfter(heard), current.Generation
	answer.Nonce, answer.Request = s.epochRequest.Nonce, 9
	answer.Floors = []message.Floor{{App: web, Generation: generation, Reported: generation, Settled: generation}}
	s.report = message.Report{}
	s.tell(message.KindEpoch, answer)
	s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
	s.install(current)
	return func() {
		old.PowerOff()
		old.Disk().Restore(disk)
		old.Start()
		s.Run(time.Minute)
		s.leader().keeper.Look(func() {}) // it may have caught up from the machines alone
	}
}

func TestAnOldDiskMovesNoReplicaAfterEveryDiskWasLost(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*rig) (heard message.Report, current message.Intent){
		"one replica": func(s *rig) (message.Report, message.Intent) {
			return s.report, unhooked(stateful(1, 1))
		},
		"two that would swap": func(s *rig) (message.Report, message.Intent) {
			s.install(unhooked(stateful(2, 2)))
			return s.report, unhooked(stateful(2, 2))
		},
		"a move in an epoch that the ground never heard of": func(s *rig) (message.Report, message.Intent) {
			heard := s.report
			s.wipeControllers()
			s.wipeControllers()
			s.assign(message.Drain, 0)
			s.assign(message.Retire, 1)
			s.Run(time.Hour)
			return heard, unhooked(stateful(1, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.assign(message.Drain, 0)
			s.install(unhooked(stateful(1, 1)))
			s.assign(message.Enlist, 0)
			s.Run(time.Minute)
			returnOld := s.loseEveryDisk(history(s))
			s.Run(time.Hour)
			before, starts := s.replicas()+s.data(), len(s.starts)
			returnOld()
			s.Run(time.Hour)
			equal(t, "the replicas, their data, and the starts", fmt.Sprint(s.replicas()+s.data(), len(s.starts)), fmt.Sprint(before, starts))
		})
	}
}

func TestAnOldDiskRepeatsNoRunAfterEveryDiskWasLost(t *testing.T) {
	t.Parallel()
	s, often := newSite(t, 1, 3), job(1, "*/10 * * * *")
	s.assign(message.Drain, 0)
	s.install(often)
	s.Run(3 * time.Hour)
	s.assign(message.Drain, 1)
	s.Run(3*time.Hour + 5*time.Minute)
	s.assign(message.Enlist, 0)
	s.Run(time.Minute)
	returnOld := s.loseEveryDisk(s.report, often)
	runs := len(s.runs)
	s.await("a run", func() bool { return len(s.runs) > runs })
	s.Run(time.Minute)
	before := s.leader().keeper.App(web)
	returnOld()
	s.Run(5 * time.Minute)
	equal(t, "the runs since the loss", len(s.runs)-runs, 1)
	equal(t, "where it last worked", s.leader().keeper.App(web).Worked, before.Worked)
}

func TestAnOldDiskRepeatsNoRestartAfterEveryDiskWasLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(unhooked(stateless(1, 1)))
	s.ask(message.Request{ID: 1, Action: message.Restart, App: web})
	returnOld := s.loseEveryDisk(s.report, unhooked(stateless(1, 1)))
	starts := len(s.starts)
	returnOld()
	s.Run(time.Hour)
	s.expectRunning("1")
	equal(t, "the starts", len(s.starts), starts)
}

func TestARetirementFromBeforeEveryDiskWasLostIsNotRepeated(t *testing.T) {
	t.Parallel()
	s, retire := newSite(t, 1, 3), message.Request{ID: 1, Action: message.Retire, Machine: 0}
	s.ask(retire)
	s.ask(message.Request{ID: 2, Action: message.Enlist, Machine: 0})
	s.install(unhooked(stateful(1, 1)))
	s.loseEveryDisk(s.report, unhooked(stateful(1, 1)))
	before := s.replicas() + s.data()
	clear(s.answers)
	contains(t, s.ask(retire).Problem, "ask again")
	s.Run(time.Hour)
	equal(t, "the replica and its data", s.replicas()+s.data(), before)
	equal(t, "the problem of a new request", s.ask(message.Request{ID: 10, Action: message.Retire, Machine: 2}).Problem, "")
}

func TestAnOldDiskWithUnreportedControlsLiftsNoLaterHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(unhooked(stateless(1, 1)))
	heard := s.report
	s.wipeControllers()
	s.wipeControllers()
	s.assign(message.Drain, 1)
	s.assign(message.Drain, 2)
	s.Run(time.Minute)
	returnOld := s.loseEveryDisk(heard, unhooked(stateless(1, 1)))
	s.holdAll("docking")
	returnOld()
	s.Run(time.Hour)
	equal(t, "the hold, and the drained machines", fmt.Sprint(s.report.Hold, s.report.Drained.Members()), "docking[]")
}
