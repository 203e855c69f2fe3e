package container

import (
	"os"
	"path/filepath"
)

// Release 2.0 unpacked all of an image's layers into one tree in the release's directory. That is used
// for as long as it is sound, since a container may be running on it. 2.0 finds no seal of its own
// beside a stack, and unpacks the image again.
const flatDir, flatSeal = "image", "seal"

func isFlat(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, flatSeal))
	return err == nil
}

func flat(dir string) unpacked {
	return unpacked{dir: filepath.Join(dir, flatDir), layers: []string{"root"}, seal: filepath.Join(dir, flatSeal)}
}
