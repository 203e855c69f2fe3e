package store

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/pace"
)

func TestPutKeepsPaceWithASlowDisk(t *testing.T) {
	s := open(t, t.TempDir())
	var written atomic.Int64
	s.backlog.pacer = pace.Over(func(_ *os.File, _, length int64) (time.Duration, error) {
		written.Add(length)
		return time.Duration(length) * time.Second / 5e6, nil
	})
	for seed := range byte(40) {
		_, err := putFiles(s, seed)
		ok(t, err)
		if behind := s.Bytes() - written.Load(); behind > 600e3 {
			t.Fatalf("a commit would wait for %d bytes", behind)
		}
	}
}

// The kernel reports such a failure once, so the commit's own fsync would succeed.
func TestChunksThatFailedOnTheirWayToTheDiskAreNotCommitted(t *testing.T) {
	s := open(t, t.TempDir())
	var failed atomic.Bool
	s.backlog.pacer = pace.Over(func(*os.File, int64, int64) (time.Duration, error) {
		if failed.Swap(true) {
			return time.Second, nil
		}
		return 0, syscall.EIO
	})
	seeds := []byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	m, err := putFiles(s, seeds...)
	ok(t, err)
	if err := s.Commit(m); !errors.Is(err, release.ErrMissing) {
		t.Fatalf("the commit gave %v", err)
	}
	if !whole(s, add(t, s, seeds...)) {
		t.Error("they could not be stored again")
	}
}
