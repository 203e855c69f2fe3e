package blobs

import (
	"testing"

	"lodestar/internal/platform/disk/files/filestest"
)

func TestASyncLeavesNothingUnsynced(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	for _, key := range []string{"first", "second"} {
		put(t, s, key, noise(1, 10_000))
		err := syncNow(s)
		if names := filestest.Unsynced(t, dir); err != nil || len(names) > 0 {
			t.Fatalf("a power cut could harm %v (%v)", names, err)
		}
	}
}
