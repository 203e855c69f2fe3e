package process

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// An agent without root cannot give a restore mounts of its own. Its command would write an old dump
// over the data on a disk that is mounted late, so it is killed as soon as the kernel tells of that.

// lateMounts watches for disks that come on, above or below a directory.
type lateMounts struct {
	// table is the descriptor of the mount table, which Go's own poller must not be given.
	table  int
	dir    string
	before []string
}

// openLateMounts is nil unless the instance is a restore that sees the machine's mounts.
func (in *instance) openLateMounts() *lateMounts {
	if n, isNative := in.runtime.launcher.(*native); !in.Instance.Restore || !isNative || n.canMount {
		return nil
	}
	dir, err := filepath.EvalSymlinks(in.data().dir)
	watch := &lateMounts{dir: dir}
	if err == nil {
		watch.table, err = unix.Open(mountTable, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		in.runtime.Warn("cannot watch for disks that are mounted during a restore", err)
		return nil
	}
	watch.before = watch.points()
	return watch
}

func (w *lateMounts) points() []string {
	table, _ := os.ReadFile(mountTable) // it is read again at the next change
	return slices.DeleteFunc(mountPoints(table), func(point string) bool { return !within(point, w.dir) && !within(w.dir, point) })
}

// await gives the place of the first new disk, or "" once alive has ended.
func (w *lateMounts) await(alive context.Context) string {
	const milliseconds = 50
	for ended := false; !ended; {
		ended = alive.Err() != nil
		if changes, _ := unix.Poll([]unix.PollFd{{Fd: int32(w.table), Events: unix.POLLPRI}}, milliseconds); changes <= 0 {
			continue
		}
		now, left := w.points(), w.before
		for _, point := range now {
			at := slices.Index(left, point)
			if at < 0 {
				return point
			}
			left = slices.Delete(left, at, at+1)
		}
		w.before = now
	}
	return ""
}

func (in *instance) killAtLateMount(alive context.Context, watch *lateMounts) {
	if in.lateMount = watch.await(alive); in.lateMount != "" {
		in.endStrays(0)
	}
}
