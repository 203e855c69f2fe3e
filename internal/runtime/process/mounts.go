package process

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/protocol/spec"
)

// OwnMounts gives this thread a mount namespace, which only it and its children
// have. So no crash can leave a mount behind.
func OwnMounts() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("no mount namespace: %w", err)
	}
	unix.Umask(0o022) // that and the working directory are now this thread's own too
	return unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
}

// mount gives this thread a launch's view of the machine's files.
func (n *native) mount(launch Launch) error {
	if err := OwnMounts(); err != nil {
		return err
	}
	if err := launch.MountData(); err != nil {
		return err
	}
	if err := protectVolumes(launch, n.Path()); err != nil {
		return err
	}
	for _, name := range userFiles {
		if own := n.Own("run", launch.ID, name); unix.Access(own, unix.F_OK) == nil {
			if err := unix.Mount(own, "/etc/"+name, "", unix.MS_BIND, ""); err != nil {
				return err
			}
		}
	}
	return tunnel(n.barrier, n.Path(), spec.HostVolumes(launch.Spec))
}

// outermostBarrier is the first directory on the way to dir that a user may
// not enter, or "".
func outermostBarrier(dir string, uid int) (barrier string) {
	for ; dir != "/"; dir = filepath.Dir(dir) {
		var stat unix.Stat_t
		if unix.Stat(dir, &stat) == nil && stat.Mode&unix.S_IXOTH == 0 && int(stat.Uid) != uid {
			barrier = dir
		}
	}
	return barrier
}

// tunnel makes barrier hold nothing but the way to the runtime's own directory and
// some volumes, in this thread's own mounts. So apps reach their files under a private
// directory, such as /root, by the usual path, and still see nothing else in it.
func tunnel(barrier, own string, volumes []spec.Volume) error {
	if barrier == "" {
		return nil
	}
	resolved, err := filepath.EvalSymlinks(own)
	if err != nil {
		return err
	}
	sources := map[string]string{own: resolved}
	for _, volume := range volumes {
		if within(volume.Source(), barrier) {
			sources[volume.Source()] = volume.Source()
		}
	}
	paths, trees := slices.Sorted(maps.Keys(sources)), map[string]*os.File{}
	for _, path := range paths {
		if trees[path], err = copyMounts(sources[path]); err != nil {
			return err
		}
		defer trees[path].Close()
	}
	if err := unix.Mount("tmpfs", barrier, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=711,size=64k"); err != nil {
		return err
	}
	for i, path := range paths {
		// What lies in another has come with it, and an app may be changing the way there.
		if slices.ContainsFunc(paths[:i], func(outer string) bool { return within(path, outer) }) {
			_, err = os.Stat(path)
		} else if err = makeMountPoint(trees[path], path); err == nil {
			err = unix.MoveMount(int(trees[path].Fd()), "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeMountPoint makes a directory or a file, whichever a tree's top is.
func makeMountPoint(tree *os.File, path string) error {
	if info, err := tree.Stat(); err != nil || info.IsDir() {
		return cmp.Or(err, os.MkdirAll(path, 0o711))
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o711); err != nil {
		return err
	}
	return unix.Mknod(path, unix.S_IFREG, 0)
}
