package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// nobody is the kernel's overflow user and group, which own nothing.
const nobody = 65534

// account starts commands as the user that apps run as.
type account struct {
	// uid and gid are -1 if that is the agent's own.
	uid, gid   int
	credential *syscall.Credential
	// path is the agent's PATH, less what that user cannot enter.
	path string
	// within calls start where the runtime's directory is in that user's reach.
	within func(start func() error) error
}

func openAccount(ctx context.Context, name, dir string) (account, error) {
	uid, gid, err := lookUp(name)
	if err != nil {
		return account{}, err
	}
	within := func(start func() error) error { return start() }
	if uid == os.Geteuid() {
		return account{uid: -1, gid: -1, path: os.Getenv("PATH"), within: within}, nil
	}
	if os.Geteuid() != 0 {
		return account{}, fmt.Errorf("only an agent that runs as root can run apps as %s", name)
	}
	if barrier := outermostBarrier(dir, uid); barrier != "" {
		if within, err = tunnel(ctx, barrier, dir); err != nil {
			return account{}, fmt.Errorf("apps run as %s, who cannot enter %s (%w); run chmod o+x on it, or move the agent's data",
				cmp.Or(name, "nobody"), barrier, err)
		}
	}
	folders := slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(folder string) bool {
		return !filepath.IsAbs(folder) || outermostBarrier(folder, uid) != ""
	})
	return account{
		uid: uid, gid: gid, credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)},
		path: strings.Join(folders, ":"), within: within,
	}, nil
}

func lookUp(name string) (uid, gid int, err error) {
	if name == "" && os.Geteuid() == 0 {
		return nobody, nobody, nil
	} else if name == "" {
		return os.Geteuid(), os.Getegid(), nil
	}
	if number, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(number), int(number), nil
	}
	found, err := user.Lookup(name)
	if err != nil {
		return 0, 0, err
	}
	uid, uidErr := strconv.Atoi(found.Uid)
	gid, gidErr := strconv.Atoi(found.Gid)
	return uid, gid, errors.Join(uidErr, gidErr)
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

// tunnel returns a way to start commands in a mount namespace where barrier
// holds nothing but the way to dir. So apps reach their files under a private
// directory, such as /root, by the usual path, and still see nothing else in it.
func tunnel(ctx context.Context, barrier, dir string) (within func(start func() error) error, err error) {
	starts, results := make(chan func() error), make(chan error)
	go func() {
		runtime.LockOSThread() // for good, since the namespace is this thread's
		err := cover(barrier, dir)
		for results <- err; err == nil; {
			select {
			case start := <-starts:
				results <- start()
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(start func() error) error {
		select {
		case starts <- start:
			return <-results
		case <-ctx.Done():
			return ctx.Err()
		}
	}, <-results
}

func cover(barrier, dir string) error {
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
