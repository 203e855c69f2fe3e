package appdir

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/loop/looptest"
)

// sealed is a release's directory that has passed a full check.
type sealed struct {
	*Tree
	t   *testing.T
	dir string
}

func newSealed(t *testing.T) sealed {
	tree, err := Open(looptest.New(t, 1), t.TempDir(), "", nil)
	s := sealed{tree, t, t.TempDir()}
	s.do(err, os.Mkdir(s.dir+"/lib", 0o755), os.WriteFile(s.dir+"/top", []byte("whole"), 0o644), os.WriteFile(s.dir+"/lib/file", []byte("whole"), 0o644))
	if !s.readsAll() || s.readsAll() {
		t.Fatal("a full check is not needed exactly once")
	}
	return s
}

func (s sealed) do(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

func (s sealed) readsAll() (full bool) {
	s.do(s.Check(s.dir, func() error {
		full = true
		return nil
	}))
	return full
}

func TestAnyChangeSinceAFullCheckCallsForAnother(t *testing.T) {
	for name, change := range map[string]func(dir string) error{
		"bytes, with the size and time put back": func(dir string) error {
			before, err := os.Stat(dir + "/lib/file")
			return errors.Join(err, os.WriteFile(dir+"/lib/file", []byte("whale"), 0), os.Chtimes(dir+"/lib/file", before.ModTime(), before.ModTime()))
		},
		"a mode":            func(dir string) error { return os.Chmod(dir+"/lib", 0o700) },
		"a file less":       func(dir string) error { return os.Remove(dir + "/top") },
		"a file more":       func(dir string) error { return os.WriteFile(dir+"/more", nil, 0o644) },
		"a name at the top": func(dir string) error { return os.Rename(dir+"/lib", dir+"/other") },
		"a copy in its place": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t)
			if s.do(change(s.dir)); !s.readsAll() {
				t.Error("it passed unread")
			}
		})
	}
}

func TestAChangeIsFoundAnywhereInALargeDirectory(t *testing.T) {
	s := newSealed(t)
	for i := range 2*namesAtOnce + 1 {
		s.do(os.WriteFile(fmt.Sprint(s.dir, "/lib/", i), nil, 0o644))
	}
	s.readsAll()
	for i := range 20 {
		s.do(os.Chmod(fmt.Sprint(s.dir, "/lib/", i), 0o644))
		if !s.readsAll() || s.readsAll() {
			t.Fatalf("file %d: a full check is not needed exactly once", i)
		}
	}
}

func TestAFullCheckStandsOnlyIfItSawWhatIsThere(t *testing.T) {
	for name, then := range map[string]func(sealed){
		"it failed": func(s sealed) {
			s.Forget(s.dir)
			_ = s.Check(s.dir, func() error { return os.ErrInvalid })
		},
		"a file changed after it was read": func(s sealed) {
			s.Forget(s.dir)
			s.do(s.Check(s.dir, func() error { return os.WriteFile(s.dir+"/top", []byte("longer"), 0) }))
		},
		"an instance started during it": func(s sealed) {
			s.Forget(s.dir)
			s.do(s.Check(s.dir, func() error {
				s.Use(s.dir, ByModes)()
				return nil
			}))
		},
		"a privileged instance ran beside it": func(s sealed) {
			defer s.Use(s.dir, Privileged)()
			s.readsAll()
		},
		"an instance that could have mapped a file ran beside it": func(s sealed) {
			s.do(os.Chmod(s.dir+"/top", 0o666))
			defer s.Use(s.dir, ByModes)()
			s.readsAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSealed(t)
				if then(s); !s.readsAll() {
					t.Error("it passed unread")
				}
			})
		})
	}
}

// rot returns a way to change a file's bytes as a disk's own fault does: in the kernel's cache, and with no new ctime.
func (s sealed) rot(name string, size int) (flip func(at int)) {
	file, err := os.OpenFile(s.dir+name, os.O_RDWR, 0)
	s.do(err, file.Truncate(int64(size)))
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_WRITE, unix.MAP_SHARED)
	s.do(err)
	s.t.Cleanup(func() { s.do(unix.Munmap(mapped)) })
	return func(at int) {
		mapped[at]++ // only the first write to a page sets the ctime
		s.readsAll()
		mapped[at]++
	}
}

func TestDamageInTheKernelsCacheIsFoundBeforeAStart(t *testing.T) {
	const size = 2*spanBytes + 1
	for name, then := range map[string]func(sealed){
		"the reading is old":      func(sealed) { time.Sleep(readingLife) },
		"an instance has started": func(s sealed) { s.Use(s.dir, ReadOnly)() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSealed(t)
				small, large := s.rot("/top", 5), s.rot("/lib/file", size)
				small(4)
				if then(s); !s.readsAll() {
					t.Error("a small file's damage passed")
				}
				for _, at := range []int{0, spanBytes - 1, spanBytes, size - 1} {
					large(at)
					if then(s); !s.readsAll() {
						t.Errorf("damage at byte %d passed", at)
					}
				}
			})
		})
	}
}

func TestBytesThatAreFoundAgainNeedNoFullCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSealed(t)
		s.Use(s.dir, ByModes)()
		if time.Sleep(time.Hour); !s.IsSealed(s.dir) || s.readsAll() {
			t.Error("it was checked in full")
		}
	})
}

func TestAQuickCheckIsTheOnlyReadingAndEachStartHasOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, readings := newSealed(t), 0
		s.Forget(s.dir)
		for i, before := range []func(){
			func() {},
			func() { time.Sleep(readingLife) },
			func() { s.Use(s.dir, ByModes)() },
			func() { s.do(os.Chmod(s.dir+"/top", 0o444)) },
		} {
			before()
			for range 2 {
				s.do(s.CheckQuickly(s.dir, func() error {
					readings++
					return nil
				}))
			}
			if readings != i+1 {
				t.Fatalf("step %d: %d readings", i, readings)
			}
		}
	})
}
