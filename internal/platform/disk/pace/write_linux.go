package pace

import (
	"os"

	"golang.org/x/sys/unix"
)

func writeOut(file *os.File, offset, length int64) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	// Control holds the descriptor, so a concurrent Close cannot hand it to another file.
	if raw.Control(func(fd uintptr) {
		err = unix.SyncFileRange(int(fd), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}) != nil {
		err = os.ErrClosed
	}
	if err != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}
