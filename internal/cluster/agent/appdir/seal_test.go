package appdir

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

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

func TestAFullCheckServesOneStartSoonAfterIt(t *testing.T) {
	for name, then := range map[string]func(sealed){
		"an instance has started": func(s sealed) { s.Use(s.dir, ReadOnly)() },
		"it is old":               func(sealed) { time.Sleep(sealLife) },
		"it is half as old, and a turn is near": func(s sealed) {
			time.Sleep(sealLife / 2)
			s.Refresh(s.dir)
		},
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

func TestWhatWouldBeReadFromTheDiskIsCheckedAgain(t *testing.T) {
	s := newSealed(t)
	later := func() bool {
		s.readsAll()
		s.seals.byDir[s.dir].made = time.Now().Add(-uncachedLife)
		return s.readsAll()
	}
	if later() {
		t.Error("bytes in the cache were read again")
	}
	if s.do(os.Truncate(s.dir+"/lib/file", 64<<20)); !later() { // no cache has a hole that was never read
		t.Error("bytes on the disk passed unread")
	}
}
