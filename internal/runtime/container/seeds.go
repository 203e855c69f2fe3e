package container

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
)

// An image may declare a volume within an earlier one, and bring files for it. If it then fails, those must go, since they could
// stop the good image. What the app wrote there must stay, since it would have without the new volume. A later try brings its files again.

// seeds are what an image has put in a volume, by their paths in it.
type seeds map[string]seedState

// seedState changes when the app writes to a file, or replaces it.
type seedState struct {
	Inode          uint64
	Size, Modified int64
}

func stateOf(info fs.FileInfo) seedState {
	state := seedState{Inode: info.Sys().(*syscall.Stat_t).Ino}
	if !info.IsDir() {
		state.Size, state.Modified = info.Size(), info.ModTime().UnixNano()
	}
	return state
}

// seedList is the file with a volume's seeds, and unseededMark is there while it lacks them.
func (v imageVolume) seedList() string     { return v.beside("%sown-") }
func (v imageVolume) unseededMark() string { return v.beside("%thin-") }

func (v imageVolume) isUnseeded() bool {
	return v.inner == "" && unix.Access(v.unseededMark(), unix.F_OK) == nil
}

// listSeeds records a draft that is about to go into the volume.
func (v imageVolume) listSeeds(draft string) error {
	listed := seeds{}
	err := filepath.Walk(draft, func(at string, info fs.FileInfo, err error) error {
		if err == nil && at != draft {
			listed[at[len(draft)+1:]] = stateOf(info)
		}
		return err
	})
	if err != nil {
		return err
	}
	text, err := json.Marshal(listed)
	return cmp.Or(err, renameio.WriteFile(v.seedList(), text, 0o600))
}

// unseed deletes the seeds that the app has not changed, if it has files of its own there. It reports whether it has.
func (v imageVolume) unseed() (hasOwn bool) {
	var listed seeds
	if text, err := os.ReadFile(v.seedList()); err != nil || json.Unmarshal(text, &listed) != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	root, err := os.OpenRoot(v.dir)
	if err != nil {
		return true
	}
	defer root.Close()
	isSeed := func(name string) bool {
		info, err := root.Lstat(name)
		return err == nil && listed[name] == stateOf(info)
	}
	_ = fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		hasOwn = err != nil || !entry.IsDir() && !isSeed(name)
		if hasOwn {
			return fs.SkipAll
		}
		return nil
	})
	if hasOwn && cmp.Or(os.WriteFile(v.unseededMark(), nil, 0o600), files.SyncDir(filepath.Dir(v.dir))) == nil {
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(listed))) {
			if isSeed(name) {
				_ = root.Remove(name) // a directory stays if it has the app's files
			}
		}
	}
	return hasOwn
}

// reseed moves into a volume whatever it lacks of a draft.
func (v imageVolume) reseed(draft string) error {
	err := filepath.WalkDir(draft, func(at string, entry fs.DirEntry, err error) error {
		if err != nil || at == draft {
			return err
		}
		name := at[len(draft)+1:]
		err = withDirs(v.dir, path.Dir(name), func(parent *os.File) error {
			return cmp.Or(unix.Renameat2(unix.AT_FDCWD, at, int(parent.Fd()), path.Base(name), unix.RENAME_NOREPLACE), parent.Sync())
		})
		switch exists := errors.Is(err, fs.ErrExist); {
		case err != nil && !exists:
			return err
		case entry.IsDir() && (!exists || !typeOf(v.dir, name).IsDir()):
			return fs.SkipDir
		}
		return nil
	})
	// On a disk of its own, or on NFS, it stays as it is, like any volume that has files.
	if err != nil && !errors.Is(err, unix.EXDEV) && !errors.Is(err, unix.EINVAL) {
		return err
	}
	return files.Remove(v.unseededMark())
}
