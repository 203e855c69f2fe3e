package container

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/runtime/hostpath"
	"lodestar/internal/runtime/process"
)

// A new image may declare its VOLUME a directory higher or lower, or not at all, while the app's path
// stays the same. A stateful app must then still find at that path the files that it had there.

// keptVolumes lists the app's volumes on this machine.
func (l *launcher) keptVolumes(launch process.Launch) (kept []imageVolume) {
	entries, _ := os.ReadDir(l.Path("volumes", launch.App)) // most apps have none
	for _, entry := range entries {
		name, err := url.PathUnescape(entry.Name()) // the runtimes' own files are no such names
		if target := path.Join("/", name); err == nil && entry.IsDir() && name != "lost+found" && canKeep(launch, target) {
			kept = append(kept, imageVolume{target: target, dir: l.Path("volumes", launch.App, entry.Name())})
		}
	}
	return kept
}

// partPrefix begins the name of a link beside an app's volumes, which gives the path of one that is part of another.
const partPrefix = "%part-"

// keptParts lists the volumes that have become parts of others. Such a part replaces any whole volume with its path.
func (l *launcher) keptParts(launch process.Launch) (kept, parts []imageVolume) {
	noted := l.notedPaths(launch.App, partPrefix)
	kept = l.keptVolumes(launch)
	slices.Sort(noted)
	for _, target := range noted {
		if outer, inner := around(kept, target); inner != "" && canKeep(launch, target) && typeOf(outer.dir, inner).IsDir() {
			parts = append(parts, imageVolume{target, outer.dir, inner})
			kept = slices.DeleteFunc(kept, func(whole imageVolume) bool { return whole.target == target })
		}
	}
	return kept, parts
}

// notePath records a path of the container's beside the app's volumes.
func (l *launcher) notePath(app, prefix, name string) error {
	return renameio.Symlink(name, l.noteOf(app, prefix, name))
}

func (l *launcher) noteOf(app, prefix, name string) string {
	return l.Path("volumes", app, prefix+digest.Of([]byte(name)).String())
}

func (l *launcher) notedPaths(app, prefix string) (names []string) {
	entries, _ := os.ReadDir(l.Path("volumes", app)) // most apps have none
	for _, entry := range entries {
		if name, err := os.Readlink(l.Path("volumes", app, entry.Name())); err == nil && strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, name)
		}
	}
	return names
}

func has(volumes []imageVolume, target string) bool {
	return slices.ContainsFunc(volumes, func(v imageVolume) bool { return v.target == target })
}

// note is a link beside a volume, which names the generation that made it, or says that this has failed.
func (v imageVolume) note() string { return v.beside("%made-") }

const failed = "failed"

func (v imageVolume) hasFailed() bool {
	note, _ := os.Readlink(v.note()) // most have none
	return note == failed
}

func (v imageVolume) beside(prefix string) string {
	return filepath.Join(filepath.Dir(v.dir), prefix+url.PathEscape(v.target[1:]))
}

func (v imageVolume) noteMaker(generation uint64) {
	_ = renameio.Symlink(strconv.FormatUint(generation, 10), v.note()) // without one, it only stays mounted
}

// withoutFailed leaves out the kept volumes that only a failed image has declared, since what that left there could stop the good one.
// One within another stays if the app has written to it. An image that declares one again gets it back, unless the app has since put files at that path.
func withoutFailed(start agent.Instance, declared, kept []imageVolume) []imageVolume {
	sound := slices.DeleteFunc(slices.Clone(kept), imageVolume.hasFailed)
	return slices.DeleteFunc(slices.Clone(kept), func(volume imageVolume) bool {
		switch note, _ := os.Readlink(volume.note()); {
		case has(declared, volume.target):
			if outer, inner := around(sound, volume.target); note == failed && volume.inner == "" && inner != "" && hasFiles(outer.dir, inner) {
				return true
			} else if note == failed {
				volume.noteMaker(start.Generation)
			}
		case note == "":
		case note == failed:
			return true
		case undoes(start, note):
			if _, inner := around(kept, volume.target); inner != "" && volume.inner == "" && volume.unseed() {
				return false
			}
			return renameio.Symlink(failed, volume.note()) == nil
		default: // another image has run with it, so it is no longer only its maker's
			_ = os.Remove(volume.note())
		}
		return false
	})
}

// undoes reports whether a start goes back from the generation that a note names, and that never succeeded.
func undoes(start agent.Instance, note string) bool {
	maker, _ := strconv.ParseUint(note, 10, 64) // noteMaker wrote it
	wasPassedOver := start.UndoesSince != 0 && start.UndoesSince < maker && maker < start.Generation
	return start.UndoesFailure || wasPassedOver || start.Reverts && maker == start.Generation
}

// setAsideFailed comes before an image is given back the volumes that a failed one made. What that left at the path of another volume would
// hide the app's files, now or later, so it moves beside the volumes. The directory itself stays, or the agent would take it for lost.
func (l *launcher) setAsideFailed(launch process.Launch, config oci.ImageConfig) error {
	kept := l.keptVolumes(launch)
	for _, outer := range kept {
		if !outer.hasFailed() || !declares(config, outer.target) {
			continue
		}
		for _, later := range kept {
			name, within := strings.CutPrefix(later.target, outer.target+"/")
			if isMounted := !later.hasFailed() || declares(config, later.target); !within || !isMounted {
				continue
			}
			if err := moveOut(outer.dir, name, later.beside("%left-"+launch.ID+"-"+url.PathEscape(outer.target))); err != nil {
				return fmt.Errorf("what a failed image left in %s would hide the volume %s: %w", outer.dir, later.target, err)
			}
		}
	}
	return nil
}

// moveOut takes from a volume the files at a path, or the file or link that is in the way of that.
func moveOut(volume, name, to string) error {
	for path.Dir(name) != "." && (passesLink(volume, path.Dir(name)) || !typeOf(volume, path.Dir(name)).IsDir()) {
		name = path.Dir(name)
	}
	if !passesLink(volume, name) && !hasFiles(volume, name) {
		return nil
	}
	return withDirs(volume, path.Dir(name), func(parent *os.File) error {
		return cmp.Or(unix.Renameat(int(parent.Fd()), path.Base(name), unix.AT_FDCWD, to), parent.Sync())
	})
}

// withEarlier adds to an image's volumes the kept ones that would hide no file. A volume that is yet to be made, within a kept one,
// becomes that part of it. The exception is one that only the image has files for: those must not outlast its failure.
// parts are those that earlier starts have had.
func withEarlier(declared, kept []imageVolume, root string, parts ...imageVolume) ([]imageVolume, error) {
	volumes := slices.Clone(declared)
	for i, volume := range declared {
		outer, inner := around(kept, volume.target)
		if has(kept, volume.target) || inner == "" {
			continue
		}
		if has(parts, volume.target) || hasFiles(outer.dir, inner) || (typeOf(outer.dir, inner).IsDir() || canAdd(outer.dir, inner)) && !hasFiles(root, volume.target[1:]) {
			volumes[i].dir, volumes[i].inner = outer.dir, inner
		}
	}
	earlier := slices.Concat(kept, parts)
	slices.SortFunc(earlier, func(x, y imageVolume) int { return strings.Compare(x.target, y.target) }) // each before those within it
	for _, volume := range earlier {
		outer, inner := around(volumes, volume.target)
		if inner == "" {
			outer, inner = imageVolume{dir: root}, volume.target[1:]
		}
		switch inner = path.Join(outer.inner, inner); {
		case has(declared, volume.target):
		case outer.target != "" && outer.inner == "" && !has(kept, outer.target) && passesLink(root, volume.target[1:]):
			if hasFiles(volume.dir, ".") {
				return nil, fmt.Errorf("the image has a link at %s, which would hide the files of that earlier volume; move them from %s to %s", volume.target, volume.dir, outer.dir)
			}
		case !passesLink(outer.dir, inner) && !hasFiles(outer.dir, inner, covered(declared, volume.target, inner)...): // runc would mount it where a link leads
			volumes = append(volumes, volume)
		}
	}
	return volumes, nil
}

// covered lists the volumes below a target, as paths below another name.
func covered(volumes []imageVolume, target, name string) (paths []string) {
	for _, volume := range volumes {
		if rest, within := strings.CutPrefix(volume.target, target+"/"); within {
			paths = append(paths, path.Join(name, rest))
		}
	}
	return paths
}

// canAdd reports whether a volume lacks a path, and a directory can be moved there from beside it.
func canAdd(dir, name string) bool {
	var volume, beside unix.Stat_t
	_, err := os.Lstat(filepath.Join(dir, name))
	return errors.Is(err, fs.ErrNotExist) && !passesLink(dir, name) && cmp.Or(unix.Stat(dir, &volume), unix.Stat(filepath.Dir(dir), &beside)) == nil && volume.Dev == beside.Dev
}

// typeOf is that of a path under dir, or 0.
func typeOf(dir, name string) fs.FileMode {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return 0
	}
	defer root.Close()
	info, err := root.Lstat(name)
	if err != nil {
		return 0
	}
	return info.Mode().Type()
}

func passesLink(dir, name string) bool {
	return name != "." && (typeOf(dir, name) == fs.ModeSymlink || passesLink(dir, path.Dir(name)))
}

// around finds the innermost volume that a path lies below, and the way from there. That is empty if there is none.
func around(volumes []imageVolume, target string) (outer imageVolume, inner string) {
	for _, volume := range volumes {
		if rest, within := strings.CutPrefix(target, volume.target+"/"); within && len(volume.target) > len(outer.target) {
			outer, inner = volume, rest
		}
	}
	return outer, inner
}

// hasFiles reports whether there is anything but directories at a path under dir. runc makes those for mounts.
func hasFiles(dir, name string, except ...string) (found bool) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return false
	}
	defer root.Close()
	_ = fs.WalkDir(root.FS(), name, func(at string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(except, at) {
			return fs.SkipDir
		}
		found = err == nil && !entry.IsDir()
		if found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}

// source is where runc finds the volume, which may be relative to the bundle.
func (v imageVolume) source() string {
	if v.inner == "" {
		return v.dir
	}
	return filepath.Join(pinsDir, "image", url.PathEscape(v.target[1:]))
}

// pinInner mounts a part of a volume in the bundle, since the app may put a link in its way at any moment. The thread must have its own mounts.
func (v imageVolume) pinInner(bundle string) error {
	if v.inner == "" {
		return nil
	}
	part, err := os.OpenInRoot(v.dir, v.inner)
	if err != nil {
		return err
	}
	defer part.Close()
	pin := filepath.Join(bundle, v.source())
	return cmp.Or(os.MkdirAll(pin, 0o700), unix.Mount(hostpath.Of(part), pin, "", unix.MS_BIND, ""))
}
