package container

import (
	"cmp"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/hostpath"
	"lodestar/internal/runtime/process"
)

// A new image may declare its VOLUME a directory higher or lower, or not at all, while the app's path
// stays the same. A stateful app must then still find at that path the files that it had there.

// keptVolumes lists the app's volumes on this machine, each before those within it.
func (l *launcher) keptVolumes(launch process.Launch) (kept []imageVolume) {
	entries, _ := os.ReadDir(l.Path("volumes", launch.App)) // most apps have none
	for _, entry := range entries {
		name, err := url.PathUnescape(entry.Name()) // the runtimes' own files are no such names
		if target := path.Join("/", name); err == nil && entry.IsDir() && name != "lost+found" && canKeep(launch, target) {
			kept = append(kept, imageVolume{target: target, dir: l.Path("volumes", launch.App, entry.Name())})
		}
	}
	slices.SortFunc(kept, func(x, y imageVolume) int { return strings.Compare(x.target, y.target) })
	return kept
}

// withEarlier adds to an image's volumes the kept ones that would hide no file. A volume that is yet to be made, where a kept one
// has files, becomes that part of the kept one.
func withEarlier(declared, kept []imageVolume, root string) []imageVolume {
	has := func(volumes []imageVolume, target string) bool {
		return slices.ContainsFunc(volumes, func(v imageVolume) bool { return v.target == target })
	}
	volumes := slices.Clone(declared)
	for i, volume := range declared {
		if outer, inner := around(kept, volume.target); !has(kept, volume.target) && inner != "" && hasFiles(outer.dir, inner) {
			volumes[i].dir, volumes[i].inner = outer.dir, inner
		}
	}
	for _, volume := range kept {
		outer, inner := around(volumes, volume.target)
		if inner == "" {
			outer, inner = imageVolume{dir: root}, volume.target[1:]
		}
		if !has(declared, volume.target) && !hasFiles(outer.dir, path.Join(outer.inner, inner)) {
			volumes = append(volumes, volume)
		}
	}
	return volumes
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
func hasFiles(dir, name string) (found bool) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return false
	}
	defer root.Close()
	_ = fs.WalkDir(root.FS(), name, func(_ string, entry fs.DirEntry, err error) error {
		if found = err == nil && !entry.IsDir(); found {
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
