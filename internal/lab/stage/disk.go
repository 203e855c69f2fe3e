package stage

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/release"
	"lodestar/internal/lab/family"
	"lodestar/internal/node"
)

// CopyDisk copies the node's data as a power cut would leave it. The node is
// frozen for the moments that this takes.
func (p *Process) CopyDisk() (putBack, discard func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.frozen == nil {
		pid := p.pidLocked()
		family.Signal(unix.SIGSTOP, pid)
		defer family.Signal(unix.SIGCONT, pid)
	}
	old, err := os.MkdirTemp(p.Dir, "old-")
	if err == nil {
		err = errors.Join(copyTree(old, p.Data), os.Chmod(old, 0o755))
	}
	p.check("copying the disk of", err)
	putBack = func() {
		p.check("putting back the disk of", errors.Join(release.Remove(p.Data), os.Rename(old, p.Data)))
	}
	discard = func() { p.check("discarding a disk of", release.Remove(old)) }
	return putBack, discard
}

// Wipe empties the node's data directory.
func (p *Process) Wipe() {
	p.check("wiping", errors.Join(release.Remove(p.Data), os.Mkdir(p.Data, 0o755)))
}

// Restored does as `site restored`.
func (p *Process) Restored() {
	if err := node.Restored(p.Node); !errors.Is(err, fs.ErrNotExist) { // the image may be from before its first start
		p.check("announcing the restore of", err)
	}
}

// Corrupt flips a few bytes in about half of the node's files, and always in
// the largest.
func (p *Process) Corrupt() {
	sizes, largest := map[string]int64{}, ""
	eachFile(p.Data, func(path string, info fs.FileInfo) {
		if info.Mode().IsRegular() && info.Size() > 0 {
			sizes[path] = info.Size()
			if info.Size() > sizes[largest] {
				largest = path
			}
		}
	})
	for path, size := range sizes {
		if path == largest || rand.N(2) == 0 {
			p.check("damaging", flipBytes(path, size))
		}
	}
}

func flipBytes(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil // it is gone, read-only or being executed, so others take the damage
	}
	defer file.Close()
	for range 3 {
		at, value := rand.N(size), []byte{0}
		if _, err := file.ReadAt(value, at); err != nil {
			return nil // it has shrunk
		}
		if _, err := file.WriteAt([]byte{^value[0]}, at); err != nil {
			return err
		}
	}
	return nil
}

// DiskUse is how many bytes of disk the node's data takes now.
func (p *Process) DiskUse() (bytes int64) {
	eachFile(p.Data, func(_ string, info fs.FileInfo) { bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks })
	return bytes
}

// eachFile walks a tree that is in use, passing over what vanishes meanwhile.
func eachFile(dir string, visit func(path string, info fs.FileInfo)) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				visit(path, info)
			}
		}
		return nil
	})
}

func copyTree(to, from string) (failure error) {
	eachFile(from, func(path string, info fs.FileInfo) {
		if err := copyEntry(to+path[len(from):], path, info.Mode()); !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	})
	return failure
}

func copyEntry(to, from string, mode fs.FileMode) error {
	switch {
	case mode.IsDir():
		return os.MkdirAll(to, mode.Perm()|0o700)
	case mode.Type() == fs.ModeSymlink:
		target, err := os.Readlink(from)
		if err != nil {
			return err
		}
		return os.Symlink(target, to)
	case !mode.IsRegular():
		return nil
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, mode.Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
