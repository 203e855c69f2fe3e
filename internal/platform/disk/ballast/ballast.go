// Package ballast holds disk space back for the small writes that must not fail.
package ballast

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// File shrinks when the disk is full. It goes a step at a
// time, because the node's bulk writes would take whatever was left over.
type File struct {
	path string
	size int64
	mu   struct {
		sync.Mutex
		held  int64
		tried time.Time
	}
}

const (
	steps = 32
	// retryAfter is the least time between attempts to grow it back.
	retryAfter = 10 * time.Second
)

// At takes over what is at path, if anything. Restore brings it to its size.
func At(path string, size int) *File {
	b := &File{path: path, size: int64(size)}
	if info, err := os.Stat(path); err == nil {
		b.mu.held = info.Size()
	}
	return b
}

// Shed frees some room, if it has any left.
func (b *File) Shed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mu.held == 0 {
		return false
	}
	b.mu.held, b.mu.tried = max(0, b.mu.held-b.size/steps), time.Now()
	return os.Truncate(b.path, b.mu.held) == nil
}

// Restore grows it back, if that leaves as much again free.
func (b *File) Restore() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mu.held >= b.size || time.Since(b.mu.tried) < retryAfter {
		return
	}
	b.mu.tried = time.Now()
	var usage syscall.Statfs_t
	if syscall.Statfs(filepath.Dir(b.path), &usage) != nil || usage.Bavail*uint64(usage.Bsize) < uint64(2*b.size) {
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
