package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/hostpath"
)

// writers is a directory that notes which container has had each writable volume, and as which user.
// Release 2.0 gave a container its volume with no group, and so left it looking like one that an
// administrator has set up. Only a note tells them apart, and it outlasts the container as the volume does.
type writers string

func (r *Runtime) writers() writers { return writers(r.Path("writers")) }

func (w writers) link(volume string, uid int) string {
	return filepath.Join(string(w), fmt.Sprint(digest.Of([]byte(filepath.Clean(volume))), "-", uid))
}

// mark is there for each app whose volumes have been noted, even if it has none.
func (w writers) mark(app string) string { return filepath.Join(string(w), "apps", app) }

// note needs no sync, since each start of the container or of the agent repeats it.
func (w writers) note(app string, wanted spec.App, uid int) error {
	if err := os.MkdirAll(w.mark(app), 0o700); err != nil {
		return err
	}
	for _, volume := range wanted.Volumes {
		if volume.ReadOnly || uid <= 0 {
			continue
		}
		if err := os.Symlink(app, w.link(volume.Source(), uid)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// besides reports whether another app's container has had a volume as some user.
func (w writers) besides(app, volume string, uid int) bool {
	writer, err := os.Readlink(w.link(volume, uid))
	return err == nil && writer != app
}

// unnoted reports whether a volume bears the traces of a container that release 2.0 removed, and whose spec went
// with it. Its data directory has stayed. That release gave it only empty directories, with the same user and
// group as the data, so nothing in such a volume is older than the data. A person's home fails that test.
func (w writers) unnoted(volume *os.File, stat unix.Stat_t) bool {
	root := filepath.Join(filepath.Dir(string(w)), "data")
	apps, _ := os.ReadDir(root) // then there is no trace
	return slices.ContainsFunc(apps, func(app fs.DirEntry) bool {
		data, dated := birthOf(filepath.Join(root, app.Name()))
		sameOwner := data.Uid == stat.Uid && data.Gid == stat.Gid
		return dated && sameOwner && unix.Access(w.mark(app.Name()), unix.F_OK) != nil && filledSince(hostpath.Of(volume), data.Btime)
	})
}

// birthOf is false where the file system keeps no times of birth.
func birthOf(path string) (stat unix.Statx_t, known bool) {
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	return stat, err == nil && stat.Mask&unix.STATX_BTIME != 0
}

// filledSince reports whether a directory has nothing that was made before some time.
func filledSince(dir string, since unix.StatxTimestamp) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		made, dated := birthOf(filepath.Join(dir, entry.Name()))
		return !dated || cmp.Or(cmp.Compare(made.Btime.Sec, since.Sec), cmp.Compare(made.Btime.Nsec, since.Nsec)) < 0
	})
}

// Recall implements agent.Recaller. An app's data directory belongs to the user that it last ran as.
func (r *Runtime) Recall(app string, ran spec.App) {
	var data unix.Stat_t
	if _, runsProcesses := r.launcher.(*native); !runsProcesses && unix.Stat(r.Path("data", app), &data) == nil {
		r.Warn("cannot note a container's volumes", r.writers().note(app, ran, int(data.Uid)))
	}
}
