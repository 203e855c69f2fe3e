package landlock

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/tooltest"
)

func TestKnownBugAnAppRenamesAFileIntoAnotherDirectoryOnAnOldKernel(t *testing.T) {
	if !Available() {
		tooltest.Lacks(t, "Landlock")
	}
	own := t.TempDir()
	if err := os.MkdirAll(filepath.Join(own, "new", "mail"), 0o700); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, func() error {
		return confined(Rules{Own: []string{own}}, knownRights()&^(unix.LANDLOCK_ACCESS_FS_REFER|unix.LANDLOCK_ACCESS_FS_TRUNCATE), func() error {
			return os.Rename(filepath.Join(own, "new", "mail"), filepath.Join(own, "mail"))
		})
	})
}
