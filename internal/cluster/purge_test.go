package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func purge(generation uint64) message.Intent {
	return message.Intent{App: web, Generation: generation, Remove: true, Purge: true}
}

// dataSince lists each machine's tag, or 0 where it has no data.
func (s *rig) dataSince() string {
	var tags []uint64
	for _, m := range s.machines {
		tags = append(tags, m.tags[web]*uint64(oneIf(m.data[web])))
	}
	return fmt.Sprint(tags)
}

func TestPurgeThatNeverArrivesIsDoneOnce(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	next := intent(3, "c")
	next.LastPurge = 2
	s.install(next)
	equal(t, "the data", s.dataSince(), "[3 3 3]")
	equal(t, "the purge", s.outcomes[2].State, message.Removed)
	s.send(purge(2))
	later := intent(4, "d")
	later.LastPurge = 2
	s.install(later)
	equal(t, "the data after the purge itself has come", s.dataSince(), "[3 3 3]")
}

func TestAForgottenPurgeIsDoneOnce(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for _, next := range []message.Intent{intent(3, "c"), intent(4, "d")} {
		next.Purged = 2
		s.install(next)
		equal(t, "the data", s.dataSince(), "[3 3 3]")
	}
}

func TestPurgeGoesByTheDatasOwnTag(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	forgetful := s.machines[0]
	forgetful.powerOff()
	forgetful.Disk().Wipe()
	s.send(purge(2))
	s.expect(2, message.Removed)
	forgetful.Host.Start()
	s.Run(time.Minute)
	equal(t, "the data, with one agent's state lost", s.dataSince(), "[0 0 0]")

	s.install(intent(3, "c"))
	forgetful.undeletable = true
	s.send(purge(4))
	s.Run(time.Minute)
	midPurge := forgetful.Disk().Snapshot()
	forgetful.undeletable = false
	s.install(intent(5, "e"))
	forgetful.Kill()
	forgetful.Disk().Restore(midPurge)
	forgetful.Host.Start()
	s.Run(time.Hour)
	equal(t, "the data, with one agent's state old", s.dataSince(), "[5 5 5]")
}

func TestPurgeOutlivesEveryKeeper(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	away := s.machines[0]
	away.powerOff()
	s.send(purge(2))
	s.install(intent(3, "c"))
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 3, Settled: 3, Purge: 2})
	s.deploy(intent(3, "c"))
	s.Run(time.Hour)
	s.expectRunning("c c c")
	equal(t, "the data", s.dataSince(), "[3 3 3]")
}

func TestPurgeThatFailsSaysSoAndBlocksNothing(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	host := s.host(0)
	host.undeletable = true
	s.send(purge(2))
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "cannot delete the app's data: operation not permitted")
	s.install(intent(3, "c"))
	equal(t, "instances on the old data", len(host.programs), 0)
	host.undeletable = false
	s.Run(time.Minute)
	equal(t, "the old data is left", host.data[web], false)
}

func TestPurgedAppLeavesReportsWhileTheGroundRemembersIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.send(purge(2))
	s.expect(2, message.Removed)
	confirm := func(unlist bool) int {
		s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Index: s.report.Index, Unlist: unlist})
		s.Run(2 * time.Hour)
		return len(s.report.Apps)
	}
	equal(t, "apps, under an older ground", confirm(false), 1)
	equal(t, "apps", confirm(true), 0)
	s.send(purge(2))
	s.expect(2, message.Removed)
	equal(t, "apps, once it has heard again", confirm(true), 0)
	s.install(intent(3, "c"))
}

func TestARestartOfTheAgentDoesNotEndABlockedPurge(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	host := s.host(0)
	host.undeletable = true
	s.send(purge(2))
	s.await("the cause", func() bool { return s.status().Stuck })
	s.restartAgent(host)
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "cannot delete the app's data")
}

func TestARemovedAppIsReportedWhileAMachineCannotPurgeIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	away := s.host(0)
	away.undeletable = true
	away.powerOff()
	s.send(purge(2))
	s.expect(2, message.Removed)
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Index: s.report.Index, Unlist: true})
	s.await("a report without the app", func() bool { return len(s.report.Apps) == 0 })
	away.Host.Start()
	s.await("the cause", func() bool { return s.status().Stuck })
	contains(t, s.status().Note, "cannot delete the app's data")
	away.undeletable = false
	s.await("a report without the app", func() bool { return len(s.report.Apps) == 0 })
}
