package release

import (
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

func changeTime(fs.FileInfo) time.Time { return time.Time{} }

// inodeOf is zero for anything but a file.
func inodeOf(path string, info fs.FileInfo) (inode, error) {
	if !info.Mode().IsRegular() {
		return inode{}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return inode{}, err
	}
	defer file.Close()
	var found windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &found)
	return inode{uint64(found.VolumeSerialNumber), uint64(found.FileIndexHigh)<<32 | uint64(found.FileIndexLow)}, err
}
