package process

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// resolve follows only root's links on the way to an absolute path. An app that can
// write there could otherwise have the agent give it any of the machine's files.
func resolve(path string) (string, error) {
	const mostLinks = 40
	reached, rest := "/", strings.Split(path, "/")
	for links := 0; len(rest) > 0; {
		next := filepath.Join(reached, rest[0])
		var stat unix.Stat_t
		if err := unix.Lstat(next, &stat); err != nil {
			return "", err
		}
		if rest = rest[1:]; stat.Mode&unix.S_IFMT != unix.S_IFLNK {
			reached = next
			continue
		}
		if stat.Uid != 0 {
			return "", fmt.Errorf("%s is a link that is not root's; name its target", next)
		}
		if links++; links > mostLinks {
			return "", unix.ELOOP
		}
		target, err := os.Readlink(next)
		if err != nil {
			return "", err
		}
		if rest = append(strings.Split(target, "/"), rest...); filepath.IsAbs(target) {
			reached = "/"
		}
	}
	return reached, nil
}

// HostGroups checks that the machine has the launch's volumes and devices, and
// lists their groups, by which its administrator shares them. Root's is left out.
func (l Launch) HostGroups() (groups []uint32, err error) {
	paths := slices.Clone(l.Spec.Devices)
	for _, volume := range l.Spec.Volumes {
		paths = append(paths, volume.Source())
	}
	for _, path := range paths {
		var stat unix.Stat_t
		resolved, err := resolve(path)
		if err := cmp.Or(err, unix.Lstat(resolved, &stat)); err != nil { // making it would hide a disk that is not mounted
			return nil, Unfit(fmt.Errorf("the app needs %s on its machine: %w", path, err))
		}
		if stat.Gid != 0 && !slices.Contains(groups, stat.Gid) {
			groups = append(groups, stat.Gid)
		}
	}
	return groups, nil
}

// ProvideVolumes gives a user each writable volume that is a new, empty directory
// of root's. Whatever is in use keeps its owners.
func (l Launch) ProvideVolumes(uid, gid int) (err error) {
	for _, volume := range l.Spec.Volumes {
		if uid > 0 && !volume.ReadOnly {
			err = errors.Join(err, provideVolume(volume.Source(), uid, gid))
		}
	}
	return err
}

func provideVolume(path string, uid, gid int) error {
	path, err := resolve(path)
	if err != nil {
		return err
	}
	dir, err := os.OpenFile(path, unix.O_DIRECTORY, 0)
	if err != nil {
		return nil //nolint:nilerr // A file stays as it is.
	}
	defer dir.Close()
	if opened, err := os.Readlink(fmt.Sprint("/proc/self/fd/", dir.Fd())); opened != path {
		return cmp.Or(err, fmt.Errorf("%s has just been replaced", path))
	}
	var stat unix.Stat_t
	if unix.Fstat(int(dir.Fd()), &stat) == nil && stat.Uid == 0 && stat.Mode&0o022 == 0 && isEmpty(dir) {
		return dir.Chown(uid, gid)
	}
	return nil
}

// isEmpty is true of a new file system too.
func isEmpty(dir *os.File) bool {
	names, err := dir.Readdirnames(2)
	return errors.Is(err, io.EOF) || slices.Equal(names, []string{"lost+found"})
}

// Within reports whether a clean path is a directory, or lies below it.
func Within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// MountsBelow lists what this thread has mounted below a volume, by relative paths.
// A mount is made read-only by itself, and these would stay writable.
func MountsBelow(volume string) (below []string, err error) {
	if volume, err = resolve(volume); err != nil {
		return nil, err
	}
	table, err := os.ReadFile("/proc/thread-self/mountinfo")
	for line := range strings.Lines(string(table)) {
		const pointField = 4
		point := mountEscapes.Replace(strings.Split(line, " ")[pointField])
		if point == volume || !Within(point, volume) {
			continue
		}
		// Another mount may cover it, with nothing there or with a link.
		if resolved, _ := resolve(point); resolved == point {
			below = append(below, strings.TrimPrefix(point[len(volume):], "/"))
		}
	}
	slices.Sort(below)
	return slices.Compact(below), err
}

// protectVolumes makes a launch's read-only volumes so, in this thread's own mounts.
// A writable volume inside one stays writable, as does the directory of the app's own files.
func protectVolumes(launch Launch, own string) error {
	own, err := filepath.EvalSymlinks(own)
	if err != nil {
		return err
	}
	readOnly := map[string]bool{own: false}
	for _, volume := range launch.Spec.Volumes {
		source, err := resolve(volume.Source())
		if err != nil {
			return err
		}
		readOnly[source] = volume.ReadOnly
	}
	paths := slices.Sorted(maps.Keys(readOnly))
	for _, path := range paths {
		if slices.ContainsFunc(paths, func(dir string) bool { return readOnly[dir] && Within(path, dir) }) {
			if err := unix.Mount(path, path, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
				return fmt.Errorf("mounting %s: %w", path, err)
			}
		}
	}
	for i, path := range paths {
		if !readOnly[path] {
			continue
		}
		below, err := MountsBelow(path)
		for _, name := range append(below, ".") {
			point := filepath.Join(path, name)
			if !slices.ContainsFunc(paths[i+1:], func(inner string) bool { return Within(point, inner) }) {
				err = errors.Join(err, remountReadOnly(point))
			}
		}
		if err != nil {
			return fmt.Errorf("making %s read-only: %w", path, err)
		}
	}
	return nil
}

func remountReadOnly(path string) error {
	var mount unix.Statfs_t
	if err := unix.Statfs(path, &mount); err != nil {
		return err
	}
	kept := uintptr(mount.Flags) & (unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC)
	err := unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|kept, "")
	if errors.Is(err, unix.EINVAL) { // the mount there is covered by one further up
		return nil
	}
	return err
}
