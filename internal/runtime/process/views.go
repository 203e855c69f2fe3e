package process

import (
	"errors"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/hostpath"
	"lodestar/internal/runtime/shim"
)

// views show some directories with their owner's files as another user's, and store
// what that one writes as the owner's. So a hook and the instance that still serves
// can both use the data. Each is a mount that is attached nowhere, named for its directory.
type views []*os.File

// openViews needs Linux 5.12, and a file system such as ext4 or XFS.
func openViews(dirs []string, owner, user account) (all views, err error) {
	mapping, err := swapUsers(owner, user)
	if err != nil {
		return nil, err
	}
	defer mapping.Close()
	for _, dir := range dirs {
		fd, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
		if err == nil {
			all = append(all, os.NewFile(uintptr(fd), dir))
			err = unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Propagation: unix.MS_PRIVATE, Userns_fd: uint64(mapping.Fd())})
		}
		if err != nil {
			all.close()
			return nil, err
		}
	}
	return all, nil
}

// AsOwner calls use while root's files in some directories seem a user's. The thread must have its own mounts.
// It is false if this machine cannot show them so, or use fails.
func AsOwner(dirs []string, uid int, use func() error) bool {
	all, err := openViews(dirs, account{}, account{uid: uid})
	if err != nil {
		return false
	}
	defer all.close()
	used := all.attach() == nil && use() == nil
	for _, view := range all {
		_ = unix.Unmount(hostpath.Of(view), unix.MNT_DETACH) // it was not attached
	}
	return used
}

// attach lays each over its directory. The thread must have its own mounts.
func (v views) attach() (err error) {
	for _, view := range v {
		err = errors.Join(err, unix.MoveMount(int(view.Fd()), "", unix.AT_FDCWD, view.Name(), unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS))
	}
	return err
}

func (v views) close() {
	for _, view := range v {
		view.Close()
	}
}

// swapUsers opens a user namespace in which two accounts have each other's numbers.
// Only a process can make one, so a shim is started, and given nothing to do.
func swapUsers(a, b account) (*os.File, error) {
	cmd := shim.Command("users")
	cmd.SysProcAttr.Cloneflags = unix.CLONE_NEWUSER
	cmd.SysProcAttr.UidMappings, cmd.SysProcAttr.GidMappings = swapIDs(a.uid, b.uid), swapIDs(a.gid, b.gid)
	idle, err := shim.Start(cmd, (*exec.Cmd).Start)
	if err != nil {
		return nil, err
	}
	namespace, err := os.Open("/proc/" + strconv.Itoa(idle.PID) + "/ns/user")
	idle.Close()
	_ = cmd.Wait() // the namespace is all that it was for
	return namespace, err
}

func swapIDs(a, b int) []syscall.SysProcIDMap {
	low, high := min(a, b), max(a, b)
	same := func(from, end int) syscall.SysProcIDMap {
		return syscall.SysProcIDMap{ContainerID: from, HostID: from, Size: end - from}
	}
	if a == b {
		return []syscall.SysProcIDMap{same(0, math.MaxInt32)}
	}
	ranges := []syscall.SysProcIDMap{{ContainerID: a, HostID: b, Size: 1}, {ContainerID: b, HostID: a, Size: 1}, same(0, low), same(low+1, high), same(high+1, math.MaxInt32)}
	return slices.DeleteFunc(ranges, func(r syscall.SysProcIDMap) bool { return r.Size <= 0 })
}
