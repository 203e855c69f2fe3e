package store

import (
	"testing"

	"lodestar/internal/platform/disk/files/filestest"
)

func TestACommitLeavesNothingUnsynced(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	for seed := range byte(2) {
		add(t, s, seed)
		if names := filestest.Unsynced(t, dir); len(names) > 0 {
			t.Fatalf("a power cut could harm %v", names)
		}
	}
}
