package process

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/hostpath"
)

// protectVolumes makes a launch's read-only volumes so, in this thread's own mounts.
// A writable volume inside one stays writable, as does the directory of the app's own files.
func protectVolumes(launch Launch, own string) error {
	own, err := filepath.EvalSymlinks(own)
	if err != nil {
		return err
	}
	readOnly := map[string]bool{own: false}
	for _, volume := range spec.HostVolumes(launch.Spec) {
		source, err := hostpath.Open(volume.Source())
		if err != nil {
			return err
		}
		readOnly[source.Name()] = volume.ReadOnly
		source.Close()
	}
	paths := slices.Sorted(maps.Keys(readOnly))
	// All are copied first, while none is read-only.
	var trees []*os.File
	for _, path := range paths {
		if slices.ContainsFunc(paths, func(dir string) bool { return readOnly[dir] && within(path, dir) }) {
			tree, err := copyMounts(path)
			if err != nil {
				return fmt.Errorf("mounting %s: %w", path, err)
			}
			defer tree.Close()
			trees = append(trees, tree)
		}
	}
	for _, tree := range trees {
		if err := attach(tree, tree.Name(), readOnly[tree.Name()]); err != nil {
			return fmt.Errorf("mounting %s: %w", tree.Name(), err)
		}
	}
	return nil
}

// copyMounts returns a mount of a path and all below it, which is attached nowhere.
func copyMounts(path string) (*os.File, error) {
	source, err := hostpath.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	fd, err := unix.OpenTree(int(source.Fd()), "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}

func attach(tree *os.File, path string, readOnly bool) error {
	point, err := hostpath.Open(path)
	if err != nil {
		return err
	}
	defer point.Close()
	if err := unix.MoveMount(int(tree.Fd()), "", int(point.Fd()), "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH); err != nil || !readOnly {
		return err
	}
	if point.Name() == "/" { // nobody sees a mount over the root
		tree = point
	}
	return makeReadOnly(tree)
}

// makeReadOnly changes a mount and all below it. It also shuts out what the machine
// mounts there later, which Linux would pass on as writable.
func makeReadOnly(top *os.File) error {
	if err := unix.Mount("", hostpath.Of(top), "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	below, err := mountsBelow(top)
	for _, path := range below {
		// Another mount may cover it, with nothing there or with a link.
		point, unreached := hostpath.Open(path)
		if unreached == nil && point.Name() == path {
			err = errors.Join(err, remountReadOnly(point))
		} else if Exhausted(unreached) {
			err = errors.Join(err, unreached)
		}
		point.Close()
	}
	return errors.Join(err, remountReadOnly(top))
}

// within reports whether a clean path is a directory, or lies below it.
func within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

// mountsBelow lists where this thread has mounts below a directory.
func mountsBelow(top *os.File) (below []string, err error) {
	dir, lost := os.Readlink(hostpath.Of(top))
	points, err := procs.MountPoints()
	if err := cmp.Or(lost, err); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(points, func(point string) bool { return point == dir || !within(point, dir) }), nil
}

func remountReadOnly(point *os.File) error {
	var mount unix.Statfs_t
	if err := unix.Fstatfs(int(point.Fd()), &mount); err != nil {
		return err
	}
	kept := uintptr(mount.Flags) & (unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC)
	err := unix.Mount("", hostpath.Of(point), "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|kept, "")
	if errors.Is(err, unix.EINVAL) { // the mount there is covered by one further up
		return nil
	}
	return err
}
