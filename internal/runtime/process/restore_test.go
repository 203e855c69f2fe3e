package process

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/shim"
)

func TestAnAgentWithoutRootSyncsADiskWithRootsDirectoryOnIt(t *testing.T) {
	needRoot(t)
	disk := t.TempDir()
	must(0, cmp.Or(os.Chmod(filepath.Dir(disk), 0o755), os.Chmod(disk, 0o755), os.Mkdir(filepath.Join(disk, "lost+found"), 0o700)))
	if err := shim.OnDoomedThread(func() error { return cmp.Or(unix.Setfsuid(4321), syncTree(disk)) }); err != nil {
		t.Error(err)
	}
}
