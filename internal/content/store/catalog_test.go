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
