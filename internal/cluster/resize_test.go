package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// dropLastMachine restarts the controllers, one at a time, with one machine fewer.
func (s *rig) dropLastMachine() {
	s.uncounted++
	for _, c := range s.controllers {
		c.Kill()
		c.Start()
		s.runOnce(time.Minute)
	}
	s.runOnce(time.Hour)
}

func TestAMachineThatIsNoLongerCountedIsGivenUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.assign(message.Drain, 0)
	s.assign(message.Drain, 1)
	s.install(stateful(1, 1))
	s.assign(message.Enlist, 0)
	s.assign(message.Enlist, 1)
	s.dropLastMachine()
	equal(t, "replicas", s.replicas(), "0=0 ")
	equal(t, "machines, down and retired", fmt.Sprint(s.report.Machines, s.report.Down.Members(), s.report.Retired.Members()), "2 [] []")
	equal(t, "it is a keeper", s.leader().keeper.Site().Keeps(lan.Machine(2)), false)
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	equal(t, "instances, and its data", fmt.Sprint(len(s.instances(web)), s.machines[2].data[web]), "0 false")
}

func TestAMachineIsUsedOnceTheGroundCountsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.uncounted++
	for _, c := range s.controllers {
		c.Kill()
		c.Start()
	}
	s.Run(time.Hour)
	equal(t, "machines", s.where(web), "[0 1]")
	s.leader().Resize(2, 3)
	s.Run(time.Minute)
	equal(t, "machines", s.where(web), "[0 1 2]")
}

func TestASiteThatHasLostItsRecordKeepsAnAddedMachine(t *testing.T) {
	t.Parallel()
	s, db := smallSite(t, 1, 2), unhooked(stateful(3, 1))
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	s.uncounted++
	s.leader().Resize(2, 2)
	s.assign(message.Drain, 0)
	s.install(db)
	s.assign(message.Enlist, 0)
	s.lostUnder(message.Floor{App: web, Generation: 3, Reported: 3, Settled: 3, Good: &db, Homes: 1})
	s.install(db)
	equal(t, "the machines, and the replica's", fmt.Sprint(s.report.Machines, s.where(web)), "2[1]")
	s.leader().Resize(3, 1)
	s.Run(time.Hour)
	equal(t, "the machines under a later charter", s.report.Machines, 1)
}

func TestALowerCountThatComesAfterTheRestartsCountsAtOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.leader().Resize(2, 3)
	s.install(intent(1, "a"))
	s.uncounted++
	for _, c := range s.controllers {
		c.Kill()
		c.Start()
	}
	s.Run(time.Hour)
	equal(t, "machines before the ground's word", s.where(web), "[0 1 2]")
	s.leader().Resize(3, 2)
	s.Run(time.Hour)
	equal(t, "machines", s.where(web), "[0 1]")
}
