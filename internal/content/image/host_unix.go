//go:build unix

package image

import (
	"io/fs"
	"syscall"
)

func makePipe(path string) error { return syscall.Mkfifo(path, 0o600) }

func hasOneName(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 1 }
