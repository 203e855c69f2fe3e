package pebblekv

import (
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryAfter is the time between attempts to write to a full disk.
const retryAfter = 100 * time.Millisecond

// patientFS waits for room, where Pebble would stop the process.
type patientFS struct {
	vfs.FS
	log     *slog.Logger
	ballast *ballast
	waiting atomic.Int32
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func (p *patientFS) retry(operation func() error) error {
	err := operation()
	if !isFull(err) {
		return err
	}
	if p.waiting.Add(1) == 1 {
		p.log.Warn("the disk is full", "error", err)
	}
	defer p.waiting.Add(-1)
	for ; isFull(err); err = operation() {
		if errors.Is(err, syscall.EFBIG) || !p.ballast.shed() {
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

// ballast is a file that shrinks when the disk is full. It goes a slice at a
// time, because the node's bulk writes would take whatever was left over.
type ballast struct {
	path string
	size int64
	mu   struct {
		sync.Mutex
		held  int64
		tried time.Time
	}
}

const (
	ballastSlices = 32
	// ballastRetry is the least time between attempts to grow it back.
	ballastRetry = 10 * time.Second
)

func ballastOf(path string, size int) *ballast {
	b := &ballast{path: path, size: int64(size)}
	if info, err := os.Stat(path); err == nil {
		b.mu.held = info.Size()
	}
	return b
}

// shed frees some room, if it has any left.
func (b *ballast) shed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mu.held == 0 {
		return false
	}
	b.mu.held, b.mu.tried = max(0, b.mu.held-b.size/ballastSlices), time.Now()
	return os.Truncate(b.path, b.mu.held) == nil
}

// restore grows it back, if that leaves as much again free.
func (b *ballast) restore() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mu.held >= b.size || time.Since(b.mu.tried) < ballastRetry {
		return
	}
	b.mu.tried = time.Now()
	if usage, err := vfs.Default.GetDiskUsage(filepath.Dir(b.path)); err != nil || usage.AvailBytes < uint64(2*b.size) {
		return
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return
	}
	// Zeros would take no room on a file system that compresses. A failure
	// leaves the ballast short until the next attempt.
	n, _ := io.CopyN(file, rand.Reader, b.size-b.mu.held)
	b.mu.held += n
	_ = file.Close()
}
