package compose

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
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
			c.keep(key, mount, false)
			if mount.Volume != nil {
				mount.Volume.Subpath = ""
			}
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
func (c *conversion) keep(key string, mount types.ServiceVolumeConfig, hasFiles bool) {
	volume, at := spec.Volume{Path: cleanPath(mount.Target)}, c.placeOf(c.result.Name, mount)
	switch users := c.sharers(at); {
	case users != nil:
		volume.Host, volume.ReadOnly = c.hostOf(at), mount.ReadOnly && !hasFiles // no file can be mounted in a read-only one
		c.note(key, "it is shared by %s, so it is %s on a machine. Make that, empty, on one machine of each cluster", strings.Join(users, " and "), volume.Host)
		if mount.Type == types.VolumeTypeVolume {
			c.note(key, "it hides the image's files there, where Docker would fill it with them")
		} else if volume.ReadOnly != mount.ReadOnly {
			c.note(key, "it can be written")
		}
	case mount.ReadOnly:
		c.note(key, "it begins as the image has it, and can be written")
	case mount.Type == types.VolumeTypeBind:
		c.note(key, "it is a volume of the app's own in place of %s, and begins with what the image has there", mount.Source)
	}
	c.app.Volumes, c.app.Stateful = append(c.app.Volumes, volume), true
}

// bind takes a path of the project's. Its files travel with the settings, and what is written beside them is kept.
func (c *conversion) bind(key string, mount types.ServiceVolumeConfig) error {
	target, at := cleanPath(mount.Target), c.placeOf(c.result.Name, mount)
	if c.isFile(mount) {
		if !mount.ReadOnly {
			c.note(key, "it is read-only")
		}
		if writers := c.writersOf(at); writers != nil {
			c.note(key, "it is a copy of %s, and does not show what %s writes there", mount.Source, strings.Join(writers, " or "))
		}
		return c.addFile(key, mount.Source, target)
	}
	names, err := c.travelling(mount.Source)
	switch {
	case c.isCode(c.result.Name, mount):
		c.note(key, "%s is not mounted. The image has what its build copies of that, and what is written there lasts for one start", mount.Source)
		if users := c.sharers(at); users != nil {
			c.note(key, "it is no longer shared by %s", strings.Join(users, " and "))
		}
		return nil
	case err != nil && !mount.ReadOnly:
		return fmt.Errorf("%s: %w. It may be written to, so if it holds data, mount a named volume there. If not, mount it read-only", key, err)
	case err != nil:
		return fmt.Errorf("%s: %w", key, err)
	case len(names) > 0:
		c.note(key, "the files of %s are read-only, and the image's others there are not hidden", mount.Source)
	}
	for _, name := range names {
		if err := c.addFile(key, filepath.Join(mount.Source, name), path.Join(target, filepath.ToSlash(name))); err != nil {
			return err
		}
	}
	if len(names) == 0 || !mount.ReadOnly || c.sharers(at) != nil {
		c.keep(key, mount, len(names) > 0)
	}
	return nil
}

func (p *project) isFile(mount types.ServiceVolumeConfig) bool {
	info, err := os.Stat(p.local(mount.Source))
	return err == nil && !info.IsDir() || err != nil && looksLikeFile(mount)
}

// travelling lists the files of a directory, or says why they cannot go with an app's settings.
func (p *project) travelling(dir string) ([]string, error) {
	names, err := filesUnder(p.local(dir))
	if errors.Is(err, errTooLarge) {
		return nil, fmt.Errorf("%s is %w", dir, err)
	}
	for _, name := range names {
		if _, err := spec.ReadFile(p.local(filepath.Join(dir, name))); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(dir, name), err)
		}
	}
	return names, err
}

// looksLikeFile is a guess about a path that is not there.
func looksLikeFile(mount types.ServiceVolumeConfig) bool {
	name := path.Base(mount.Source)
	return strings.LastIndex(name, ".") > 0 && path.Ext(name) != ".d" && path.Ext(mount.Target) != ""
}

// isCode reports whether a directory that cannot travel is left to the service's image. That takes one in its build's context which is read-only,
// or the whole context, with no database in it. Any other may hold data, which a restart would lose, or code, which a volume would keep from its upgrades.
func (p *project) isCode(service string, mount types.ServiceVolumeConfig) bool {
	build := p.Services[service].Build
	if build == nil || mount.Type != types.VolumeTypeBind {
		return false
	}
	relative, err := filepath.Rel(p.local(build.Context), p.local(mount.Source))
	if err != nil || !filepath.IsLocal(relative) || !mount.ReadOnly && (relative != "." || p.hasDatabase(service, mount.Source)) {
		return false
	}
	_, err = p.travelling(mount.Source)
	return err != nil
}

var databaseName = regexp.MustCompile(`\.(db|sqlite3?)$`)

// hasDatabase looks for one that no narrower mount of the service's covers, outside hidden directories and packages.
func (p *project) hasDatabase(service, dir string) (found bool) {
	top := p.local(dir)
	_ = filepath.WalkDir(top, func(at string, entry fs.DirEntry, err error) error { // what cannot be read shows nothing
		if err != nil || at == top {
			return nil
		}
		covers := func(v types.ServiceVolumeConfig) bool {
			return v.Type == types.VolumeTypeBind && p.local(v.Source) == at
		}
		isOthers := strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules" || slices.ContainsFunc(p.Services[service].Volumes, covers)
		if isOthers && entry.IsDir() {
			return fs.SkipDir
		}
		found = found || !isOthers && databaseName.MatchString(entry.Name())
		return nil
	})
	return found
}

var errTooLarge = errors.New("more than the 32 KiB that travel with an app's settings; build it into the image")

// filesUnder lists none of a directory that is not there, and leaves out what only holds its place in git, or is the Finder's.
func filesUnder(dir string) (names []string, _ error) {
	size := int64(0)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || slices.Contains([]string{".gitkeep", ".gitignore", ".keep", ".DS_Store"}, entry.Name()) {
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
