package container

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAVolumeThatWasListedBesideAnImagesOwnIsNotTakenForOne(t *testing.T) {
	image := unpacked{dir: t.TempDir()}
	listed := `{"Volumes": {"/data": {}, "/logs": {}}, "lodestar.earlier": {"web": ["/data"]}}`
	must(0, os.WriteFile(filepath.Join(image.dir, configFile), []byte(listed), 0o600))
	if declared := slices.Collect(maps.Keys(must(image.readConfig()).ofImage().Volumes)); !slices.Equal(declared, []string{"/logs"}) {
		t.Errorf("the image is taken to declare %v", declared)
	}
}
