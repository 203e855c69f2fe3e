package boxdir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Linux denies a lease on a file that is open for writing. But NFS 4 denies it whenever the server has
// given no delegation, and some file systems have no leases. There the machine's processes are read instead.
// Those show no writer on another machine, so a file that was written under its own name must also stand still for stillFor.

// stillFor is fleet time.
const stillFor = 5 * time.Minute

// still is stillFor by the wall clock.
func (d Dir) still() time.Duration { return time.Duration(float64(stillFor) / d.Loop.Speed()) }

// writers is what has been learnt about one folder while it is open.
type writers struct {
	probed, grantsLeases bool
	// mayBeUnseen is set once a lease has failed to say whether a file is open.
	mayBeUnseen bool
	// open is nil until the processes have been read.
	open map[fileID]bool
}

type fileID struct{ device, inode uint64 }

// forget has the processes read again.
func (w *writers) forget() { w.open = nil }

// isOpen is false of a file that cannot be opened, so that packing it says why.
func (f *boxFolder) isOpen(name string) bool {
	fd, err := openAt(f.File, name)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return f.hasWriter(fd)
}

func (f *boxFolder) hasWriter(fd int) bool {
	w, err := &f.writers, tryLease(fd)
	if err == nil {
		return false
	}
	if errors.Is(err, unix.EAGAIN) {
		if !w.probed {
			w.probed, w.grantsLeases = true, grantsLeases(f.File)
		}
		if w.grantsLeases {
			return true
		}
	}
	w.mayBeUnseen = true
	if w.open == nil {
		w.open = openForWriting()
	}
	var stat unix.Stat_t
	return unix.Fstat(fd, &stat) == nil && w.open[fileID{stat.Dev, stat.Ino}]
}

func tryLease(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends it too
	}
	return err
}

// grantsLeases asks for one on a file that nobody can be writing. That has no name, so the folder does not change.
func grantsLeases(folder *os.File) bool {
	writing, err := unix.Openat(int(folder.Fd()), ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return false
	}
	reading, err := unix.Open(fmt.Sprint("/proc/self/fd/", writing), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	_ = unix.Close(writing) // nothing was written
	if err != nil {
		return false
	}
	defer unix.Close(reading)
	return tryLease(reading) == nil
}

// openForWriting has the files of the processes that the agent may see.
func openForWriting() map[fileID]bool {
	open := map[fileID]bool{}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is sound
	for _, link := range links {
		var own unix.Stat_t
		if unix.Lstat(link, &own) != nil || own.Mode&unix.S_IWUSR == 0 {
			continue
		}
		var file unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &file) == nil { // which waits for no server
			open[fileID{unix.Mkdev(file.Dev_major, file.Dev_minor), file.Ino}] = true
		}
	}
	return open
}
