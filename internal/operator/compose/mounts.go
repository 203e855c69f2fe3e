package compose

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"lodestar/internal/protocol/spec"
)

func cleanPath(name string) string {
	if name == "" {
		return ""
	}
	return path.Join("/", name)
}

func (c *conversion) mounts() error {
	for _, mount := range take(&c.rest.Volumes) {
		target := cleanPath(mount.Target)
		key := "volumes." + target
		switch {
		case mount.Type == types.VolumeTypeTmpfs:
			c.note(key, "not kept: %s", instead["tmpfs"])
			continue
		case mount.Type == types.VolumeTypeVolume:
			c.keep(key, mount)
			declared := c.Volumes[mount.Source]
			declared.Name, declared.Driver = "", strings.TrimPrefix(declared.Driver, "local")
			c.noteRest(key, declared)
		case mount.Type != types.VolumeTypeBind:
			return fmt.Errorf("%s: no volume is of the type %s", key, mount.Type)
		case path.IsAbs(mount.Source):
			c.app.Volumes = append(c.app.Volumes, spec.Volume{Host: path.Clean(mount.Source), Path: target, ReadOnly: mount.ReadOnly})
			c.app.Stateful = c.app.Stateful || !mount.ReadOnly
			c.note(key, "it runs only on a machine that has %s", mount.Source)
		case strings.HasPrefix(mount.Source, "~"):
			return fmt.Errorf("%s: %s is in a home on this computer; give the machine's path, or one in the project", key, mount.Source)
		default:
			if err := c.bind(key, mount); err != nil {
				return err
			}
		}
		mount.Type, mount.Source, mount.Target, mount.ReadOnly = "", "", "", false
		if mount.Bind != nil {
			mount.Bind.CreateHostPath = true // which is its default
		}
		c.noteRest(key, mount)
	}
	return nil
}

// keep gives the app a directory that outlives its releases. One that several use must be their machine's.
func (c *conversion) keep(key string, mount types.ServiceVolumeConfig) {
	var users []string
	for _, name := range slices.Sorted(maps.Keys(c.Services)) {
		for _, other := range c.Services[name].Volumes {
			if mount.Source != "" && other.Type == mount.Type && path.Clean(other.Source) == path.Clean(mount.Source) {
				users = append(users, name)
			}
		}
	}
	volume := spec.Volume{Path: cleanPath(mount.Target)}
	switch {
	case len(users) > 1:
		volume.Host, volume.ReadOnly = path.Join("/srv", c.Name, cleanPath(mount.Source)), mount.ReadOnly
		c.note(key, "it is shared by %s, so it is %s on a machine. Make that, empty, on one machine of each cluster", strings.Join(users, " and "), volume.Host)
	case mount.ReadOnly:
		c.note(key, "it begins as the image has it, and can be written")
	case mount.Type == types.VolumeTypeBind:
		c.note(key, "it is a volume of the app's own in place of %s, and begins with what the image has there", mount.Source)
	}
	c.app.Volumes, c.app.Stateful = append(c.app.Volumes, volume), true
}

// bind takes a path of the project's. Its files travel with the settings, and what is written beside them is kept.
func (c *conversion) bind(key string, mount types.ServiceVolumeConfig) error {
	target := cleanPath(mount.Target)
	info, err := os.Stat(c.local(mount.Source))
	if err == nil && !info.IsDir() || err != nil && looksLikeFile(mount) {
		if !mount.ReadOnly {
			c.note(key, "it is read-only")
		}
		return c.addFile(key, mount.Source, target)
	}
	names, err := filesUnder(c.local(mount.Source))
	files, sources := maps.Clone(c.app.Files), maps.Clone(c.sources)
	for _, name := range names {
		if err == nil {
			err = c.addFile(key, filepath.Join(mount.Source, name), path.Join(target, filepath.ToSlash(name)))
		}
	}
	switch {
	case err != nil && c.isBuiltIn(mount.Source):
		c.app.Files, c.sources = files, sources
		c.note(key, "%s is not mounted. The image has what its build copies of that", mount.Source)
		return nil
	case errors.Is(err, errTooLarge):
		return fmt.Errorf("%s: %s is %w", key, mount.Source, err)
	case err != nil:
		return err
	case len(names) > 0:
		c.note(key, "the files of %s are read-only, and the image's others there are not hidden", mount.Source)
	}
	if len(names) == 0 || !mount.ReadOnly {
		c.keep(key, mount)
	}
	return nil
}

// looksLikeFile is a guess about a path that is not there.
func looksLikeFile(mount types.ServiceVolumeConfig) bool {
	name := path.Base(mount.Source)
	return strings.LastIndex(name, ".") > 0 && path.Ext(name) != ".d" && path.Ext(mount.Target) != ""
}

// isBuiltIn reports whether a path lies in the context of the service's build.
func (c *conversion) isBuiltIn(name string) bool {
	build := c.Services[c.result.Name].Build
	if build == nil {
		return false
	}
	relative, err := filepath.Rel(c.local(build.Context), c.local(name))
	return err == nil && filepath.IsLocal(relative)
}

var errTooLarge = errors.New("more than the 32 KiB that travel with an app's settings; build it into the image")

// filesUnder lists none of a directory that is not there, and leaves out what only holds its place in git.
func filesUnder(dir string) (names []string, _ error) {
	size := int64(0)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || slices.Contains([]string{".gitkeep", ".gitignore", ".keep"}, entry.Name()) {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		names, size = append(names, filepath.FromSlash(name)), size+info.Size()+int64(len(name))
		if size > spec.MaxAppSize {
			return errTooLarge
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) && names == nil {
		return nil, nil
	}
	return names, err
}

// addFile has the app file name one of the project's, which each apply then reads.
func (c *conversion) addFile(key, source, target string) error {
	file, err := spec.ReadFile(c.local(source))
	if errors.Is(err, fs.ErrNotExist) {
		c.note(key, "%s is not there, and apply needs it", source)
	} else if err != nil {
		return fmt.Errorf("%s: %s: %w", key, source, err)
	}
	c.noteText(key, file.Text)
	c.app.Files[target], c.sources[target] = file, c.written(source)
	return nil
}
