//go:build linux

package release

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/urgency"
)

// span is a run of one entry's chunks, so that a large file is worked on in parallel.
type span struct {
	// index is the entry's.
	index  int
	offset int64
	chunks []Chunk
	// last is true if it ends its file.
	last bool
}

const (
	spanChunks = 32
	// taskEntries is how many neighbours one goroutine takes at a time. Most share a directory.
	taskEntries = 128
)

// task is one span of a large file, or else the small entries from span.index up to end.
type task struct {
	span
	end int
}

func (m *Manifest) tasks() (tasks []task) {
	small := false // whether the last task is of small entries
	for i, entry := range m.entries {
		if len(entry.Chunks) <= spanChunks {
			if last := len(tasks) - 1; !small || i-tasks[last].index == taskEntries {
				tasks, small = append(tasks, task{span: span{index: i}}), true
			}
			tasks[len(tasks)-1].end = i + 1
			continue
		}
		var offset int64
		for chunks := range slices.Chunk(entry.Chunks, spanChunks) {
			tasks = append(tasks, task{span: span{index: i, offset: offset, chunks: chunks}})
			offset += Entry{Chunks: chunks}.Size()
		}
		tasks[len(tasks)-1].last, small = true, false
	}
	return tasks
}

type oneCoreKey struct{}

// onOneCore keeps an eachSpan to one goroutine.
func onOneCore(ctx context.Context) context.Context {
	return context.WithValue(ctx, oneCoreKey{}, true)
}

// eachSpan works on all of a release's entries. newWorker is called for each goroutine.
func eachSpan(ctx context.Context, m *Manifest, newWorker func() (work func(span) error, end func())) error {
	group, ctx := errgroup.WithContext(ctx)
	tasks, lanes := m.tasks(), workers()
	if ctx.Value(oneCoreKey{}) != nil {
		lanes = 1
	}
	// Consecutive turns are far apart in the release, since Linux makes one name at a time in a directory.
	stride := (len(tasks) + lanes - 1) / lanes
	var turns atomic.Int64
	for range min(lanes, len(tasks)) {
		group.Go(func() (err error) {
			work, end := newWorker()
			defer end()
			for turn := int(turns.Add(1) - 1); turn < lanes*stride && err == nil; turn = int(turns.Add(1) - 1) {
				if at := turn%lanes*stride + turn/lanes; at < len(tasks) {
					if err = urgency.Yield(ctx); err == nil {
						err = m.do(tasks[at], work)
					}
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (m *Manifest) do(t task, work func(span) error) (err error) {
	if t.end == 0 {
		return work(t.span)
	}
	for i := t.index; i < t.end && err == nil; i++ {
		err = work(span{index: i, chunks: m.entries[i].Chunks, last: true})
	}
	return err
}

// folder keeps open the directory that one goroutine is working in. An os.Root would walk
// each file's path again, and an os.File asks the poller about each: those were most of a small file's cost.
type folder struct {
	root *os.Root
	// top is root's own directory, and fd that of name if entered is set.
	top     *os.File
	name    string
	fd      int
	entered bool
}

// enter returns the descriptor of a path's directory, and the path's last name.
func (c *folder) enter(name string) (dir int, base string, err error) {
	parent, base := path.Split(name)
	if !c.entered || parent != c.name {
		c.leave()
		if c.fd, err = c.openDir(path.Clean(parent)); err != nil {
			return -1, base, err
		}
		c.name, c.entered = parent, true
	}
	return c.fd, base, nil
}

// openDir takes one call where Root takes two for each name. Root is left for an older kernel, and to word any error.
func (c *folder) openDir(name string) (fd int, err error) {
	if c.top == nil {
		if c.top, err = c.root.Open("."); err != nil {
			return -1, err
		}
	}
	how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	if fd, err := unix.Openat2(int(c.top.Fd()), name, &how); err == nil {
		return fd, nil
	}
	dir, err := c.root.OpenFile(name, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return -1, err
	}
	defer dir.Close()
	return unix.FcntlInt(dir.Fd(), unix.F_DUPFD_CLOEXEC, 0)
}

// open follows no link at the path's end, and waits for no pipe, whatever a running app has put there.
func (c *folder) open(name string, flags int, mode uint32) (int, error) {
	dir, base, err := c.enter(name)
	if err != nil {
		return -1, err
	}
	return uninterrupted(func() (int, error) {
		return unix.Openat(dir, base, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, mode)
	})
}

func (c *folder) stat(name string) (stat unix.Stat_t, err error) {
	dir, base, err := c.enter(name)
	if err == nil {
		err = unix.Fstatat(dir, base, &stat, unix.AT_SYMLINK_NOFOLLOW)
	}
	return stat, err
}

// remove deletes whatever is at a path.
func (c *folder) remove(name string) error {
	dir, base, err := c.enter(name)
	if err != nil {
		return err
	}
	if err := unix.Unlinkat(dir, base, 0); err == nil || errors.Is(err, unix.ENOENT) {
		return nil
	}
	return files.RemoveIn(c.root, name)
}

func (c *folder) leave() {
	if c.entered {
		_ = unix.Close(c.fd) // it was only searched
		c.entered = false
	}
}

func (c *folder) close() {
	c.leave()
	if c.top != nil {
		_ = c.top.Close()
		c.top = nil
	}
}

// about names the file in a bare error number.
func (c *folder) about(op, name string, err error) error {
	if errno, bare := err.(unix.Errno); bare { //nolint:errorlint // A wrapped one has its name already.
		return &fs.PathError{Op: op, Path: filepath.Join(c.root.Name(), name), Err: errno}
	}
	return err
}

// uninterrupted repeats a call that a signal has ended, as some network file systems let one.
func uninterrupted(call func() (int, error)) (int, error) {
	for {
		if n, err := call(); !errors.Is(err, unix.EINTR) {
			return n, err
		}
	}
}
