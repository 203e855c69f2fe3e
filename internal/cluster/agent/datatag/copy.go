package datatag

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/disk/files"
)

// The data may be on a disk of its own, which outlives the links. So its directory, and each of its volumes that is on another mount,
// has a copy of them in an extended attribute: a line that says whose it is, and then "NAME TARGET" for each.
const (
	attribute    = "user.lodestar.tags"
	longestCopy  = 2048
	purgedSuffix = "@purged"
)

// heading ties a copy to one cluster and one directory. A backup that is put back
// with its attributes must not be taken for data that a purge has missed.
func (d *Dir) heading(data string) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, data, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fmt.Sprintln(d.cluster, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), err
}

// cannotHaveCopy is true where there is no directory or no copy, or the file system keeps none.
func cannotHaveCopy(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ERANGE)
}

func readCopy(data string) (string, error) {
	text := make([]byte, longestCopy)
	size, err := unix.Getxattr(data, attribute, text)
	return string(text[:max(0, size)]), err
}

// renewCopy follows any change in an app's links. It works off the loop, since the app's disk may hang.
func (d *Dir) renewCopy(app string) {
	lock, _ := d.copying.LoadOrStore(app, new(sync.Mutex))
	d.loop.Go(func() {
		lock.(*sync.Mutex).Lock()
		defer lock.(*sync.Mutex).Unlock()
		if _, err := os.Lstat(filepath.Join(d.tags, app)); err == nil {
			d.writeCopy(app)
		} else if d.wasPurged(app) { // an earlier renewal may have been writing just then
			d.removeCopy(app)
		}
	}, func() {})
}

// carriers are the folders that have a copy, with the data directory first.
func (d *Dir) carriers(app string) (dirs []string) {
	folders := d.folders(app)
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		if name == agent.DataFolder || !sameMount(folders[name], d.tags) {
			dirs = append(dirs, folders[name])
		}
	}
	return dirs
}

func (d *Dir) writeCopy(app string) {
	if d.dataIsApart() { // or the app's first start would make it, too late
		_ = os.Mkdir(filepath.Join(d.data, app), 0o700)
	}
	for _, data := range d.carriers(app) {
		d.writeCopyTo(app, data)
	}
}

func (d *Dir) writeCopyTo(app, data string) {
	text, err := d.heading(data)
	names, _ := fs.Glob(os.DirFS(d.tags), app+"@*")
	for _, name := range append(names, app) { // the age is last, since it shows that all are back
		if target, err := os.Readlink(filepath.Join(d.tags, name)); err == nil {
			text += fmt.Sprintln(name, target)
		}
	}
	if old, _ := readCopy(data); err == nil && old != text {
		if err = unix.Setxattr(data, attribute, []byte(text), 0); err == nil {
			err = files.SyncDir(data)
		}
	}
	if !cannotHaveCopy(err) {
		d.warn(err)
	}
}

func (d *Dir) dataIsApart() bool {
	var data, tags unix.Stat_t
	return unix.Stat(d.data, &data) == nil && unix.Stat(d.tags, &tags) == nil && data.Dev != tags.Dev
}

// dropCopy follows a purge. That is noted, so that no copy is believed if someone
// puts back a backup, or data that they had moved out of its way.
func (d *Dir) dropCopy(app string) {
	d.warn(renameio.Symlink(Encode(0), filepath.Join(d.tags, app+purgedSuffix)))
	d.removeCopy(app)
}

func (d *Dir) wasPurged(app string) bool {
	_, err := os.Lstat(filepath.Join(d.tags, app+purgedSuffix))
	return err == nil
}

func (d *Dir) removeCopy(app string) {
	for _, data := range d.carriers(app) {
		if err := unix.Removexattr(data, attribute); !cannotHaveCopy(err) {
			d.warn(err)
			d.sync(data)
		}
	}
}

// restore makes an app's links again from the first copy that its data has, if any.
func (d *Dir) restore(app string) error {
	if d.wasPurged(app) {
		return nil
	}
	for _, data := range d.carriers(app) {
		text, unread := readCopy(data)
		if cannotHaveCopy(unread) || isEmpty(data) {
			continue
		}
		heading, err := d.heading(data)
		if err := errors.Join(unread, err); err != nil {
			return err
		}
		if links, ours := strings.CutPrefix(text, heading); ours {
			// A data directory that was on the lost disk is then judged by whether it had files.
			return cmp.Or(os.MkdirAll(d.data, 0o711), os.MkdirAll(filepath.Join(d.data, app), 0o700), d.relink(app, links))
		}
	}
	return nil
}

func (d *Dir) relink(app, links string) error {
	for line := range strings.Lines(links) {
		// The app owns the directory, and so could have written this.
		name, target, _ := strings.Cut(strings.TrimSpace(line), " ")
		if of, _, _ := strings.Cut(name, "@"); of == app && name == filepath.Base(name) && Decode(target) != 0 {
			if err := renameio.Symlink(target, filepath.Join(d.tags, name)); err != nil {
				return err
			}
		}
	}
	return files.SyncDir(d.tags)
}
