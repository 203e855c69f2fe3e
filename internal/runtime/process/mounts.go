package process

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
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
	var volumes []string
	for _, volume := range launch.Spec.Volumes {
		volumes = append(volumes, volume.Source())
	}
	for _, name := range userFiles {
		if own := n.Own("run", launch.ID, name); unix.Access(own, unix.F_OK) == nil {
			if err := unix.Mount(own, "/etc/"+name, "", unix.MS_BIND, ""); err != nil {
				return err
			}
		}
	}
	return tunnel(n.barrier, append(volumes, n.Path())...)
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

// tunnel makes barrier hold nothing but the way to some paths, in this thread's
// own mounts. So apps reach their files under a private directory, such as
// /root, by the usual path, and still see nothing else in it.
func tunnel(barrier string, paths ...string) error {
	if barrier == "" {
		return nil
	}
	var held []*os.File
	for _, path := range slices.Sorted(slices.Values(paths)) {
		if strings.HasPrefix(path+"/", barrier+"/") {
			file, err := os.OpenFile(path, unix.O_PATH, 0)
			if err != nil {
				return err
			}
			defer file.Close()
			held = append(held, file)
		}
	}
	if err := unix.Mount("tmpfs", barrier, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=711,size=64k"); err != nil {
		return err
	}
	for _, file := range held {
		if err := makeMountPoint(file); err != nil {
			return err
		}
		if err := unix.Mount(fmt.Sprint("/proc/self/fd/", file.Fd()), file.Name(), "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
			return err
		}
	}
	return nil
}

func makeMountPoint(file *os.File) error {
	if info, err := file.Stat(); err != nil || info.IsDir() {
		return cmp.Or(err, os.MkdirAll(file.Name(), 0o711))
	}
	if err := os.MkdirAll(filepath.Dir(file.Name()), 0o711); err != nil {
		return err
	}
	if err := unix.Mknod(file.Name(), unix.S_IFREG, 0); !errors.Is(err, unix.EEXIST) {
		return err
	}
	return nil
}
