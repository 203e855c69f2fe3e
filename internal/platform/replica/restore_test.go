package replica_test

import (
	"bytes"
	"testing"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
)

func (m *member) restores(t *testing.T, file []byte) {
	m.Disk().Wipe()
	m.prepare = func(kv disk.KV) {
		if err := replica.Restore(kv, bytes.NewReader(file)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestABackupIsNotGivenUpForReplicasThatWereMadeAnew(t *testing.T) {
	t.Parallel()
	for epoch := uint64(1); epoch <= 2; epoch++ {
		for restored := range 3 {
			s := runningSite(t, 1)
			if epoch > 1 {
				s.reform(s.leader(), epoch, "")
				s.converge()
			}
			s.put(s.leader(), "k=saved")
			file := backup(s, s.leader())
			for _, m := range s.members {
				m.Disk().Wipe()
				m.prepare = replica.Init
			}
			s.members[restored].restores(t, file)
			other := s.members[(restored+1)%3]
			other.start()
			s.members[(restored+2)%3].start()
			if s.Run(time.Minute); !other.Status().Blank {
				t.Fatalf("two new replicas are at %+v", other.Status())
			}
			s.members[restored].start()
			s.Run(time.Minute)
			if got := other.Status(); got.Phase != replica.Waiting || got.Blank || got.Holders > 0 {
				t.Fatalf("beside a backup, a new replica is at %+v", got)
			}
			s.reform(other, epoch+1, "")
			s.converge()
			s.expect(other, "k", "saved")
		}
	}
}

func TestABackupGivesWayToTheGroupThatItCameFrom(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, restored, _ := s.roles()
	s.put(leader, "k=older")
	file := backup(s, leader)
	s.put(leader, "k=newer")
	restored.restores(t, file)
	restored.start()
	s.converge()
	s.expect(restored, "k", "newer")
}

func TestABackupIsNotGivenUpForOlderDisks(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	restored, first, second := s.roles()
	s.put(restored, "k=older")
	firstDisk, secondDisk := first.Disk().Snapshot(), second.Disk().Snapshot()
	s.put(restored, "k=newer")
	restored.restores(t, backup(s, restored))
	first.Disk().Restore(firstDisk)
	second.Disk().Restore(secondDisk)
	s.startAll()
	if s.Run(time.Minute); first.Status().Phase != replica.Waiting || first.Status().Holders > 0 {
		t.Fatalf("beside a newer backup, an old disk is at %+v", first.Status())
	}
	s.reform(first, 2, "")
	s.converge()
	s.expect(first, "k", "newer")
}
