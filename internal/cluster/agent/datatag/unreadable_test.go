package datatag

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/platform/loop/looptest"
)

func TestOneTagThatCannotBeReadIsNotTakenForMissing(t *testing.T) {
	// The directories can be listed, but the path of this app's tag is too long to read, even for root.
	dir, app := t.TempDir(), strings.Repeat("a", 250)
	for len(dir)+len(app) < syscall.PathMax {
		dir = filepath.Join(dir, strings.Repeat("d", 100))
	}
	tags, err := Open(looptest.New(t, 1), dir, "moon")
	if err != nil {
		t.Fatal(err)
	}
	root, err := os.OpenRoot(tags.tags)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(root.Symlink(Encode(7), app), root.Close()); err != nil {
		t.Fatal(err)
	}
	if got, err := tags.All(); !errors.Is(err, syscall.ENAMETOOLONG) {
		t.Errorf("its tag is %d: %v", got[app], err)
	}
}
