package datafile

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"lodestar/internal/protocol/spec"
)

// mountedFile lies beside an app's volumes, none of which has such a name.
const mountedFile = "%mounted"

// Volume is one that a stateful container was given at Target. It is the directory Dir beside that file, or only its part Inner.
type Volume struct{ Target, Dir, Inner string }

// NoteVolumes records, in the directory of an app's volumes, those of its latest start.
func NoteVolumes(dir string, volumes []Volume) error {
	text, _ := json.Marshal(volumes) // it has only strings
	old, err := os.ReadFile(filepath.Join(dir, mountedFile))
	if bytes.Equal(old, text) || len(volumes) == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return renameio.WriteFile(filepath.Join(dir, mountedFile), text, 0o600, renameio.WithTempDir(filepath.Dir(dir)))
}

// place is a directory that no path may lead out of.
type place struct {
	dir string
	// target is where a container finds the part inner of it.
	target, inner string
}

// within gives a container's path relative to the place.
func (p place) within(name string) (string, bool) {
	rest, ok := strings.CutPrefix(name+"/", p.target+"/")
	if p.inner != "" {
		rest = p.inner + "/" + rest
	}
	return strings.TrimSuffix(rest, "/"), ok
}

// find takes a path that is relative to an app's data directory, or absolute in its container.
func (d *Dir) find(app, name string) (found place, relative string, _ error) {
	data := place{dir: filepath.Join(d.data, app), target: spec.ContainerData}
	if !path.IsAbs(name) {
		return data, name, nil
	}
	var volumes []Volume
	text, _ := os.ReadFile(filepath.Join(d.Volumes, app, mountedFile))
	_ = json.Unmarshal(text, &volumes) // it then has none
	places := []place{data}
	for _, volume := range volumes {
		places = append(places, place{filepath.Join(d.Volumes, app, volume.Dir), volume.Target, volume.Inner})
	}
	for _, p := range places {
		if rest, ok := p.within(path.Clean(name)); ok && len(p.target) > len(found.target) {
			found, relative = p, rest
		}
	}
	if found.dir == "" {
		return found, "", errors.New("it is in none of the volumes that the app has kept since its last start")
	}
	return found, relative, nil
}
