package pebblekv

import (
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestar/internal/platform/disk/ballast"
	"lodestar/internal/platform/disk/files"
)

// retryAfter is the time between attempts to write to a full disk.
const retryAfter = 100 * time.Millisecond

// patientFS waits for room, where Pebble would stop the process.
type patientFS struct {
	vfs.FS
	log       *slog.Logger
	ballast   *ballast.File
	waiting   atomic.Int32
	onFailure failure
}

func isFull(err error) bool { return files.IsFull(err) || errors.Is(err, syscall.EFBIG) }

func (p *patientFS) retry(operation func() error) error {
	err := operation()
	if errors.Is(err, syscall.EROFS) { // after any other failure, a compaction may yet succeed
		p.onFailure.check(err)
	}
	if !isFull(err) {
		return err
	}
	if p.waiting.Add(1) == 1 {
		p.log.Warn("the disk is full", "error", err)
	}
	defer p.waiting.Add(-1)
	for ; isFull(err); err = operation() {
		if errors.Is(err, syscall.EFBIG) || !p.ballast.Shed() {
			time.Sleep(retryAfter)
		}
	}
	return err
}

func (p *patientFS) opened(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := p.retry(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.opened(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *patientFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.opened(func() (vfs.File, error) { return p.FS.ReuseForWrite(from, to, category) })
}

func (p *patientFS) Rename(from, to string) error {
	return p.retry(func() error { return p.FS.Rename(from, to) })
}

func (p *patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return p.retry(func() error { return p.FS.MkdirAll(dir, mode) })
}

func (p *patientFS) Unwrap() vfs.FS { return p.FS }

// patientFile does not repeat a failed sync, since a second would prove nothing.
type patientFile struct {
	vfs.File
	fs *patientFS
}

func (f patientFile) Write(data []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

// Preallocate does nothing, so that the log takes only the room that it uses.
func (patientFile) Preallocate(int64, int64) error { return nil }
