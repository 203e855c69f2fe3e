package cluster

import (
	"errors"
	"maps"
	"testing"
	"time"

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
			equal(t, "the losses", lossesAfterAnImage(t, use, 5*time.Minute), "the disk of machine 0 has gone back to an older copy, so replica 0 may lack what it wrote since; ")
		})
	}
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
