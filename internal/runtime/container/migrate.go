package container

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// Release 2.0 unpacked all of an image's layers into one tree in the release's directory. That is used
// for as long as it is sound, since a container may be running on it.
const flatDir, flatSeal = "image", "seal"

func isFlat(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, flatSeal))
	return err == nil
}

func flat(dir string) unpacked {
	return unpacked{dir: filepath.Join(dir, flatDir), layers: []string{"root"}, seal: filepath.Join(dir, flatSeal)}
}

// storedConfig is what configFile holds.
type storedConfig struct {
	oci.ImageConfig
	// Earlier has, for each app, the volumes that release 3.1 added to the image's, so that 3.0 would mount them.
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
