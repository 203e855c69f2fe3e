package files

import (
	"os"

	"golang.org/x/sys/unix"
)

func punch(file *os.File, offset, length int64) {
	// Control holds the descriptor, so a concurrent Close cannot hand it to another file.
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
		})
	}
}
