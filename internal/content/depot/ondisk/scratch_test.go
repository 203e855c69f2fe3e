package ondisk

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"lodestar/internal/content/depot"
)

func TestAPatchThatFillsADiskOnlyWhileItAppliesIsToldApart(t *testing.T) {
	full := &fs.PathError{Op: "write", Path: "scratch", Err: syscall.ENOSPC}
	if err := classify(full, depot.Room{Free: 90 << 20}); !errors.Is(err, depot.ErrNoScratch) {
		t.Errorf("with room afterwards: %v", err)
	}
	for _, cause := range []error{full, syscall.ENOSPC} {
		if err := classify(cause, depot.Room{}); errors.Is(err, depot.ErrNoScratch) || errors.Is(err, depot.ErrBadPatch) {
			t.Errorf("on a disk that stays full: %v", err)
		}
	}
}

func TestADiskWithNoInodesIsNoFaultOfThePatch(t *testing.T) {
	for _, c := range []struct {
		inodes, free uint64
		blamed       bool
	}{{1000, 500, true}, {0, 0, true}, {1000, 0, false}, {1000, 2, false}} {
		room := roomOf(syscall.Statfs_t{Bsize: 4096, Blocks: 1 << 20, Bavail: 1 << 19, Files: c.inodes, Ffree: c.free})
		if err := classify(syscall.ENOSPC, room); errors.Is(err, depot.ErrNoScratch) != c.blamed {
			t.Errorf("with %d of %d inodes free: %v", c.free, c.inodes, err)
		}
	}
}
