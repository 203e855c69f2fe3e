package landlock

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

// confined runs work on a thread of its own, as on a kernel that knows only some rights.
func confined(rules Rules, known uint64, work func() error) error {
	ended := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		err := rules.restrict(known)
		if err == nil {
			err = work()
		}
		ended <- err
	}()
	return <-ended
}

func opened(fd int, err error) error {
	if err == nil {
		return unix.Close(fd)
	}
	return err
}

func TestNoKernelLetsAnAppEmptyAFileThatIsNotItsOwn(t *testing.T) {
	if !Available() {
		tooltest.Lacks(t, "Landlock")
	}
	node := t.TempDir()
	own, shown := filepath.Join(node, "data"), filepath.Join(node, "shown")
	rules := Rules{Hidden: []string{node}, Own: []string{own}, Shown: []string{shown}}
	if err := os.Mkdir(own, 0o700); err != nil {
		t.Fatal(err)
	}
	ways := map[string]func(string) error{
		"truncate":      func(path string) error { return unix.Truncate(path, 0) },
		"open to read":  func(path string) error { return opened(unix.Open(path, unix.O_RDONLY|unix.O_TRUNC, 0)) },
		"open for none": func(path string) error { return opened(unix.Open(path, unix.O_ACCMODE|unix.O_TRUNC, 0)) },
		"open to write": func(path string) error { return opened(unix.Open(path, unix.O_WRONLY|unix.O_TRUNC, 0)) },
		"openat2": func(path string) error {
			return opened(unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_RDONLY | unix.O_TRUNC}))
		},
	}
	kernels := map[string]uint64{"5.15": unix.LANDLOCK_ACCESS_FS_REFER | unix.LANDLOCK_ACCESS_FS_TRUNCATE, "6.1": unix.LANDLOCK_ACCESS_FS_TRUNCATE, "this one": 0}
	for kernel, lacks := range kernels {
		for way, empty := range ways {
			for _, path := range []string{filepath.Join(node, "keys"), shown} {
				if err := os.WriteFile(path, []byte("kept"), 0o600); err != nil {
					t.Fatal(err)
				}
				err := confined(rules, knownRights()&^lacks, func() error { return empty(path) })
				if text, _ := os.ReadFile(path); string(text) != "kept" {
					t.Errorf("on %s, %s leaves %q in %s, with %v", kernel, way, text, filepath.Base(path), err)
				}
			}
		}
		err := confined(rules, knownRights()&^lacks, func() error {
			file, err := os.Create(filepath.Join(own, "log"))
			if err != nil {
				return err
			}
			defer file.Close()
			return file.Truncate(1)
		})
		if err != nil {
			t.Errorf("on %s, it cannot truncate its own file: %v", kernel, err)
		}
	}
}
