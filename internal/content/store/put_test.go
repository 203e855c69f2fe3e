package store

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/disk/pace"
)

// inBulk has a store take its disk for fast, and the next release for large.
func inBulk(t *testing.T, s *Store) {
	t.Helper()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.backlog.pacer = pace.Over(func(*os.File, int64, int64) (time.Duration, error) { return 0, nil })
	ok(t, s.backlog.pacer.Write(nil, 0, 1<<30))
	s.backlog.synced = -leastBulk
}

// meanwhile is a lock that has something happen while it is let go.
type meanwhile struct {
	sync.Locker
	happen func()
}

func (m meanwhile) Unlock() {
	m.Locker.Unlock()
	m.happen()
}

// duringAWrite reports whether that record was lost.
func duringAWrite(t *testing.T, s *Store, happen func(p *pack)) (lost bool) {
	t.Helper()
	s.writing.Lock()
	defer s.writing.Unlock()
	p, err := s.freePackLocked()
	ok(t, err)
	lost, err = p.extendUnlocking(meanwhile{&s.writing, func() { happen(p) }}, new(recordBuffer)[:100])
	ok(t, err)
	return lost
}

func TestBulkDataDoesNotWaitForAnotherWrite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	s := open(t, t.TempDir())
	inBulk(t, s)
	duringAWrite(t, s, func(busy *pack) {
		if !whole(s, add(t, s, 1)) || busy.size > 0 {
			t.Error("the release is not whole in another pack")
		}
	})
	if s.backlog.lanes() != 1 {
		t.Error("the next small release may take several syncs")
	}
}

func TestAPackIsNotSealedDuringAWrite(t *testing.T) {
	s := open(t, t.TempDir())
	add(t, s, 1)
	duringAWrite(t, s, func(busy *pack) {
		ok(t, collect(s))
		if len(s.unsealed) != 1 || s.unsealed[0] != busy {
			t.Error("no sync would reach the record")
		}
	})
}

func TestARecordIsLostIfTheDiskFailsDuringItsWrite(t *testing.T) {
	s := open(t, t.TempDir())
	s.backlog.pacer = pace.Over(func(*os.File, int64, int64) (time.Duration, error) { return 0, syscall.EIO })
	_, err := putFiles(s, 1)
	ok(t, err)
	lost := duringAWrite(t, s, func(*pack) { err = s.sync() })
	if !lost || !errors.Is(err, syscall.EIO) {
		t.Errorf("it counts, though the sync gave %v", err)
	}
}

func TestReleasesThatArePutAtOnceSurviveSweepsAndACrash(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	inBulk(t, s)
	releases, errs := make([]*release.Manifest, 6), make([]error, 6)
	var writers sync.WaitGroup
	for i := range releases {
		writers.Go(func() {
			lease := s.Lease()
			defer lease.Close()
			var seeds []byte
			for n := range 30 { // each shares half with the next
				seeds = append(seeds, byte(n+15*i))
			}
			if releases[i], errs[i] = putFiles(s, seeds...); errs[i] == nil {
				errs[i] = s.Commit(releases[i])
			}
			_, _ = s.Sweep()
		})
	}
	writers.Wait()
	ok(t, errors.Join(errs...))
	after := open(t, filestest.Crash(t, dir))
	for i, m := range releases {
		if !whole(s, m) || !whole(after, m) || after.Bytes() != s.Bytes() {
			t.Errorf("release %d is not whole, or %d bytes became %d", i, s.Bytes(), after.Bytes())
		}
	}
}
