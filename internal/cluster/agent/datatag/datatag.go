// Package datatag notes, beside each app's data, the generation that first wrote it.
//
// The agent's own state can be older than the data, or lost. A purge that went by
// that alone could delete what a later generation wrote, or miss what it should delete.
package datatag

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/loop"
)

const digits, copies = 16, 3

// Encode says a number three times, so that a flipped bit is mended. Merely noticed,
// it would leave data of unknown age, which no later purge could safely delete.
func Encode(since uint64) string { return strings.Repeat(fmt.Sprintf("%0*x", digits, since), copies) }

// Decode gives the number on which two copies agree, or 0.
func Decode(tag string) uint64 {
	if len(tag) != digits*copies {
		return 0
	}
	first, second, third := tag[:digits], tag[digits:2*digits], tag[2*digits:]
	if first != second && first != third {
		first = second
		if second != third {
			return 0
		}
	}
	since, _ := strconv.ParseUint(first, 16, 64) // it gives 0 for anything else
	return since
}

// Dir is agent.DataTags for the runtimes' directory. A tag is the target of the link
// since/APP, which needs no block on a full disk.
type Dir struct {
	loop            loop.Loop
	dir, tags, data string
	cluster         string
	// copying has a *sync.Mutex for each app.
	copying sync.Map
}

// Open uses the directory that holds data/APP. cluster tells this one from any other, of any fleet.
func Open(l loop.Loop, dir, cluster string) (*Dir, error) {
	d := at(dir)
	d.loop, d.cluster = l, cluster
	return d, os.MkdirAll(d.tags, 0o700)
}

func at(dir string) *Dir {
	return &Dir{dir: dir, tags: filepath.Join(dir, "since"), data: filepath.Join(dir, "data")}
}

// MarkPutBack tags each replica's data in a stopped agent's directory as an older copy.
func MarkPutBack(dir string) error {
	d := at(dir)
	tags, err := d.links()
	names, mark := agent.PutBackTags(tags), rand.Uint64()|1
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, d.link(name, mark))
	}
	return errors.Join(err, files.SyncDir(d.tags))
}

// All maps each app that has data or a tag to its tag, or to 0 if that is missing.
// A tag that cannot be read is not missing, and is an error. Data brings back the tags that it has a copy of.
func (d *Dir) All() (map[string]uint64, error) {
	linked, err := d.links()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(linked)) {
		switch {
		case strings.Contains(name, "@"):
		case linked[name] != 0: // it may have been moved to another disk
			d.renewCopy(name)
		default: // one app's failing disk must not keep the agent down
			d.warn(d.restore(name))
		}
	}
	return d.links()
}

func (d *Dir) links() (map[string]uint64, error) {
	all := map[string]uint64{}
	for _, dir := range []string{d.data, filepath.Join(d.dir, "volumes"), d.tags} {
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), purgedSuffix) { // a note, and no tag
				continue
			}
			target, err := os.Readlink(filepath.Join(d.tags, entry.Name()))
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EINVAL) { // EINVAL: it is no link
				return nil, err
			}
			all[entry.Name()] = Decode(target)
		}
	}
	return all, nil
}

// Set changes a tag, which is an app's age, or another of its tags as APP@NAME. 0 deletes it.
func (d *Dir) Set(name string, since uint64) {
	app, _, _ := strings.Cut(name, "@")
	if name == app && since == 0 {
		d.dropCopy(app)
	} else if name == app {
		d.warn(os.Remove(filepath.Join(d.tags, app+purgedSuffix)))
	}
	d.warn(d.link(name, since))
	d.renewCopy(app)
	d.sync(d.tags)
}

func (d *Dir) link(name string, value uint64) error {
	if value == 0 {
		return os.RemoveAll(filepath.Join(d.tags, name))
	}
	return renameio.Symlink(Encode(value), filepath.Join(d.tags, name))
}

// Store sets a tag of the form APP@NAME, and says whether that has been synced.
func (d *Dir) Store(name string, value uint64, done func(stored bool)) {
	app, _, _ := strings.Cut(name, "@")
	err := d.link(name, value)
	d.renewCopy(app)
	d.loop.Go(func() { err = errors.Join(err, files.SyncDir(d.tags)) }, func() {
		d.warn(err)
		done(err == nil)
	})
}

func (d *Dir) sync(dir string) { d.loop.Go(func() { d.warn(files.SyncDir(dir)) }, func() {}) }

// folders has the paths of an app's data directory and volumes, by their names as agent.Folder.
func (d *Dir) folders(app string) map[string]string {
	dirs := map[string]string{agent.DataFolder: filepath.Join(d.data, app)}
	volumes := filepath.Join(d.dir, "volumes", app)
	entries, err := os.ReadDir(volumes)
	d.warn(err)
	for _, entry := range entries {
		// A volume is named by its escaped path, which may be too long for a tag. The runtimes' marks and drafts are no such names.
		if _, err := url.PathUnescape(entry.Name()); err == nil && entry.Name() != "lost+found" {
			dirs[fmt.Sprintf("-%08x", crc32.ChecksumIEEE([]byte(entry.Name())))] = filepath.Join(volumes, entry.Name())
		}
	}
	return dirs
}

// Contents looks at an app's data directory and volumes. One that cannot be read is not taken for empty.
func (d *Dir) Contents(app string) agent.Contents {
	found, folders := agent.Contents{Folders: map[string]agent.Folder{}, Purged: d.wasPurged(app)}, d.folders(app)
	for name, dir := range folders {
		if identity := d.identity(dir); identity != 0 {
			found.Folders[name] = agent.Folder{Identity: identity, Files: !isEmpty(dir), Apart: !sameMount(dir, d.tags)}
		}
	}
	above := []string{d.dir, d.data, filepath.Join(d.dir, "volumes"), filepath.Join(d.dir, "volumes", app)}
	for _, dir := range append(above, slices.Sorted(maps.Values(folders))...) {
		if beginsDisk(dir) {
			found.Disks = append(found.Disks, d.identity(dir))
		}
	}
	return found
}

// identity is as in agent.Folder.
func (d *Dir) identity(dir string) uint32 {
	heading, err := d.heading(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	return crc32.ChecksumIEEE([]byte(heading)) | 1
}

// beginsDisk reports whether a directory is a mount point, or a link to another disk.
func beginsDisk(dir string) bool {
	var own, parent unix.Statx_t
	err := errors.Join(unix.Statx(unix.AT_FDCWD, dir, 0, 0, &own), unix.Statx(unix.AT_FDCWD, filepath.Dir(dir), 0, 0, &parent))
	return err == nil && (own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor)
}

// SetAside moves an app's data directory and volumes into a new directory under aside/APP.
func (d *Dir) SetAside(app string, done func(error)) {
	var err error
	d.loop.Go(func() { err = d.setAside(app) }, func() { done(err) })
}

func (d *Dir) setAside(app string) error {
	moves, err := d.movable(app)
	parent := filepath.Join(d.dir, "aside", app)
	if err = cmp.Or(err, os.MkdirAll(parent, 0o700)); err != nil {
		return err
	}
	aside, err := os.MkdirTemp(parent, "")
	if err != nil {
		return err
	}
	for _, from := range slices.Sorted(maps.Keys(moves)) {
		to := filepath.Join(aside, moves[from])
		err := cmp.Or(files.MakeDir(filepath.Dir(to)), os.Rename(from, to))
		if err == nil {
			err = errors.Join(files.SyncDir(filepath.Dir(to)), files.SyncDir(filepath.Dir(from)))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(aside) // it stays if anything has moved into it
			return err
		}
	}
	return errors.Join(files.SyncDir(parent), files.SyncDir(filepath.Dir(parent)), files.SyncDir(d.dir))
}

// movable maps what is to be set aside to its name there. A mount would move along with a directory above it, and
// cover the replica's later writes at the next boot. So one that is empty stays where it is, and any other is an error.
func (d *Dir) movable(app string) (map[string]string, error) {
	volumes := filepath.Join(d.dir, "volumes", app)
	moves := map[string]string{filepath.Join(d.data, app): "data"}
	if _, err := os.Lstat(filepath.Join(volumes, agent.OutboxDir)); errors.Is(err, fs.ErrNotExist) && files.FindMount(volumes) == "" {
		moves[volumes] = "volumes"
	} else if entries, err := os.ReadDir(volumes); err != nil {
		return nil, err
	} else {
		for _, entry := range entries {
			moves[filepath.Join(volumes, entry.Name())] = filepath.Join("volumes", entry.Name())
		}
	}
	for _, path := range slices.Sorted(maps.Keys(moves)) {
		switch mount := files.FindMount(path); {
		case isEmpty(path), filepath.Base(path) == "lost+found", filepath.Base(path) == agent.OutboxDir:
			delete(moves, path)
		case mount == path:
			return nil, d.unmovable(app, path)
		case mount != "":
			return nil, fmt.Errorf("%s: %w", mount, files.ErrMounted)
		}
	}
	return moves, nil
}

// unmovable is the error for a mount point that has files.
func (d *Dir) unmovable(app, path string) error {
	found := &agent.Unmovable{Path: path, Entries: map[string]bool{}}
	for _, dir := range d.folders(app) {
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			var stat unix.Statx_t
			if err := unix.Statx(unix.AT_FDCWD, filepath.Join(dir, entry.Name()), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
				return fmt.Errorf("%s: %w", dir, err)
			} else if entry.Name() != "lost+found" {
				found.Entries[fmt.Sprintln(stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)] = true
			}
		}
	}
	return found
}

// isEmpty lets a mount point stay, which cannot be moved, once someone has emptied it.
func isEmpty(dir string) bool {
	file, err := os.OpenFile(dir, unix.O_DIRECTORY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	names, err := file.Readdirnames(2)
	return errors.Is(err, io.EOF) || err == nil && slices.Equal(names, []string{"lost+found"})
}

// sameMount is false if that cannot be told, as before Linux 5.8.
func sameMount(first, second string) bool {
	var a, b unix.Statx_t
	err := errors.Join(unix.Statx(unix.AT_FDCWD, first, 0, unix.STATX_MNT_ID, &a), unix.Statx(unix.AT_FDCWD, second, 0, unix.STATX_MNT_ID, &b))
	return err == nil && a.Mask&b.Mask&unix.STATX_MNT_ID != 0 && a.Mnt_id == b.Mnt_id
}

func (d *Dir) warn(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.loop.Log().Warn("cannot keep track of the apps' data", "error", err)
	}
}
