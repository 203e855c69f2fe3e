package cluster

import (
	"errors"
	"maps"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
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

func TestKnownBugADiskThatGoesBackByAMinuteIsNamed(t *testing.T) {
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

func TestKnownBugNoReplicaReturnsToAMachineThatTheCrewRetiredUnheard(t *testing.T) {
	t.Parallel()
	replicas := loseAllButAnUnheardRetiree(t).replicas()
	knownbug.Shows(t, func() error {
		if replicas != "" {
			return errors.New("the replica runs on its old data")
		}
		return nil
	})
}
