package store

import (
	"testing"
	"time"
)

func TestAnUnfinishedReleaseKeepsItsChunksThroughARestartUntilItIsGivenUp(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	wanted, err := putFiles(s, 1)
	ok(t, err)
	garbage, err := putFiles(s, 2)
	ok(t, err)
	ok(t, s.Unfinished.Keep(wanted))
	ok(t, s.Close())
	s = open(t, dir)
	dropped, left := s.Unfinished.Drop(time.Now().Add(-time.Hour))
	ok(t, collect(s))
	if dropped || !left || len(s.Missing(wanted)) > 0 {
		t.Error("its chunks are gone")
	}
	dropped, left = s.Unfinished.Drop(time.Now().Add(time.Hour))
	ok(t, collect(s))
	if !dropped || left || len(s.Missing(wanted)) == 0 || len(s.Missing(garbage)) == 0 {
		t.Error("chunks stay for ever")
	}
}

func TestACommittedReleaseIsNoLongerUnfinished(t *testing.T) {
	s := open(t, t.TempDir())
	m, err := putFiles(s, 1)
	ok(t, err)
	ok(t, s.Unfinished.Keep(m))
	ok(t, s.Commit(m))
	ok(t, collect(s))
	if len(s.Missing(m)) == 0 {
		t.Error("its chunks outlived it")
	}
}
