package appdir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/tooltest"
)

func TestARecordIsWrittenOnAFullDisk(t *testing.T) {
	dir, l := t.TempDir(), looptest.New(t, 1)
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=4m"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	s, err := Open(l, dir, "", func(digest.Sum, string) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	prepared := false
	s.Prepare("web", digest.Sum{}, func(error) { prepared = true })
	l.Await(func() bool { return prepared })
	if err := os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 5<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk gave %v", err)
	}
	if err := s.Replace(s.Own("instances", "a"), make([]byte, 48<<10), 0o600); err != nil {
		t.Fatal(err)
	}
}
