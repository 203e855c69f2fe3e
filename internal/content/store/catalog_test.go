package store

import (
	"syscall"
	"testing"
)

func TestAProcessThatIsOutOfFilesLosesNoRelease(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir)
	m := add(t, first, 1, 2)
	ok(t, first.Close())
	s := open(t, dir)

	var limit syscall.Rlimit
	ok(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	ok(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: limit.Max}))
	complete, _ := s.Sweep()
	s.Audit()
	ok(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	if missing := s.Missing(m); complete || !s.Has(m.ID()) || len(missing) > 0 {
		t.Errorf("the sweep was complete: %v; the release is here: %v, and lacks %d chunks", complete, s.Has(m.ID()), len(missing))
	}
}

func TestBytesCountsEachChunkOnceUntilItIsCollected(t *testing.T) {
	dir, each := t.TempDir(), int64(len(noise(1)))
	s := open(t, dir)
	kept := add(t, s, 1, 2)
	add(t, s, 2, 3)
	ok(t, s.Close())
	if s = open(t, dir); s.Bytes() != 3*each {
		t.Errorf("three files of %d bytes count as %d", each, s.Bytes())
	}
	if ok(t, collect(s, kept)); s.Bytes() != 2*each {
		t.Errorf("two files of %d bytes count as %d", each, s.Bytes())
	}
}
