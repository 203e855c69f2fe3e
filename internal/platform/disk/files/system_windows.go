package files

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

const onlyDirectory = 0

// create goes through a Root, since only a file that is opened so can be renamed or deleted while it is open.
func create(dir, name string, mode os.FileMode) (*os.File, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
}

// SyncDir has nothing to call: Windows cannot sync a directory.
func SyncDir(string) error { return nil }

// TryLock takes a lock that lasts until the file is closed, unless another has it.
func TryLock(file *os.File) (taken bool, err error) {
	err = windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, new(windows.Overlapped))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return false, nil
	}
	return err == nil, err
}

// Owner gives -1 for both, since Windows does not number its users.
func Owner(fs.FileInfo) (uid, gid int) { return -1, -1 }
