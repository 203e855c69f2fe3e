package appdir

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// stamp describes a tree without reading its files. Linux sets an inode's ctime at
// each change that is made through the file system, and lets nobody choose it.
type stamp struct {
	// sum covers each name, with its parent, inode, mode, owner, size and ctime.
	sum uint64
	// writable is set if a user other than root may write to some file.
	writable bool
	// precise is set if the file system is seen to keep fractions of a second.
	precise bool
}

var stampSeed = maphash.MakeSeed()

// namesAtOnce is how much of a directory one goroutine looks at.
const namesAtOnce = 1024

type stamper struct {
	group errgroup.Group
	mu    sync.Mutex
	stamp
	// contents sums the bytes too, if reads is set.
	reads    bool
	contents atomic.Uint64
}

// stampOf leaves out the top's own mode and times, which its runtime sets again after each check.
// With reads, it also gives a sum of every byte, at a fraction of the cost of a full check.
func stampOf(dir string, reads bool) (_ stamp, contents uint64, _ error) {
	s := &stamper{reads: reads}
	s.group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	err := cmp.Or(s.visit(unix.AT_FDCWD, dir), s.group.Wait())
	return s.stamp, s.contents.Load(), err
}

// share does some work on another goroutine if one is free, and else on this one.
func (s *stamper) share(work func() error) error {
	if s.group.TryGo(work) {
		return nil
	}
	return work()
}

func (s *stamper) visit(parent int, name string) error {
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return s.share(func() error { return s.list(fd, name) })
}

// list closes the directory, once all that look into it have ended.
func (s *stamper) list(fd int, name string) error {
	dir := os.NewFile(uintptr(fd), name)
	defer dir.Close()
	var lookers sync.WaitGroup
	defer lookers.Wait()
	var own unix.Stat_t
	for err := unix.Fstat(fd, &own); ; {
		names, unread := dir.Readdirnames(namesAtOnce)
		if err = cmp.Or(err, unread); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if len(names) < namesAtOnce {
			err = s.look(fd, own.Ino, names)
			continue
		}
		lookers.Add(1)
		err = s.share(func() error {
			defer lookers.Done()
			return s.look(fd, own.Ino, names)
		})
	}
}

func (s *stamper) look(dir int, parent uint64, names []string) error {
	type row struct {
		name           string
		parent, ino    uint64
		mode, uid, gid uint32
		size, ctime    int64
	}
	var found stamp
	for _, name := range names {
		var stat unix.Stat_t
		if err := unix.Fstatat(dir, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return err
		}
		found.sum += maphash.Comparable(stampSeed, row{name, parent, stat.Ino, stat.Mode, stat.Uid, stat.Gid, stat.Size, stat.Ctim.Nano()})
		found.precise = found.precise || stat.Ctim.Nsec != 0
		if s.reads {
			if err := s.read(dir, name, &stat); err != nil {
				return err
			}
		}
		switch stat.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			found.writable = found.writable || stat.Uid != 0 || stat.Mode&0o022 != 0
		case unix.S_IFDIR:
			if err := s.visit(dir, name); err != nil {
				return err
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stamp = stamp{s.sum + found.sum, s.writable || found.writable, s.precise || found.precise}
	return nil
}
