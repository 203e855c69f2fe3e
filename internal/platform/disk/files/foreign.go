//go:build linux

package files

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// This file works in directories that another user may be changing. Each file is
// opened once, by its name in an open directory, and is then both looked at and
// changed through that descriptor. So no link is followed, whenever it is put there.
// Nor is a mount entered, since what it shows may be anybody's.

// ErrMounted is why a mount point cannot be deleted.
var ErrMounted = errors.New("a file system is mounted there; unmount it")

const longestPath = 1 << 10

// held is an open file of any kind.
type held struct {
	fd int
	// path is for errors. It is cut short, or a deep tree would take memory by the square of its depth.
	path string
	unix.Statx_t
}

// with holds a name in a directory while it is used. One that has gone is passed over.
func (dir held) with(name string, use func(held) error) error {
	file := held{path: filepath.Join(dir.path, name)}
	if len(file.path) > longestPath {
		file.path = file.path[:longestPath] + "…"
	}
	var err error
	if file.fd, err = unix.Openat(dir.fd, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err != nil {
		return file.failure(err)
	}
	defer unix.Close(file.fd)
	if err := unix.Statx(file.fd, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &file.Statx_t); err != nil {
		return file.failure(err)
	}
	return use(file)
}

var workingDir = held{fd: unix.AT_FDCWD}

func (f held) failure(err error) error {
	if err == nil || errors.Is(err, unix.ENOENT) {
		return nil
	}
	return fmt.Errorf("%s: %w", f.path, err)
}

func (f held) isDir() bool   { return f.Mode&unix.S_IFMT == unix.S_IFDIR }
func (f held) isMount() bool { return f.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 }

// each visits all the names in a directory, and returns the first error.
func (dir held) each(visit func(name string) error) error {
	fd, err := unix.Openat(dir.fd, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return dir.failure(err)
	}
	listing := os.NewFile(uintptr(fd), dir.path)
	names, err := listing.Readdirnames(-1)
	listing.Close()
	err = dir.failure(err)
	for _, name := range names {
		err = cmp.Or(err, visit(name))
	}
	return err
}

// Remove deletes a path and all that is under it, read-only directories included. If the
// path is itself a mount point, it is emptied. A mount below it is left whole, and is an error.
func Remove(path string) error {
	path = filepath.Clean(path)
	return workingDir.with(path, func(top held) error {
		if top.isMount() && top.isDir() {
			return top.empty()
		}
		return workingDir.remove(path)
	})
}

// RemoveIn deletes a name under a root, as Remove deletes what is below its path.
func RemoveIn(root *os.Root, name string) error {
	parent, err := root.OpenFile(filepath.Dir(name), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	return held{fd: int(parent.Fd()), path: parent.Name()}.remove(filepath.Base(name))
}

func (dir held) remove(name string) error {
	return dir.with(name, func(file held) error {
		switch {
		case file.isMount():
			return file.failure(ErrMounted)
		case !file.isDir():
			return file.failure(unix.Unlinkat(dir.fd, name, 0))
		case unix.Unlinkat(dir.fd, name, unix.AT_REMOVEDIR) == nil: // an empty one need not be readable
			return nil
		}
		return cmp.Or(file.empty(), file.failure(unix.Unlinkat(dir.fd, name, unix.AT_REMOVEDIR)))
	})
}

func (dir held) empty() error {
	if dir.Mode&0o700 != 0o700 {
		_ = unix.Chmod(fmt.Sprint("/proc/self/fd/", dir.fd), 0o700) // if that was needed, what follows fails
	}
	return dir.each(dir.remove)
}

// Give makes a directory, and each file under it whose owner is chosen, a user's and a
// group's. A file of root's, or of a third user's, stays theirs if it also has a name
// elsewhere: it may have been linked there in order to get it. The directory comes last, so
// that work which was cut short can be told from its owner.
func Give(dir string, uid, gid int, chosen func(owner int) bool) error {
	return workingDir.with(dir+"/.", func(top held) error {
		chown := func(file held) error { return file.failure(unix.Fchownat(file.fd, "", uid, gid, unix.AT_EMPTY_PATH)) }
		names := map[uint64]uint32{} // by inode
		var under func(dir held) error
		give := func(file held) (err error) {
			switch {
			case file.isMount():
				return nil
			case file.isDir():
				err = under(file)
			case file.Nlink > 1 && (file.Uid != top.Uid || file.Uid == 0):
				names[file.Ino]++
				if names[file.Ino] < file.Nlink {
					return nil
				}
			}
			if err != nil || int(file.Uid) == uid || !chosen(int(file.Uid)) {
				return err
			}
			return chown(file)
		}
		under = func(dir held) error { return dir.each(func(name string) error { return dir.with(name, give) }) }
		if err := under(top); err != nil {
			return err
		}
		return chown(top)
	})
}

// FindMount returns a path if it is a mount point, or else one below it, or "".
func FindMount(path string) (mount string) {
	var look func(file held) error
	look = func(file held) error {
		switch {
		case mount != "":
		case file.isMount():
			mount = file.path
		case file.isDir():
			return file.each(func(name string) error { return file.with(name, look) })
		}
		return nil
	}
	_ = workingDir.with(path, look) // what cannot be read is passed over
	return mount
}

// Merge makes a directory hold exactly what another holds, which it uses up. Each directory that both have stays
// the same one, since a process may work in it, or have it mounted. The top keeps its mode and owner too.
func Merge(from, to string) error {
	merged := false
	err := workingDir.with(from, func(source held) error {
		return workingDir.with(to, func(target held) error {
			merged = target.isDir()
			if !merged {
				return nil
			}
			return target.take(source, target.Mode)
		})
	})
	if err == nil && !merged {
		return cmp.Or(Remove(to), os.Rename(from, to))
	}
	return cmp.Or(err, Remove(from))
}

func (f held) chmod(mode uint16) error {
	return f.failure(unix.Chmod(fmt.Sprint("/proc/self/fd/", f.fd), uint32(mode&0o7777)))
}

func (dir held) take(source held, mode uint16) error {
	if err := cmp.Or(dir.chmod(dir.Mode|0o700), source.chmod(source.Mode|0o700)); err != nil {
		return err
	}
	wanted := map[string]bool{}
	err := source.each(func(name string) error {
		wanted[name] = true
		return source.with(name, func(next held) error { return dir.put(name, source, next) })
	})
	if err == nil {
		err = dir.each(func(name string) error {
			if wanted[name] {
				return nil
			}
			return dir.remove(name)
		})
	}
	return cmp.Or(err, dir.chmod(mode))
}

// put gives a directory the entry that another has. A file takes another's place in one step.
func (dir held) put(name string, source, next held) error {
	var merged bool
	err := dir.with(name, func(old held) error {
		merged = old.isDir() && next.isDir() && !old.isMount()
		if merged {
			return old.take(next, next.Mode)
		} else if old.isDir() || next.isDir() {
			return dir.remove(name)
		}
		return nil
	})
	if err != nil || merged {
		return err
	}
	move := func() error { return next.failure(unix.Renameat(source.fd, name, dir.fd, name)) }
	if next.isDir() { // one that is read-only cannot be given another parent
		return cmp.Or(next.chmod(next.Mode|0o700), move(), next.chmod(next.Mode))
	}
	return move()
}
