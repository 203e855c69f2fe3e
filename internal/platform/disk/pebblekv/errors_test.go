package pebblekv

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failing is a file system on which the reads that fails picks, by their count, give errno.
func failing(errno syscall.Errno, fails func(read int64) bool) vfs.FS {
	var reads atomic.Int64
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		reading := slices.Contains([]errorfs.OpKind{errorfs.OpOpen, errorfs.OpList, errorfs.OpStat, errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpFileStat}, op.Kind)
		if reading && fails(reads.Add(1)) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: errno}
		}
		return nil
	}))
}

func TestAReadThatFailsDuringAStartLosesNothing(t *testing.T) {
	const keys = 160
	original := newFixture(t, 1)
	kv := original.open()
	original.loop.Await(write(kv, 0, keys/2))
	original.must(kv.db.Flush())
	for i := keys / 2; i < keys; i += 10 {
		original.loop.Await(write(kv, i, i+10))
	}
	original.must(kv.Close())
	for read := int64(1); ; read++ {
		f := newFixture(t, 1)
		f.must(os.CopyFS(f.dir, os.DirFS(original.dir)))
		var failed atomic.Bool
		adjust := func(o *pebble.Options) {
			o.FS = failing(syscall.EIO, func(n int64) bool { return n == read && !failed.Swap(true) })
			// Pebble leaves these running when Open fails, which would end a real process.
			o.DisableAutomaticCompactions, o.DisableTableStats = true, true
		}
		if kv, err := Open(f.loop, f.dir, Options{Small: true, OnDamage: func(err error) { t.Error(err) }, adjust: adjust}); err == nil {
			f.must(kv.Close())
		}
		kv := f.open()
		if n := count(kv); n != keys {
			t.Errorf("after read %d failed, %d of %d keys are left", read, n, keys)
		}
		if f.must(kv.Close()); !failed.Load() {
			return
		}
	}
}

func TestAScrubThatCannotReadCondemnsNothing(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EMFILE} {
		f := newFixture(t, 1)
		kv := f.open()
		f.loop.Await(write(kv, 0, 100))
		f.must(kv.db.Flush())
		// Only the scrub's reads fail: Pebble has a file system of its own.
		var failures atomic.Int32
		scrubbed := &database{dir: kv.dir, log: kv.log, options: kv.options, db: kv.db, onDamage: kv.onDamage}
		scrubbed.files = &patientFS{FS: failing(errno, func(int64) bool { return failures.Add(1) > 0 })}
		stop, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			scrubbed.scrubEvery(0, stop)
			close(stopped)
		}()
		f.loop.Await(func() bool { return failures.Load() > 1 || len(f.damaged) > 0 })
		if _, err := os.Stat(filepath.Join(f.dir, damagedFile)); err == nil {
			t.Fatalf("%v was taken for damage", errno)
		}
		close(stop)
		<-stopped
		f.must(kv.Close())
	}
}

func TestADiskThatFailsUnderACommitIsNamedWithNoPanic(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EROFS, syscall.EIO} {
		var broken atomic.Bool
		adjust := func(o *pebble.Options) {
			o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return &fs.PathError{Op: "write", Path: op.Path, Err: errno}
				}
				return nil
			}))
		}
		failures := make(chan error)
		end := func(err error) {
			failures <- err
			select {} // as if the process had ended
		}
		d, err := openDatabase(t.TempDir(), Options{Small: true, OnFailure: end, adjust: adjust}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		broken.Store(true)
		go d.commit([]change{{}}, true)
		if err := <-failures; !errors.Is(err, errno) {
			t.Errorf("for %v, got %v", errno, err)
		}
	}
}

func TestALockThatCannotBeMadeBlamesNoOtherProcess(t *testing.T) {
	f := newFixture(t, 1)
	f.must(os.MkdirAll(filepath.Join(f.dir, "LOCK"), 0o700))
	if _, err := Open(f.loop, f.dir, Options{Small: true}); !errors.Is(err, syscall.EISDIR) || strings.Contains(err.Error(), "another process") {
		t.Errorf("got %v", err)
	}
}
