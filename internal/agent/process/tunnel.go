package process

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// OnDoomedThread runs f on a thread that ends with it. So f may change what a
// child inherits from its thread: mounts, cores and Landlock rules.
func OnDoomedThread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			result <- f()
			return
		}
		// The main thread never ends, so hold it while another is found.
		defer runtime.UnlockOSThread()
		result <- OnDoomedThread(f)
	}()
	return <-result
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

// tunnel gives this thread a mount namespace where barrier holds nothing but the
// way to dir. So apps reach their files under a private directory, such as
// /root, by the usual path, and still see nothing else in it.
func tunnel(barrier, dir string) error {
	if barrier == "" {
		return nil
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("no mount namespace: %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return err
	}
	// The working directory is now this thread's own, and keeps hold of dir.
	unix.Umask(0o022)
	if err := unix.Chdir(dir); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", barrier, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=711,size=64k"); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o711); err != nil {
		return err
	}
	return unix.Mount(".", dir, "", unix.MS_BIND|unix.MS_REC, "")
}
