// Package hostpath opens the paths of a machine that a spec names.
//
// It follows only root's links. An app that can write on the way could otherwise have the
// agent give it any of the machine's files. Such an app can also change a path at any
// moment, so whatever is done to one is done through its descriptor.
package hostpath

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Open opens an absolute path with O_PATH. The file's name has no links.
func Open(path string) (*os.File, error) {
	const mostLinks = 40
	reached, err := os.OpenFile("/", unix.O_PATH, 0)
	for links, rest := 0, strings.Split(path, "/"); err == nil && len(rest) > 0; {
		var next *os.File
		var target string
		if next, target, err = step(reached, rest[0]); target == "" {
			reached.Close()
			reached, rest = next, rest[1:]
			continue
		}
		rest = append(strings.Split(target, "/"), rest[1:]...)
		if filepath.IsAbs(target) {
			reached.Close()
			reached, err = os.OpenFile("/", unix.O_PATH, 0)
		}
		links++
		if links > mostLinks {
			reached.Close()
			return nil, unix.ELOOP
		}
	}
	return reached, err
}

// step opens an entry of a directory, or gives its target if it is a link.
func step(dir *os.File, name string) (entry *os.File, target string, err error) {
	const flags = unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC
	if name == "" {
		name = "."
	}
	fd, err := unix.Openat(int(dir.Fd()), name, flags|unix.O_DIRECTORY, 0) // which sets off an automount
	if errors.Is(err, unix.ENOTDIR) {
		fd, err = unix.Openat(int(dir.Fd()), name, flags, 0)
	}
	if err != nil {
		return nil, "", err
	}
	entry = os.NewFile(uintptr(fd), filepath.Join(dir.Name(), name))
	var stat unix.Stat_t
	if err = unix.Fstat(fd, &stat); err == nil && stat.Mode&unix.S_IFMT != unix.S_IFLNK {
		return entry, "", nil
	}
	defer entry.Close()
	if err != nil {
		return nil, "", err
	} else if stat.Uid != 0 {
		return nil, "", fmt.Errorf("%s is a link that is not root's; name its target", entry.Name())
	}
	text := make([]byte, unix.PathMax)
	size, err := unix.Readlinkat(fd, "", text)
	if err != nil {
		return nil, "", err
	} else if size == 0 {
		return nil, "", unix.ENOENT
	}
	return nil, string(text[:size]), nil
}

// Stat describes what Open finds.
func Stat(path string) (stat unix.Stat_t, err error) {
	file, err := Open(path)
	if err != nil {
		return stat, err
	}
	defer file.Close()
	err = unix.Fstat(int(file.Fd()), &stat)
	return stat, err
}

// Of is a path that leads to an open file, wherever that has gone, until it is closed.
func Of(file *os.File) string { return fmt.Sprint("/proc/thread-self/fd/", file.Fd()) }
