package container

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"lodestar/internal/runtime/process"
)

// stubPrefix begins the name of a link beside an app's volumes, which gives the path of a stub.
const stubPrefix = "%stub-"

// tendStubs notes the empty files that runc is about to make in kept volumes, to mount the spec's files on. It deletes
// those that are no longer wanted, since a program would read one. A hook leaves them, or it would take a file from the instance that serves.
func (l *launcher) tendStubs(launch process.Launch, volumes []imageVolume) (err error) {
	if !launch.Spec.Stateful {
		return nil
	}
	for name := range launch.Spec.Files {
		if volume, inner := around(volumes, name); inner != "" {
			if _, absent := os.Lstat(filepath.Join(volume.dir, volume.inner, inner)); errors.Is(absent, fs.ErrNotExist) {
				err = errors.Join(err, l.notePath(launch.App, stubPrefix, name))
			}
		}
	}
	for _, name := range l.notedPaths(launch.App, stubPrefix) {
		volume, inner := around(volumes, name)
		if _, wanted := launch.Spec.Files[name]; !wanted && !launch.Hook && inner != "" {
			err = errors.Join(err, removeStub(volume.dir, path.Join(volume.inner, inner)), os.Remove(l.noteOf(launch.App, stubPrefix, name)))
		}
	}
	return err
}

func removeStub(dir, name string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if info, err := root.Lstat(name); err == nil && info.Mode().IsRegular() && info.Size() == 0 && info.Sys().(*syscall.Stat_t).Uid == 0 {
		return root.Remove(name)
	}
	return nil
}
