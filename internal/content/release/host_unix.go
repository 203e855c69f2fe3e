//go:build unix

package release

import (
	"io/fs"
	"syscall"
)

func inodeOf(_ string, info fs.FileInfo) (inode, error) {
	stat := info.Sys().(*syscall.Stat_t)
	return inode{uint64(stat.Dev), stat.Ino}, nil //nolint:unconvert // Dev's type varies by platform.
}
