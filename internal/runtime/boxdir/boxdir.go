// Package boxdir is the folders of a machine's outboxes. It packs the files that apps
// rename into them, and deletes those once it is told that they are safe.
//
// The folders are the apps' own, so it follows no link, and trusts no name to stay one file's.
package boxdir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/message"
)

const (
	// glanceGap is the wall time between two looks at when a folder was changed.
	glanceGap = 250 * time.Millisecond
	// A file system may date changes that are coarseTime apart alike.
	coarseTime = 2 * time.Second
	// greatestAge keeps a file's age within a Duration at any speed of the clock.
	greatestAge = 100 * 365 * 24 * time.Hour
)

// Dir implements outbox.Folders.
type Dir struct {
	Context context.Context
	Loop    loop.Loop
	// Path is an app's outbox.
	Path func(app string) string
	// Crates blocks, and opens the machine's depot for them.
	Crates func() (*ondisk.Crates, error)
	Seen   *Seen
}

// Watch implements outbox.Folders.
func (d Dir) Watch(box message.Box, changed func()) (stop func()) {
	ctx, stop := context.WithCancel(d.Context)
	go func() {
		var last unix.Timespec
		var again time.Time
		for wait.For(ctx, glanceGap) {
			var stat unix.Stat_t
			_ = unix.Lstat(filepath.Join(d.Path(box.App), box.Name), &stat) // a folder that has gone has changed too
			if stat.Ctim != last {
				last, again = stat.Ctim, time.Now().Add(coarseTime)
				d.Loop.Post(changed)
			} else if !again.IsZero() && time.Now().After(again) {
				again = time.Time{}
				d.Loop.Post(changed)
			}
		}
	}()
	return stop
}

func statAt(folder *os.File, name string) (stat unix.Stat_t, err error) {
	err = unix.Fstatat(int(folder.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	return stat, err
}

// markOf changes with any write to a file, and with its replacement.
func markOf(stat unix.Stat_t) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, stat.Ino, stat.Size, stat.Ctim))
}

// Look implements outbox.Folders.
func (d Dir) Look(name message.Box, largest int64, done func(found outbox.Found, open outbox.OpenFiles)) {
	var found outbox.Found
	open := outbox.OpenFiles{}
	d.Loop.Go(func() {
		box, err := d.openBox(name)
		var files []candidate
		if err == nil {
			defer box.close()
			files, found.Problem, err = box.list(largest)
			d.Seen.order(name, files, d.still())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			found.Problem = "cannot read the folder: " + err.Error()
		}
		for _, file := range files {
			if file.withheld {
				continue
			}
			if file.isOpen() {
				open[file.inode] = file.name
				continue
			}
			if found.Files == 0 {
				found.First = file.size
			}
			found.Files, found.Bytes = found.Files+1, found.Bytes+file.size
		}
	}, func() { done(found, open) })
}

// Pack implements outbox.Folders.
func (d Dir) Pack(order outbox.Packing, done func(digest.Sum, error)) {
	crates, err := d.Crates()
	if err != nil {
		d.Loop.Post(func() { done(digest.Sum{}, err) })
		return
	}
	now, speed := time.Now(), d.Loop.Speed()
	ageOf := func(file candidate) time.Duration {
		return time.Duration(min(float64(now.Sub(time.Unix(0, file.came)))*speed, float64(greatestAge)))
	}
	crates.Pack(func(ctx context.Context, sink release.Sink) (*release.Manifest, error) {
		box, err := d.openBox(order.Label.Box)
		if err != nil {
			return nil, err
		}
		defer box.close()
		waiting, _, err := box.list(outbox.Largest(order.Label.Terms))
		d.Seen.order(order.Label.Box, waiting, d.still())
		var packed []crate.File
		var orders []int64
		var from *boxFolder
		most, dates := order.Most, dating{order: order, ageOf: ageOf}
		for _, next := range waiting {
			if next.withheld || next.isOpen() {
				dates.skip(next)
				continue
			}
			if next.size > most || len(packed) == crate.MostFiles || len(packed) > 0 && next.folder != from {
				break
			}
			// Filling the disk in vain would harm the machine's apps, at each try.
			if room := crates.Room(); next.size > room.Free-room.Reserve(0) {
				err = cmp.Or(err, fmt.Errorf("a copy of %q needs %s, and the disk has %s free: %w", next.name, units.Size(next.size), units.Size(room.Free), unix.ENOSPC))
			} else if file, failure := add(ctx, next, sink); failure != nil {
				err = cmp.Or(err, fmt.Errorf("%q: %w", next.name, failure))
			} else {
				packed, orders, from, most = append(packed, file), append(orders, dates.take(next)), next.folder, most-next.size
				continue
			}
			dates.skip(next)
		}
		slices.Reverse(packed)
		if len(packed) == 0 {
			return nil, cmp.Or(err, outbox.ErrUnsettled)
		}
		d.Seen.notePassed(order.Label.Box, dates.passed)
		return crate.Close(order.LabelOf(orders, from.purged), packed, sink)
	}, done)
}

func openAt(folder *os.File, name string) (int, error) {
	return unix.Openat(int(folder.Fd()), name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

// add refuses a file that is being written, as one is that was copied into place.
func add(ctx context.Context, listed candidate, sink release.Sink) (crate.File, error) {
	fd, err := openAt(listed.folder.File, listed.name)
	if errors.Is(err, fs.ErrNotExist) {
		return crate.File{}, outbox.ErrUnsettled
	} else if err != nil {
		return crate.File{}, err
	}
	content := os.NewFile(uintptr(fd), listed.name)
	defer content.Close()
	var before, after unix.Stat_t
	if err := unix.Fstat(fd, &before); err != nil {
		return crate.File{}, err
	}
	if before.Mode&unix.S_IFMT != unix.S_IFREG || before.Size != listed.size || listed.folder.hasWriter(fd) {
		return crate.File{}, outbox.ErrUnsettled
	}
	file, err := crate.Add(ctx, crate.File{Name: listed.name, Modified: before.Mtim.Nano(), Mark: markOf(before)}, io.LimitReader(content, before.Size), sink)
	if err = cmp.Or(err, unix.Fstat(fd, &after)); err == nil && markOf(after) != file.Mark {
		err = outbox.ErrUnsettled
	}
	return file, err
}

// WriteNewest implements outbox.Folders.
func (d Dir) WriteNewest(id digest.Sum, path string, done func(name string, err error)) {
	var name string
	var err error
	d.Loop.Go(func() {
		var crates *ondisk.Crates
		if crates, err = d.Crates(); err == nil {
			name, err = crates.WriteNewest(id, path)
		}
	}, func() { done(name, err) })
}
