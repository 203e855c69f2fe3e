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
