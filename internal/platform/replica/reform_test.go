package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
)

func (s *site) reform(m *member, epoch uint64, note string) {
	s.t.Helper()
	if err := m.Reform(epoch, []byte(note)); err != nil {
		s.t.Fatal(err)
	}
}

func TestReformOutlivesADeadMember(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := runningSite(t, seed)
		dead, ahead, behind := s.roles()
		behind.Partition()
		s.put(dead, "k=saved")
		for _, m := range s.members {
			m.PowerOff()
		}
		behind.Heal()
		ahead.start()
		behind.start()
		s.expectWaiting(behind, dead)

		s.reform(behind, 2, "vouched")
		s.expect(s.leader(), "k", "saved")
		s.expect(behind, "epoch2", "vouched")

		// A restart needs a further epoch, which keeps what was saved even if one has an old disk.
		old := behind.Disk().Snapshot()
		s.put(ahead, "k=later")
		ahead.PowerOff()
		behind.Disk().Restore(old)
		ahead.start()
		behind.start()
		s.expectWaiting(behind, dead)
		s.reform(behind, 3, "vouched")
		s.expect(s.leader(), "k", "later")

		// An empty disk may have been in a later epoch, with the third.
		behind.Disk().Wipe()
		behind.start()
		s.expectWaiting(behind, dead)

		// Once the third is back, it must be read again.
		dead.start()
		s.converge()
		dead.Kill()
		ahead.Kill()
		ahead.start()
		s.expectWaiting(ahead, dead)
	}
}

func TestAnOldDiskCannotReviveAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	c, a, b := s.roles()
	c.Kill()
	s.reform(b, 2, "a and b")
	s.put(s.leader(), "k=second")
	old := b.Disk().Snapshot()

	a.Kill()
	c.start()
	s.expectWaiting(c, a)
	s.reform(b, 3, "b and c")
	s.put(s.leader(), "k=third")

	c.Kill()
	b.Disk().Restore(old)
	a.start()
	b.start()
	s.expectWaiting(b, c)
	c.start()
	s.expect(s.leader(), "k", "third")
}

func TestOldEpochMemberDiscardsItsState(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	survivor, first, second := s.roles()
	s.fill(survivor, "old", 50, 1)
	survivor.Partition()
	first.Disk().Wipe()
	second.Disk().Wipe()
	s.startAll()
	s.Run(5 * time.Second)
	s.reform(first, 7, "afresh")
	s.put(s.leader(), "new=1")
	survivor.Heal()
	s.converge()
	if got, want := survivor.all(), map[string]string{"epoch7": "afresh", "new": "1"}; !maps.Equal(got, want) {
		t.Fatalf("it holds %v", got)
	}
}

func TestLoneSurvivorNeedsAnotherToReform(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	first, second, survivor := s.roles()
	s.put(survivor, "k=saved")
	first.Disk().Wipe()
	second.Disk().Wipe()
	s.Run(time.Second)
	if err := survivor.Reform(2, nil); !errors.Is(err, replica.ErrAlone) {
		t.Fatalf("a lone replica's reform gave %v", err)
	}
	first.start()
	s.expectWaiting(first, second)
	s.reform(survivor, 2, "")
	s.leader()
	s.expect(first, "k", "saved")
}

func TestEmptyDisksDoNotGoOnWithoutTheSurvivorThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	for step := range 60 {
		s := runningSite(t, uint64(step))
		s.put(s.leader(), "k=saved")
		s.converge()
		survivor := s.members[step%3]
		for _, m := range s.members {
			if m.PowerOff(); m != survivor {
				m.Disk().Wipe()
			}
		}
		s.startAll()
		s.Run(time.Minute)
		s.reform(s.members[step/3%3], 2, "vouched")
		s.Run(time.Duration(step) * 100 * time.Microsecond)
		survivor.PowerOff()
		s.Run(time.Minute)
		survivor.start()
		s.Run(time.Minute)
		if s.leading() == nil {
			s.reform(survivor, 3, "vouched again")
		}
		s.expect(s.leader(), "k", "saved")
	}
}

func TestReformOfAWorkingGroupLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := runningSite(t, seed)
		var saved []string
		for i := range 100 {
			s.After(time.Duration(i)*time.Millisecond, func() {
				s.members[i%3].Propose(tag, fmt.Appendf(nil, "k%d=saved", i), func(_ any, err error) {
					if err == nil {
						saved = append(saved, fmt.Sprint("k", i))
					}
				})
			})
		}
		for _, m := range s.members {
			s.Run(time.Duration(seed) * 500 * time.Microsecond)
			s.reform(m, 2, "once")
		}
		s.converge()
		s.reform(s.members[0], 2, "replayed")
		s.converge()
		s.expect(s.members[0], "epoch2", "once")
		for _, key := range saved {
			s.expect(s.members[0], key, "saved")
		}
	}
}

func TestReformSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for step, ended := uint64(0), false; !ended; step++ {
		for index := range 3 {
			s := runningSite(t, step)
			s.put(s.members[2], "k=saved")
			s.Run(time.Second)
			s.members[0].Disk().Wipe()
			s.members[1].Disk().Wipe()
			s.startAll()
			s.Run(time.Second)
			began := s.Events()
			s.reform(s.members[0], 2, "vouched")
			s.RunUntil(time.Minute, func() bool { return s.Events() >= began+step })
			ended = s.Events() < began+step
			s.members[index].Kill()
			s.Run(5 * time.Second)
			s.startAll()
			s.Run(5 * time.Second)
			s.reform(s.members[0], 2, "vouched")
			s.converge()
			s.expect(s.members[0], "epoch2", "vouched")
			// Without the survivor, the two empty ones may rightly have gone ahead.
			if index != 2 {
				s.expect(s.members[0], "k", "saved")
			}
		}
	}
}

func backup(s *site, m *member) []byte {
	var file bytes.Buffer
	written := false
	m.Backup(&file, func(err error) {
		if written = true; err != nil {
			s.t.Fatal(err)
		}
	})
	s.await("backup", time.Minute, func() bool { return written })
	return file.Bytes()
}

func TestRestoredBackupRunsOnlyInANewEpoch(t *testing.T) {
	t.Parallel()
	for copies := 1; copies <= 3; copies++ {
		s := runningSite(t, 1)
		leader := s.leader()
		s.fill(leader, "k", 500, 10_000)
		want := leader.all()
		for i := range 500 {
			leader.Propose(tag, fmt.Appendf(nil, "k%d=later", i*2), nil)
		}
		file := backup(s, leader)
		for index, m := range s.members {
			if m.Disk().Wipe(); index >= 3-copies {
				m.prepare = func(kv disk.KV) {
					if err := replica.Restore(kv, bytes.NewReader(file)); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
		s.startAll()
		s.expectWaiting(s.members[2])
		s.reform(s.members[0], s.members[0].Status().HighestEpoch+1, "restored")
		s.converge()
		if want["epoch2"] = "restored"; !maps.Equal(s.members[0].all(), want) {
			t.Fatalf("with %d copies, the state is not that at the backup", copies)
		}
		if replica.Restore(s.members[0].Process().KV(), bytes.NewReader(file)) == nil {
			t.Fatal("a backup replaced a replica's state")
		}
	}
}

func restore(file []byte) error {
	host := world.New(1).NewHost("h", func(*world.Process) {})
	host.Start()
	return replica.Restore(host.Process().KV(), bytes.NewReader(file))
}

func smallBackup(t testing.TB) []byte {
	s := runningSite(t, 1)
	s.fill(s.leader(), "k", 3, 3)
	return backup(s, s.leader())
}

func TestDamagedBackupIsRefused(t *testing.T) {
	t.Parallel()
	file := smallBackup(t)
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1
		if restore(flipped) == nil || restore(file[:i]) == nil {
			t.Fatalf("damage at byte %d went unnoticed", i)
		}
	}
}

func FuzzRestore(f *testing.F) {
	good := smallBackup(f)
	f.Add(good)
	f.Fuzz(func(t *testing.T, file []byte) {
		if accepted := restore(file) == nil; accepted != bytes.HasPrefix(file, good) {
			t.Fatalf("accepted: %v", accepted)
		}
	})
}

// A founder dies before anyone has joined it, and the others carry on.
func TestAbandonedReformDiscardsNothing(t *testing.T) {
	t.Parallel()
	for _, reformAgain := range []bool{false, true} {
		s := runningSite(t, 1)
		founder, first, second := s.members[0], s.members[1], s.members[2]
		s.reform(founder, 2, "abandoned")
		s.await("founding", time.Second, func() bool { return founder.LogEpoch() == 2 })
		founder.Partition()
		s.Run(20 * time.Second)
		s.put(first, "k=saved")
		if reformAgain {
			second.Kill()
		}
		founder.Heal()
		s.Run(time.Second)
		if reformAgain {
			s.reform(founder, 3, "")
			s.leader()
			second.start()
		}
		s.converge()
		s.expect(founder, "k", "saved")
	}
}
