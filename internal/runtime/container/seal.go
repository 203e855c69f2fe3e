package container

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A directory's seal is a file beside it, with its fingerprint.

func sealOf(dir string) string { return dir + ".seal" }

func seal(dir string) error {
	sum, err := fingerprint(dir)
	if err != nil {
		return err
	}
	return os.WriteFile(sealOf(dir), sum, 0o600)
}

// isSealed reads every byte under dir.
func isSealed(dir, seal string) bool {
	sealed, err := os.ReadFile(seal)
	if err != nil {
		return false
	}
	found, err := fingerprint(dir)
	return err == nil && bytes.Equal(found, sealed)
}

var readBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// fingerprint sums every name, owner, mode, link and byte under dir.
func fingerprint(dir string) ([]byte, error) {
	var sums []*[sha256.Size]byte
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	err := filepath.WalkDir(dir, func(name string, _ fs.DirEntry, err error) error {
		sum := new([sha256.Size]byte)
		sums = append(sums, sum)
		group.Go(func() error { return sumEntry(sum, name, name[len(dir):]) })
		return err
	})
	if err := errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	all := sha256.New()
	for _, sum := range sums {
		all.Write(sum[:])
	}
	return all.Sum(nil), nil
}

func sumEntry(sum *[sha256.Size]byte, path, name string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	hash, stat := sha256.New(), info.Sys().(*syscall.Stat_t)
	defer func() { hash.Sum(sum[:0]) }()
	fmt.Fprintf(hash, "%q %o %d %d\n", name, stat.Mode, stat.Uid, stat.Gid)
	switch info.Mode().Type() {
	case fs.ModeSymlink:
		target, err := os.Readlink(path)
		hash.Write([]byte(target))
		return err
	case 0:
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		buf := readBuffers.Get().(*[128 << 10]byte)
		defer readBuffers.Put(buf)
		_, err = io.CopyBuffer(hash, io.LimitReader(file, info.Size()), buf[:])
		return err
	case fs.ModeDir:
		var opaque [1]byte
		if n, err := unix.Lgetxattr(path, opaqueMark, opaque[:]); err == nil {
			hash.Write(opaque[:n])
		}
	}
	return nil
}
