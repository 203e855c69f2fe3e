package process

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/hostpath"
)

// HostGroups checks that the machine has the launch's volumes and devices, and
// lists their groups, by which its administrator shares them. Root's is left out.
func (l Launch) HostGroups() (groups []uint32, err error) {
	paths := l.DevicePaths()
	for _, volume := range spec.HostVolumes(l.Spec) {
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

// Volumes' own groups come from the range after the apps' users.
const firstVolumeID, volumeIDs = firstAppID + appIDs, 1 << 27

// volumeGroup is the group of the apps that name a directory. An app's own
// group would not do, since that also opens its release to the others.
func volumeGroup(path string) int {
	return firstVolumeID + int(digest.Of([]byte(path)).Short()%volumeIDs)
}

// ProvideVolumes gives a user each writable volume that is a new, empty directory of root's,
// and lets later apps write there through a group. It comes before HostGroups, which finds
// that group. Whatever an administrator has set up keeps its owners.
func (l Launch) ProvideVolumes(uid, gid int) error {
	for _, volume := range spec.HostVolumes(l.Spec) {
		if uid < 0 || volume.ReadOnly {
			continue
		}
		if err := l.provideVolume(volume.Source(), uid, gid); err != nil {
			return Unfit(fmt.Errorf("the app needs %s on its machine: %w", volume.Source(), err))
		}
	}
	return nil
}

func (l Launch) provideVolume(path string, uid, gid int) error {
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
	if err := unix.Fstat(int(dir.Fd()), &stat); err != nil {
		return err
	}
	owner, group := int(stat.Uid), volumeGroup(found.Name())
	share := func() error {
		err := dir.Chown(-1, group)
		if errors.Is(err, unix.EINVAL) { // a user namespace lacks the range
			err = dir.Chown(-1, gid)
		}
		if err != nil {
			return err
		}
		return unix.Fchmod(int(dir.Fd()), stat.Mode&0o7777|unix.S_ISGID|unix.S_IRWXG)
	}
	ofAnotherApp := owner != uid && (IsAppUser(owner) || int(stat.Gid) == group)
	unshared := owner != uid && owner != 0 && stat.Mode&(unix.S_ISGID|0o070) == 0o050
	ofAContainer := unshared && !ofAnotherApp && l.writers.besides(l.App, path, owner)
	switch othersWrite := stat.Mode&0o022 != 0; {
	case othersWrite:
		return nil
	case owner == 0 && isEmpty(dir):
		// The owner comes last, so that an app which starts meanwhile finds it either new or shared.
		return cmp.Or(share(), dir.Chown(uid, -1))
	case uid != 0 && ofAContainer:
		return share()
	case uid == 0 || !ofAnotherApp:
		return nil
	case int(stat.Gid) == owner && stat.Mode&unix.S_IRGRP != 0: // it was given away before volumes had groups
		return share()
	}
	return fmt.Errorf("another app owns it, and has given it the mode %04o; set readOnly, or run chmod g+rwx on it", stat.Mode&0o777)
}

// Umask lets the group write if the launch has a writable volume that is shared through one. The
// other apps could otherwise not write in the directories that this one makes there.
func (l Launch) Umask() uint32 {
	const shared = unix.S_ISGID | unix.S_IWGRP
	for _, volume := range spec.HostVolumes(l.Spec) {
		if stat, err := hostpath.Stat(volume.Source()); err == nil && !volume.ReadOnly && stat.Mode&shared == shared {
			return 0o002
		}
	}
	return 0o022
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
