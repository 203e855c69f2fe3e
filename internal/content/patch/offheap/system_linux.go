package offheap

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func useHugePages(mapped []byte) {
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // only advice
}

// mappedFileBytes is the part of the process's resident size that is pages of files.
func mappedFileBytes() int {
	text, _ := os.ReadFile("/proc/self/statm") // without it, pages are released only by the clock
	var size, resident, shared int
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return shared * os.Getpagesize()
}

func reserve(file *os.File, size int64) error {
	for {
		switch err := unix.Fallocate(int(file.Fd()), 0, 0, size); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EOPNOTSUPP):
			return file.Truncate(size) // a full disk is then a fault, for Guard
		default:
			return err
		}
	}
}
