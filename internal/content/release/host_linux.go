package release

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// changeTime is moved by a chmod, a chown or a copy, which leave a file's mtime.
func changeTime(info fs.FileInfo) time.Time {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return time.Unix(stat.Ctim.Unix())
	}
	return time.Time{}
}

func cloneFile(to, from int) error { return unix.IoctlFileClone(to, from) }

// hasWriter is false where it cannot tell. Linux grants no lease on a file that is open for writing, but a network's file system may grant none at all.
func hasWriter(path string) bool {
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(file) // which ends the lease
	var system unix.Statfs_t
	local := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}
	if unix.Fstatfs(file, &system) != nil || !slices.Contains(local, uint32(system.Type)) {
		return false
	}
	_, err = unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_RDLCK)
	return errors.Is(err, unix.EAGAIN)
}

// capabilityOf is empty for a file that has none.
func capabilityOf(path string) []byte {
	var attribute [64]byte
	size, err := unix.Lgetxattr(path, capabilityAttribute, attribute[:])
	if err != nil {
		return nil
	}
	return slices.Clone(attribute[:size])
}
