package shim

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
)

// lateMounts watches for disks that come on, above or below Request.Guarded. Its zero value finds none.
type lateMounts struct {
	dir    string
	before []string
	// changed is sent to after each change in the mount table.
	changed chan struct{}
}

// watchMounts lasts as long as the shim.
func watchMounts(dir string) (w lateMounts, err error) {
	if dir == "" {
		return w, nil
	}
	if w.dir, err = filepath.EvalSymlinks(dir); err != nil {
		return w, err
	}
	table, err := unix.Open(procs.MountTable, unix.O_RDONLY|unix.O_CLOEXEC, 0) // Go's own poller would use up its events
	if err != nil {
		return w, err
	}
	changed := make(chan struct{})
	go func() {
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, -1); err == nil {
				changed <- struct{}{}
			} else if !errors.Is(err, unix.EINTR) {
				return
			}
		}
	}()
	w.changed = changed
	w.before, err = w.points()
	return w, err
}

func (w *lateMounts) points() ([]string, error) {
	all, err := procs.MountPoints()
	return slices.DeleteFunc(all, func(point string) bool {
		return !strings.HasPrefix(point+"/", w.dir+"/") && !strings.HasPrefix(w.dir, point+"/")
	}), err
}

// look gives the place of a disk that has come since the last look, or "".
func (w *lateMounts) look() string {
	if w.dir == "" {
		return ""
	}
	now, err := w.points()
	if err != nil { // it is read again at the next change, and at the end
		return ""
	}
	left := w.before
	w.before = now
	for _, point := range now {
		at := slices.Index(left, point)
		if at < 0 {
			return point
		}
		left = slices.Delete(left, at, at+1)
	}
	return ""
}
