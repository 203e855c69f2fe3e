package appdir

import (
	"errors"
	"syscall"
	"time"

	"lodestar/internal/platform/disk/files"
)

// room is what apps may still write to a disk, and that with what is used. Some file systems count no inodes.
type room struct{ free, size, freeInodes, inodes int64 }

// roomAt has none if the disk does not answer.
func roomAt(path string) room {
	var usage syscall.Statfs_t
	if syscall.Statfs(path, &usage) != nil {
		return room{}
	}
	free := int64(usage.Bavail) * usage.Bsize
	return room{free, free + int64(usage.Blocks-usage.Bfree)*usage.Bsize, int64(usage.Ffree), int64(usage.Files)}
}

// Spare trees leave free one part in freeShare of a disk, and leastFree. That is more than can
// be written at fastestWriter bytes a second before the next look has found it and they have gone.
const (
	freeShare     = 5
	leastFree     = 2 << 30
	fastestWriter = 2 << 30
	shortestLook  = 250 * time.Millisecond
	longestLook   = 5 * time.Second
)

func (r room) margin() int64 { return max(r.size/freeShare, leastFree) }

func (r room) isShort() bool { return r.free < r.margin() || r.freeInodes < r.inodes/freeShare }

var errNoRoom = errors.New("the disk has too little room")

// admit asks for a quarter more than the margin, so that a spare is not made only to be dropped. Each inode may take a block besides.
func (r room) admit(bytes, inodes int64) error {
	r.free -= bytes + inodes*files.Block + r.margin()/4
	if r.inodes > 0 {
		r.freeInodes -= inodes + r.inodes/freeShare/4
	}
	if r.isShort() {
		return errNoRoom
	}
	return nil
}

// patience is how long the next look can wait.
func (r room) patience() time.Duration {
	return min(max(time.Duration(r.free/fastestWriter)*time.Second/4, shortestLook), longestLook)
}
