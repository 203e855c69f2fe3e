package cluster

import (
	"errors"
	"maps"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// lossesAfterAnImage puts a replica's machine back to before some use of it.
func lossesAfterAnImage(t *testing.T, use func(*rig), age time.Duration) string {
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	home := s.host(0)
	disk, tags := home.Disk().Snapshot(), maps.Clone(home.tags)
	use(s)
	s.Run(age)
	equal(t, "the losses before", s.losses(), "")
	s.powerCut()
	home.Disk().Restore(disk)
	home.tags = tags
	s.startAll()
	s.Run(3 * time.Hour)
	equal(t, "the replicas", s.replicas(), "0=0 ")
	return s.losses()
}

func TestADiskThatGoesBackToAnOlderCopyIsNamed(t *testing.T) {
	t.Parallel()
	for since, use := range map[string]func(*rig){
		"a deploy":    func(s *rig) { s.install(unhooked(stateful(2, 1))) },
		"two hours":   func(s *rig) { s.Run(2 * time.Hour) },
		"six minutes": func(s *rig) { s.Run(time.Minute) },
		"a reboot":    func(s *rig) { s.powerCut(); s.startAll() },
	} {
		t.Run(since, func(t *testing.T) {
			equal(t, "the losses", lossesAfterAnImage(t, use, 5*time.Minute), olderCopy)
		})
	}
}

// tellOfImage does to a machine that is off what `site restored` does to its data.
func (r *fakeRuntime) tellOfImage(mark uint64) {
	for _, name := range agent.PutBackTags(r.tags) {
		r.tags[name] = mark
	}
}

const olderCopy = "the disk of machine 0 has gone back to an older copy, so replica 0 may lack what it wrote since; "

func TestAYoungImageIsNamedAfterAnOrderlyStop(t *testing.T) {
	t.Parallel()
	stop := func(s *rig) {
		left, began := false, s.Now()
		s.host(0).agent.Leave(func() { left = true })
		s.await("the agent's leave", func() bool { return left })
		equal(t, "whether the controllers' word ended the wait", s.Now()-began < 2*time.Second, true)
	}
	equal(t, "the losses", lossesAfterAnImage(t, stop, 0), olderCopy)

	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	stop(s)
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	equal(t, "the losses with no image", s.losses(), "")
}

func TestAnAgentThatNobodyAnswersStillStops(t *testing.T) {
	t.Parallel()
	s, left := newSite(t, 1, 3), 0
	s.install(stateful(1, 1))
	for _, c := range s.controllers {
		c.Pause()
	}
	s.host(0).agent.Leave(func() { left++ })
	s.Run(3 * time.Second)
	equal(t, "its leaves", left, 1)
}

func TestAnImageThatTheCrewTellsOfIsNamedOnce(t *testing.T) {
	t.Parallel()
	for _, forgets := range []bool{false, true} {
		s, one := newSiteWith(t, 1, 1, 1-lan.Replicas), unhooked(stateful(1, 1))
		s.install(one)
		answer := answerAfter(s.report)
		s.powerCut()
		s.machines[0].tellOfImage(77)
		if forgets {
			s.controllers[0].wipe()
		}
		s.startAll()
		if forgets {
			s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
			answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1, Good: &one}}
			s.tell(message.KindEpoch, answer)
			s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
			s.deploy(one)
		}
		s.Run(time.Hour)
		equal(t, "the replicas and losses", s.replicas()+s.losses(), "0=0 "+olderCopy)
		equal(t, "the mark", s.machines[0].tags[agent.PutBackTags(s.machines[0].tags)[0]], 0)
	}
}

func TestAnImageFromBeforeAnAppBecameStatefulIsNamedDuringItsProbation(t *testing.T) {
	t.Parallel()
	s, one, two := newSiteWith(t, 1, 1, 1-lan.Replicas), unhooked(stateless(1, 1)), unhooked(stateful(2, 1))
	s.Run(time.Minute)
	home := s.machines[0]
	image := home.Disk().Snapshot()
	s.install(one)
	s.install(two)
	answer := answerAfter(s.report)
	s.powerCut()
	home.Disk().Restore(image)
	home.loseData()
	clear(home.tags)
	s.controllers[0].wipe()
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 2, Reported: 2, Settled: 2, Good: &one}}
	s.tell(message.KindEpoch, answer)
	s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
	s.deploy(two)
	s.Run(time.Hour)
	equal(t, "the losses", s.losses(), "the cluster has rebuilt its record, and no machine in service has any data of replicas [0], so they start empty; ")
}

func TestLimitADiskThatGoesBackByAMinuteIsNamed(t *testing.T) {
	t.Parallel()
	losses := lossesAfterAnImage(t, func(*rig) {}, time.Minute)
	knownbug.Shows(t, func() error {
		if losses == "" {
			return errors.New("no loss is reported")
		}
		return nil
	})
}

func TestAReplicaThatKeepsCrashingCostsTheKeepersNoMoreRecords(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	before := s.leader().keeper.App(web).Homes.Revision
	for range 20 {
		s.host(0).crashAll()
		s.Run(time.Minute)
	}
	equal(t, "whether there was at most one in five minutes", s.leader().keeper.App(web).Homes.Revision <= before+4, true)
}

func TestAClockThatJumpsEndsNoAlertOfALoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	s.machines[0].data[web] = false
	s.machines[0].crashAll()
	s.Run(time.Hour)
	s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Losses: message.SumOf(s.report.Losses)})
	s.Run(time.Minute)
	for _, c := range s.controllers {
		c.Skew(100 * 24 * time.Hour)
	}
	s.Run(3 * time.Hour)
	equal(t, "the losses", len(s.report.Losses), 1)
}

func TestLimitNoReplicaReturnsToAnUnheardRetireeAfterAnImage(t *testing.T) {
	t.Parallel()
	s, one := newSiteWith(t, 1, 2, 1-lan.Replicas), unhooked(stateful(1, 1))
	s.install(one)
	next := s.machines[1]
	answer, image, tags := answerAfter(s.report), next.Disk().Snapshot(), maps.Clone(next.tags)
	s.machines[0].powerOff()
	s.assign(message.Retire, 0)
	s.Run(time.Hour)
	equal(t, "the replicas", s.replicas(), "1=0 ")
	s.powerCut()
	next.Disk().Restore(image)
	next.loseData()
	next.tags = tags
	s.controllers[0].wipe()
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1, Good: &one}}
	s.tell(message.KindEpoch, answer)
	s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
	s.deploy(one)
	s.Run(time.Hour)
	knownbug.ShowsIf(t, s.replicas() == "0=0 ", "the replica runs on its old data")
}
