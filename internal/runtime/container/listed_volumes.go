package container

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/platform/disk/files"
	"lodestar/internal/runtime/process"
)

// Release 3.0 mounts only the volumes in an unpacked image's configFile. So each start lists
// there the earlier volumes that it mounts, and the app keeps them if its site goes back.

// storedConfig is what configFile holds.
type storedConfig struct {
	oci.ImageConfig
	// Earlier has, for each app, the paths of its mounted volumes that the image does not declare. Release 3.0 skips it.
	Earlier map[string][]string `json:"lodestar.earlier,omitempty"`
}

func (u unpacked) readConfig() (stored storedConfig, err error) {
	text, err := os.ReadFile(filepath.Join(u.dir, configFile))
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	return stored, err
}

// ofImage is the configuration that the image came with.
func (s storedConfig) ofImage() oci.ImageConfig {
	config := s.ImageConfig
	config.Volumes = maps.Collect(maps.All(s.Volumes))
	for _, targets := range s.Earlier {
		for _, target := range targets {
			delete(config.Volumes, target)
		}
	}
	return config
}

// listEarlier follows the making of a start's volumes.
func (l *launcher) listEarlier(app string, image unpacked, volumes []imageVolume) error {
	targets := earlierTargets(image.config, volumes)
	if _, changed, err := l.withListed(app, image, targets); !changed { // most starts need not wait for the lock
		return err
	}
	l.resealing.Lock()
	defer l.resealing.Unlock()
	if !isSealed(image.dir, image.seal) {
		return errors.New("the unpacked image has changed")
	}
	next, _, unread := l.withListed(app, image, targets)
	text, err := json.Marshal(next)
	if err := cmp.Or(unread, err); err != nil {
		return err
	}
	if err := l.replaceDurably(filepath.Join(image.dir, configFile), text); err != nil {
		return err
	}
	sum, err := fingerprint(image.dir) // after a crash here, install unpacks the image again
	if err != nil {
		return err
	}
	return l.replaceDurably(image.seal, sum)
}

// earlierTargets lists the mounted volumes that an image does not declare. One that has moved stops a start under
// release 3.0, so it counts only if it has files that the volume around it does not show.
func earlierTargets(config oci.ImageConfig, volumes []imageVolume) (targets []string) {
	for _, volume := range volumes {
		if declares(config, volume.target) {
			continue
		}
		outer, _ := around(volumes, volume.target)
		if volume.dir == volume.usualDir() || outer.dir != volume.dir && hasFiles(volume.dir, cmp.Or(volume.inner, ".")) {
			targets = append(targets, volume.target)
		}
	}
	return targets
}

// withListed is what configFile is to hold once an app's earlier volumes are those at targets.
func (l *launcher) withListed(app string, image unpacked, targets []string) (next storedConfig, changed bool, err error) {
	stored, err := image.readConfig()
	if err != nil {
		return next, false, err
	}
	next = storedConfig{ImageConfig: stored.ofImage(), Earlier: maps.Collect(maps.All(stored.Earlier))}
	next.Earlier[app] = targets
	if targets == nil {
		delete(next.Earlier, app)
	}
	for _, target := range slices.Concat(slices.Collect(maps.Values(next.Earlier))...) {
		if !l.mayHideFiles(target, image.config, next.Earlier) {
			next.Volumes[target] = struct{}{}
		}
	}
	return next, !maps.Equal(next.Volumes, stored.Volumes) || !maps.EqualFunc(next.Earlier, stored.Earlier, slices.Equal), nil
}

// mayHideFiles reports whether an app that has no volume at target keeps that path in one that the image
// declares. Apps share an unpacked image, so release 3.0 would mount a new volume over that app's files.
func (l *launcher) mayHideFiles(target string, config oci.ImageConfig, earlier map[string][]string) bool {
	apps, _ := os.ReadDir(l.Path("volumes")) // the app's own volumes were found there
	return slices.ContainsFunc(apps, func(app os.DirEntry) bool {
		var other process.Launch
		other.App = app.Name()
		declared := slices.DeleteFunc(l.keptVolumes(other), func(kept imageVolume) bool { return !declares(config, kept.target) })
		_, inner := around(declared, target)
		return inner != "" && !slices.Contains(earlier[other.App], target)
	})
}

func (l *launcher) replaceDurably(file string, text []byte) error {
	err := l.WithRoom(func() error { return renameio.WriteFile(file, text, 0o600, renameio.WithTempDir(l.Own("trash"))) })
	return cmp.Or(err, files.SyncDir(filepath.Dir(file)))
}
