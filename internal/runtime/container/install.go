package container

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/runtime/process"
)

// What a release's directory holds. stackDir has the image's configuration, and a link to each of
// its layers: 0 is the lowest. A release that cannot be unpacked has only problemFile.
const (
	stackDir    = "stack"
	configFile  = "config.json"
	problemFile = "problem"
)

// install leaves a release's image unpacked, and checks one that is so already. A bad image is no
// error here, but at its start: that fails the generation, where an error here would blame the machine.
func (l *launcher) install(id digest.Sum, dir string) error {
	if err := checkRunc(); err != nil {
		return nil // the start says so
	}
	if isFlat(dir) && flat(dir).isSound() {
		return nil
	}
	if stacked(filepath.Join(dir, stackDir), 0).isSound() && l.checkLayers(layersOf(dir)) == nil {
		return nil
	}
	defer l.sweepLayers()
	var problem error
	if err := l.config.Read(id, func(files filetree.Tree) error {
		// The old links keep the sound layers from being swept meanwhile.
		defer l.keepLayers(layersOf(dir))()
		err := errors.Join(release.Remove(dir), os.Mkdir(dir, 0o700))
		if err == nil {
			problem = l.unpack(id, files, filepath.Join(dir, stackDir))
		}
		return err
	}); err != nil {
		return errors.Join(err, release.Remove(dir))
	}
	if problem == nil {
		return seal(filepath.Join(dir, stackDir))
	}
	if err := os.RemoveAll(filepath.Join(dir, stackDir)); err != nil || process.Exhausted(problem) {
		return errors.Join(problem, err)
	}
	return os.WriteFile(filepath.Join(dir, problemFile), []byte(problem.Error()), 0o600)
}

func (l *launcher) unpack(id digest.Sum, files filetree.Tree, stack string) error {
	images, err := image.Read(files)
	if err != nil {
		return err
	}
	chosen, err := image.Only(images, runtime.GOARCH)
	if err != nil {
		return err
	}
	config, err := json.Marshal(chosen.Config.Config)
	if err := errors.Join(err, os.Mkdir(stack, 0o700), os.WriteFile(filepath.Join(stack, configFile), config, 0o600)); err != nil {
		return err
	}
	return l.stackLayers(id, chosen, stack)
}

// unpacked is an image as install has left it.
type unpacked struct {
	config oci.ImageConfig
	// layers are relative to dir, the topmost first.
	dir    string
	layers []string
	// seal is the file with the fingerprint of dir.
	seal string
}

// isSound checks an image's own directory, and not the layers that it links to.
func (u unpacked) isSound() bool { return isSealed(u.dir, u.seal) }

func installed(dir string) (u unpacked, err error) {
	if problem, err := os.ReadFile(filepath.Join(dir, problemFile)); err == nil {
		return u, fmt.Errorf("the release: %s", problem)
	}
	u = stacked(filepath.Join(dir, stackDir), len(layersOf(dir)))
	if isFlat(dir) {
		u = flat(dir)
	}
	stored, err := u.readConfig()
	u.config = stored.ofImage()
	return u, err
}

// stacked is the lowest layers of a stack.
func stacked(stack string, count int) unpacked {
	u := unpacked{dir: stack, seal: sealOf(stack)}
	for n := count - 1; n >= 0; n-- {
		u.layers = append(u.layers, strconv.Itoa(n))
	}
	return u
}
