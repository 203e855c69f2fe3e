package appdir

import (
	"os"
	"testing"

	"lodestar/internal/platform/loop/looptest"
)

func TestSpareInodesAreGivenUpWhenNoOthersAreFree(t *testing.T) {
	tree, err := Open(looptest.New(t, 1), t.TempDir(), "", nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		free  uint64
		spare int
		fails bool
	}{{1000, 2 * startInodes, false}, {3, 0, true}, {3 + 2*startInodes, 0, false}, {1000, 2 * startInodes, false}} {
		err := tree.checkInodes(step.free)
		if spare, _ := os.ReadDir(tree.Own("spare-inodes")); len(spare) != step.spare || step.fails != (err != nil) {
			t.Errorf("with %d free, %d are spare: %v", step.free, len(spare), err)
		}
	}
}
