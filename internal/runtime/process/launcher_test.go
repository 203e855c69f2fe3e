package process

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestDataChangesHandsWhateverItsFilesAreNamed(t *testing.T) {
	if os.Geteuid() != 0 {
		tooltest.Lacks(t, "root")
	}
	dir := t.TempDir()
	file := filepath.Join(dir, "caf\xe9", "menu")
	if err := errors.Join(os.Mkdir(filepath.Dir(file), 0o700), os.WriteFile(file, nil, 0o600), provideData(dir, nobody, nobody)); err != nil {
		t.Fatal(err)
	}
	var stat syscall.Stat_t
	if err := syscall.Lstat(file, &stat); err != nil || stat.Uid != nobody {
		t.Errorf("the file is user %d's: %v", stat.Uid, err)
	}
}
