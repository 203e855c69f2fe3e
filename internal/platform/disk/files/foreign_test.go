package files

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

func ok(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// inTree works in a new directory that has some empty files.
func inTree(t *testing.T, names ...string) {
	t.Chdir(t.TempDir())
	for _, name := range names {
		ok(t, os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, nil, 0o644))
	}
}

func bind(t *testing.T, source, target string) {
	tooltest.Root(t)
	if err := unix.Mount(source, target, "", unix.MS_BIND, ""); err != nil {
		tooltest.Lacks(t, "the right to mount")
	}
	t.Cleanup(func() { ok(t, unix.Unmount(target, unix.MNT_DETACH)) })
}

func stat(t *testing.T, name string) (s unix.Stat_t) {
	t.Helper()
	ok(t, unix.Lstat(name, &s))
	return s
}

func TestRemoveLeavesAMountWholeAndNamesIt(t *testing.T) {
	inTree(t, "other/kept", "app/a", "app/deep/shared/hidden", "app/z")
	bind(t, "other", "app/deep/shared")
	if err := Remove("app"); !errors.Is(err, ErrMounted) || err.Error() != "app/deep/shared: "+ErrMounted.Error() {
		t.Errorf("got %v", err)
	}
	stat(t, "other/kept")
	if left, _ := os.ReadDir("app"); len(left) != 1 {
		t.Errorf("%v are left", left)
	}
}

func TestRemoveEmptiesADirectoryThatIsAMountItself(t *testing.T) {
	inTree(t, "disk/old/data", "app/hidden")
	bind(t, "disk", "app")
	ok(t, Remove("app"), os.Mkdir("disk/old", 0o755))
}

func TestRemovePassesClosedDirectoriesAndFollowsNoLink(t *testing.T) {
	inTree(t, "outside/kept", "app/closed/caf\xe9/file")
	ok(t, os.Symlink("../outside", "app/link"), os.Chmod("app/closed/caf\xe9", 0o500), os.Chmod("app/closed", 0))
	ok(t, Remove("app"), Remove("absent/too"), os.Mkdir("app", 0o755))
	stat(t, "outside/kept")
}

func TestADirectoryThatBecomesALinkAfterItWasSeenLeadsNowhere(t *testing.T) {
	inTree(t, "outside/kept", "app/swapped/file")
	ok(t, os.Chmod("outside", 0o755), os.Chmod("app/swapped", 0o500))
	ok(t, workingDir.with("app/swapped", func(seen held) error {
		ok(t, os.Rename("app/swapped", "app/moved"), os.Symlink("../outside", "app/swapped"))
		return seen.empty()
	}), os.Remove("app/moved"))
	if stat(t, "outside/kept"); stat(t, "outside").Mode&0o777 != 0o755 {
		t.Error("the mode of what the link leads to has changed")
	}
}

func TestGiveReachesNothingOutsideItsDirectory(t *testing.T) {
	inTree(t, "other/file", "linked", "pointed", "app/deep/own", "app/shared/hidden")
	bind(t, "other", "app/shared")
	ok(t, os.Link("linked", "app/hard"), os.Symlink("../pointed", "app/soft"), os.Link("app/deep/own", "app/twice"))
	ok(t, Give("app", 7, 8, func(int) bool { return true }))
	for name, want := range map[string]uint32{"other": 0, "other/file": 0, "linked": 0, "pointed": 0, "app": 7, "app/deep": 7, "app/deep/own": 7, "app/soft": 7} {
		if got := stat(t, name).Uid; got != want {
			t.Errorf("%s is user %d's", name, got)
		}
	}
}

func TestADeepTreeTakesLittleMemory(t *testing.T) {
	inTree(t, "app/file")
	const depth = 900
	name := strings.Repeat("d", 255)
	dir, err := unix.Open("app", unix.O_PATH|unix.O_CLOEXEC, 0)
	for range depth {
		parent := dir
		ok(t, err, unix.Mkdirat(parent, name, 0o700))
		dir, err = unix.Openat(parent, name, unix.O_PATH|unix.O_CLOEXEC, 0)
		unix.Close(parent)
	}
	unix.Close(dir)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ok(t, Remove("app"))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > depth*32<<10 {
		t.Errorf("it took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
