// Package landlock keeps processes that share a user from each other's files.
package landlock

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/hostpath"
)

const (
	readRights = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_READ_DIR
	fileRights = readRights&^unix.LANDLOCK_ACCESS_FS_READ_DIR | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
	allRights  = unix.LANDLOCK_ACCESS_FS_TRUNCATE<<1 - 1
)

// everyonesPlaces are where any program expects that it can write.
var everyonesPlaces = []string{"/dev", "/tmp", "/var/tmp"}

// Available reports whether the kernel has Landlock.
func Available() bool { return knownRights() != 0 }

// RenamesAcross reports whether a confined process can rename or link a file from one of its directories
// to another. Before Linux 5.19 no rule allows that, and it fails as it does between file systems.
func RenamesAcross() bool { return knownRights()&unix.LANDLOCK_ACCESS_FS_REFER != 0 }

// ScopesSignals reports whether the kernel can keep a process from signalling others, as Linux 6.12 can.
func ScopesSignals() bool { return version() >= 6 }

// version is 0 without Landlock.
func version() uintptr {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return 0
	}
	return version
}

// knownRights are those that the kernel can withhold.
func knownRights() uint64 {
	switch version() {
	case 0:
		return 0
	case 1:
		return allRights &^ (unix.LANDLOCK_ACCESS_FS_REFER | unix.LANDLOCK_ACCESS_FS_TRUNCATE)
	case 2:
		return allRights &^ unix.LANDLOCK_ACCESS_FS_TRUNCATE
	}
	return allRights
}

// Rules are what a process that shares its user may do with files. It may
// read all but what is hidden, and write only to its own and everyone's places.
// Nor can it trace any process but its own, or read their environments.
type Rules struct {
	Hidden []string
	// Shown and Own may lie inside what is hidden.
	Shown, Own []string
	Volumes    []Volume
	// OwnSignals lets it signal only what it has started, if the kernel ScopesSignals.
	OwnSignals bool
}

// Volume is shown or owned too, but only root's links lead to it.
type Volume struct {
	Path     string
	ReadOnly bool
}

// Restrict confines this thread, and all that it starts.
func (c Rules) Restrict() error { return c.restrict(knownRights()) }

func (c Rules) restrict(known uint64) error {
	handled := unix.LandlockRulesetAttr{Handled_access_fs: known}
	if c.OwnSignals && ScopesSignals() {
		handled.Scoped = unix.LANDLOCK_SCOPE_SIGNAL
	}
	fd, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return fmt.Errorf("making Landlock rules: %w", errno)
	}
	defer unix.Close(int(fd))
	rules, hidden := ruleset{fd: fd, known: known}, withTargets(c.Hidden)
	err := rules.allowAround("/", hidden, readRights)
	for _, path := range withTargets(everyonesPlaces) {
		err = errors.Join(err, rules.allowAround(path, hidden, allRights))
	}
	for _, path := range withTargets(c.Shown) {
		err = errors.Join(err, rules.allow(path, readRights))
	}
	for _, path := range withTargets(c.Own) {
		err = errors.Join(err, rules.allow(path, allRights))
	}
	for _, volume := range c.Volumes {
		rights := uint64(allRights)
		if volume.ReadOnly {
			rights = readRights
		}
		err = errors.Join(err, rules.allowBy(hostpath.Open, volume.Path, rights))
	}
	if err := errors.Join(err, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return fmt.Errorf("making Landlock rules: %w", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, fd, 0, 0); errno != 0 {
		return fmt.Errorf("applying Landlock rules: %w", errno)
	}
	if known&unix.LANDLOCK_ACCESS_FS_TRUNCATE != 0 {
		return nil
	}
	if err := forbidBlindTruncation(); err != nil {
		return fmt.Errorf("before Linux 6.2, Landlock needs a seccomp filter beside it: %w", err)
	}
	return nil
}

// withTargets adds where the paths' links lead, since rules hold for files and not for names.
func withTargets(paths []string) []string {
	all := slices.Clone(paths)
	for _, path := range paths {
		if target, err := filepath.EvalSymlinks(path); err == nil && target != path {
			all = append(all, target)
		}
	}
	return all
}

type ruleset struct {
	fd    uintptr
	known uint64
}

// allowAround gives rights over all under path that is not hidden. Landlock
// cannot make exceptions, so a directory on the way to something hidden is
// given entry by entry, and cannot itself be listed.
func (r ruleset) allowAround(path string, hidden []string, rights uint64) (err error) {
	switch {
	case slices.ContainsFunc(hidden, func(h string) bool { return within(h, path) }):
		return nil
	case !slices.ContainsFunc(hidden, func(h string) bool { return within(path, h) }):
		return r.allow(path, rights)
	}
	if target, err := filepath.EvalSymlinks(path); err != nil || target != path {
		return nil
	}
	entries, _ := os.ReadDir(path) // what cannot be listed is not given
	for _, entry := range entries {
		err = errors.Join(err, r.allowAround(filepath.Join(path, entry.Name()), hidden, rights))
	}
	return err
}

// within reports whether path is dir, or lies under it.
func within(dir, path string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// allow gives rights over all under path. It follows no link, which could lead to what is hidden.
func (r ruleset) allow(path string, rights uint64) error {
	return r.allowBy(func(path string) (*os.File, error) { return os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0) }, path, rights)
}

func (r ruleset) allowBy(open func(string) (*os.File, error), path string, rights uint64) error {
	file, err := open(path)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		return err
	} else if err != nil {
		return nil // it is gone, or closed to the agent too
	}
	defer file.Close()
	fd := int(file.Fd())
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		rights &= fileRights
	}
	rule := unix.LandlockPathBeneathAttr{Allowed_access: rights & r.known, Parent_fd: int32(fd)}
	_, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, r.fd, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	if errno != 0 && errno != unix.EBADFD { // that is a namespace's file or the like, which Landlock leaves alone
		return fmt.Errorf("%s: %w", path, errno)
	}
	return nil
}
