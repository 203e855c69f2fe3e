package container

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	securejoin "github.com/cyphar/filepath-securejoin"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
	"lodestar/internal/runtime/datafile"
	"lodestar/internal/runtime/hostpath"
	"lodestar/internal/runtime/process"
)

// imageVolume is a directory that an image declares with VOLUME, or that an earlier image of the app did.
type imageVolume struct {
	target, dir string
	// inner is set if it is only that part of dir, which is an earlier image's volume.
	inner string
}

// imageVolumes lists those that need a directory. A stateful app keeps them all,
// outside its data directory: it could put a link there to any of the machine's
// files. Any other app has them in its writable layer, and is given those that the image lacks.
func (l *launcher) imageVolumes(launch process.Launch, config oci.ImageConfig, root string) (volumes []imageVolume, _ error) {
	if launch.Spec.Stateful {
		if err := l.setAsideFailed(launch, config); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(config.Volumes)) {
		target := path.Join("/", name)
		if !canKeep(launch, target) {
			continue
		}
		dir := url.PathEscape(target[1:])
		if launch.Spec.Stateful {
			usual := imageVolume{target: target, dir: l.Path("volumes", launch.App, dir)}
			volumes = append(volumes, imageVolume{target: target, dir: usual.keptDir()})
		} else if _, err := inImage(root, target); err != nil {
			volumes = append(volumes, imageVolume{target: target, dir: filepath.Join(l.bundle(launch.ID), "volumes", dir)})
		}
	}
	if launch.Spec.Stateful {
		kept, parts := l.keptParts(launch)
		kept = withoutFailed(launch.Instance, volumes, kept)
		parts = slices.DeleteFunc(parts, func(part imageVolume) bool { // a part of a failed volume is left out with it
			return !slices.ContainsFunc(kept, func(whole imageVolume) bool { return whole.dir == part.dir })
		})
		all, err := withEarlier(volumes, kept, root, withoutFailed(launch.Instance, volumes, parts)...)
		nameWrappers(all, volumes)
		return all, err
	}
	return volumes, nil
}

// noteMounted tells a fetch where the app's volumes are.
func (l *launcher) noteMounted(launch process.Launch, volumes []imageVolume) {
	if !launch.Spec.Stateful {
		return
	}
	var mounted []datafile.Volume
	for _, volume := range volumes {
		mounted = append(mounted, datafile.Volume{Target: volume.target, Dir: filepath.Base(volume.dir), Inner: volume.inner})
	}
	l.Warn("cannot note a container's volumes", datafile.NoteVolumes(l.Path("volumes", launch.App), mounted))
}

func declares(config oci.ImageConfig, target string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(config.Volumes)), func(name string) bool { return path.Join("/", name) == target })
}

func canKeep(launch process.Launch, target string) bool {
	return target != "/" && !strings.HasPrefix(target+"/", "/lodestar/") && !launch.Spec.HasVolumeAt(target)
}

// inImage is where the unpacked image has a path. It fails if that has nothing.
func inImage(root, target string) (string, error) {
	found, err := securejoin.SecureJoin(root, target)
	if err == nil {
		_, err = os.Lstat(found)
	}
	return found, err
}

// seedVolumes gives each new volume what the image has there, as Docker does.
// view shows the image's files.
func (l *launcher) seedVolumes(launch process.Launch, config oci.ImageConfig, view func(func(root string) error) error, volumes []imageVolume, runAs user) error {
	for _, volume := range volumes {
		if err := l.tendMovedLink(volume); err != nil {
			return err
		}
		if volume.inner != "" && !slices.Contains(l.notedPaths(launch.App, partPrefix), volume.target) {
			if err := cmp.Or(l.notePath(launch.App, partPrefix, volume.target), l.sync(filepath.Dir(volume.dir))); err != nil {
				return err
			}
			if !hasFiles(volume.dir, volume.inner) {
				volume.noteMaker(launch.Generation)
			} else {
				_ = os.Remove(volume.note()) // that of a failed try
			}
		}
		again := volume.isUnseeded() && declares(config, volume.target)
		if _, err := os.Lstat(filepath.Join(volume.dir, volume.inner)); !errors.Is(err, fs.ErrNotExist) && !again {
			continue
		}
		if err := view(func(root string) error { return l.seed(launch, root, volume, runAs, volumes...) }); err != nil {
			return fmt.Errorf("making the volume %s: %w", volume.target, err)
		}
		if volume.inner == "" {
			volume.noteMaker(launch.Generation)
			_ = os.Remove(l.noteOf(launch.App, partPrefix, volume.target)) // the app has deleted that part
		}
	}
	for _, volume := range volumes {
		if outer, inner := around(volumes, volume.target); inner != "" {
			_ = withDirs(outer.dir, path.Join(outer.inner, inner), func(*os.File) error { return nil }) // or else runc makes them, as root's
		}
	}
	return nil
}

// seed leaves out what the other volumes cover. withEarlier would take that for files of the app's.
func (l *launcher) seed(launch process.Launch, root string, volume imageVolume, runAs user, others ...imageVolume) error {
	parent := filepath.Dir(volume.dir)
	draft := filepath.Join(parent, "%draft-"+launch.ID) // no escaped name begins so
	if err := files.MakeDir(parent); err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	source, err := inImage(root, volume.target)
	if err == nil {
		err = copyTree(source, draft, func(name string) bool {
			return slices.ContainsFunc(others, func(other imageVolume) bool { return name != "" && other.target == volume.target+name })
		})
	} else {
		err = errors.Join(os.Mkdir(draft, 0o755), os.Chmod(draft, 0o755))
	}
	var top unix.Stat_t
	if err := cmp.Or(err, unix.Lstat(draft, &top)); err != nil {
		return err
	}
	again := volume.isUnseeded() && typeOf(volume.dir, ".").IsDir()
	if (again || volume.inner != "") && runAs.uid != 0 { // a change of user takes the whole volume from its owner
		if runAs, err = ownerOf(volume.dir); err != nil {
			return err
		}
	}
	if runAs.uid != 0 && runAs.uid != top.Uid { // the image may expect to run as root, and not be allowed to
		err = files.Give(draft, int(runAs.uid), int(runAs.gid), func(owner int) bool { return owner == int(top.Uid) })
	}
	// A volume is never seeded again, so a loss of power must not leave it in part.
	if launch.Spec.Stateful {
		err = cmp.Or(err, l.syncTree(draft))
	}
	if _, inner := around(l.keptVolumes(launch), volume.target); launch.Spec.Stateful && inner != "" && volume.inner == "" {
		err = cmp.Or(err, volume.listSeeds(draft))
	}
	if err != nil {
		return err
	}
	if again {
		return volume.reseed(draft)
	}
	if volume.inner != "" {
		return withDirs(volume.dir, path.Dir(volume.inner), func(parent *os.File) error {
			return cmp.Or(unix.Renameat(unix.AT_FDCWD, draft, int(parent.Fd()), path.Base(volume.inner)), parent.Sync())
		})
	}
	if err := os.Rename(draft, volume.dir); err != nil || !launch.Spec.Stateful {
		return err
	}
	_ = os.Remove(volume.unseededMark()) // that of a volume which was deleted
	return l.sync(parent)                // or what the app syncs there could be left under the draft's name
}

func ownerOf(dir string) (user, error) {
	var stat unix.Stat_t
	err := unix.Stat(dir, &stat)
	return user{uid: stat.Uid, gid: stat.Gid}, err
}

// withDirs opens a directory in a volume, where the app may be putting links in the way. What it has to make is the volume's owner's.
func withDirs(volume, name string, use func(*os.File) error) error {
	owner, err := ownerOf(volume)
	if err != nil {
		return err
	}
	parent, err := os.Open(volume)
	for names := strings.Split(name, "/"); err == nil; names = names[1:] {
		defer parent.Close()
		if len(names) == 0 {
			return use(parent)
		}
		if at := int(parent.Fd()); unix.Mkdirat(at, names[0], 0o755) == nil {
			err = cmp.Or(unix.Fchownat(at, names[0], int(owner.uid), int(owner.gid), unix.AT_SYMLINK_NOFOLLOW), parent.Sync())
		}
		if err == nil {
			parent, err = os.OpenInRoot(hostpath.Of(parent), names[0])
		}
	}
	return err
}

// syncTree makes a tree durable. A sync of its file system would wait for all that other apps have written.
func (l *launcher) syncTree(top string) error {
	return filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() == fs.ModeSymlink { // a link is synced with its directory
			return err
		}
		return l.sync(path)
	})
}

// copyTree copies directories, files and links, with their owners, modes and times. A directory that is covered stays empty.
func copyTree(from, to string, covered func(name string) bool) error {
	return filepath.Walk(from, func(source string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		target, stat := to+source[len(from):], info.Sys().(*syscall.Stat_t)
		switch info.Mode().Type() {
		case fs.ModeDir:
			err = os.Mkdir(target, 0o700)
		case 0:
			err = copyFile(source, target)
		case fs.ModeSymlink:
			link, err := os.Readlink(source)
			return errors.Join(err, os.Symlink(link, target), os.Lchown(target, int(stat.Uid), int(stat.Gid)))
		default:
			return nil
		}
		err = cmp.Or(err, os.Lchown(target, int(stat.Uid), int(stat.Gid)), os.Chmod(target, info.Mode()), os.Chtimes(target, time.Time{}, info.ModTime()))
		if err == nil && info.IsDir() && covered(source[len(from):]) {
			return fs.SkipDir
		}
		return err
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
