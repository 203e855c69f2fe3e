package container

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/opencontainers/runtime-spec/specs-go"

	"lodestar/internal/runtime/process"
)

// stubPrefix begins the name of a link beside an app's volumes, which gives the path of a stub.
const stubPrefix = "%stub-"

// tendStubs notes the empty files that runc is about to make in kept volumes, to mount the spec's files on. It deletes
// those that are no longer wanted, since a program would read one. That would take the file from an instance which
// still has it, so a hook beside such an instance fails instead. A rollback's runs, and finds the empty file.
func (l *launcher) tendStubs(launch process.Launch, volumes []imageVolume) (err error) {
	if !launch.Spec.Stateful {
		return nil
	}
	for name := range launch.Spec.Files {
		if volume, inner := around(volumes, name); inner != "" {
			if _, absent := os.Lstat(filepath.Join(volume.dir, volume.inner, inner)); errors.Is(absent, fs.ErrNotExist) {
				err = errors.Join(err, l.notePath(launch.App, stubPrefix, name))
				_ = withDirs(volume.dir, path.Dir(path.Join(volume.inner, inner)), func(*os.File) error { return nil }) // or else runc makes them, as root's
			}
		}
	}
	for _, name := range l.notedPaths(launch.App, stubPrefix) {
		volume, inner := around(volumes, name)
		switch _, wanted := launch.Spec.Files[name]; {
		case wanted || inner == "":
		case !launch.Hook || !l.isMounted(launch, name):
			err = errors.Join(err, removeStub(volume.dir, path.Join(volume.inner, inner)), os.Remove(l.noteOf(launch.App, stubPrefix, name)))
		case !launch.Rollback:
			return fmt.Errorf("the hook would find an empty file at %s, where the instance that serves has an entry of files in a volume; drop that entry in a deploy with no hook", name)
		}
	}
	return err
}

// isMounted reports whether any of the app's containers has a mount at a path.
func (l *launcher) isMounted(launch process.Launch, name string) bool {
	bundles, _ := os.ReadDir(l.Own("bundles")) // it has this start's own
	return slices.ContainsFunc(bundles, func(bundle fs.DirEntry) bool {
		var described specs.Spec
		text, err := os.ReadFile(filepath.Join(l.bundle(bundle.Name()), "config.json"))
		return err == nil && json.Unmarshal(text, &described) == nil &&
			slices.ContainsFunc(described.Mounts, func(m specs.Mount) bool { return m.Source == launch.Data }) &&
			slices.ContainsFunc(described.Mounts, func(m specs.Mount) bool { return m.Destination == name })
	})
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
