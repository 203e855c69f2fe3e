package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/hostpath"
)

// HostGroups checks that the machine has the launch's volumes and devices, and
// lists their groups, by which its administrator shares them. Root's is left out.
func (l Launch) HostGroups() (groups []uint32, err error) {
	paths := slices.Clone(l.Spec.Devices)
	for _, volume := range l.Spec.Volumes {
		paths = append(paths, volume.Source())
	}
	for _, path := range paths {
		stat, err := hostpath.Stat(path)
		if err != nil { // making it would hide a disk that is not mounted
			return nil, Unfit(fmt.Errorf("the app needs %s on its machine: %w", path, err))
		}
		if stat.Gid != 0 && !slices.Contains(groups, stat.Gid) {
			groups = append(groups, stat.Gid)
		}
	}
	return groups, nil
}

// ProvideVolumes gives a user each writable volume that is a new, empty directory
// of root's. Whatever is in use keeps its owners.
func (l Launch) ProvideVolumes(uid, gid int) (err error) {
	for _, volume := range l.Spec.Volumes {
		if uid > 0 && !volume.ReadOnly {
			err = errors.Join(err, provideVolume(volume.Source(), uid, gid))
		}
	}
	return err
}

func provideVolume(path string, uid, gid int) error {
	found, err := hostpath.Open(path)
	if err != nil {
		return err
	}
	defer found.Close()
	dir, err := os.OpenFile(hostpath.Of(found), unix.O_DIRECTORY, 0)
	if err != nil {
		return nil //nolint:nilerr // A file stays as it is.
	}
	defer dir.Close()
	var stat unix.Stat_t
	if unix.Fstat(int(dir.Fd()), &stat) == nil && stat.Uid == 0 && stat.Mode&0o022 == 0 && isEmpty(dir) {
		return dir.Chown(uid, gid)
	}
	return nil
}

// isEmpty is true of a new file system too.
func isEmpty(dir *os.File) bool {
	names, err := dir.Readdirnames(2)
	return errors.Is(err, io.EOF) || slices.Equal(names, []string{"lost+found"})
}

// Pin mounts a volume at a new path, which no app may be able to change. The thread must have its own mounts.
func Pin(volume spec.Volume, path string) error {
	tree, err := copyMounts(volume.Source())
	if err != nil {
		return err
	}
	defer tree.Close()
	if err := makeMountPoint(tree, path); err != nil {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return attach(tree, path, volume.ReadOnly)
}
