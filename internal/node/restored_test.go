package node

import (
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/node/config"
)

func TestRestoredFailsWhereItFindsNoState(t *testing.T) {
	image := t.TempDir()
	for name, data := range map[string]string{"a path that leads out of the image": filepath.Join(image, "absent"), "a partition that is not mounted": image} {
		if Restored(config.Node{Data: data}) == nil {
			t.Errorf("it says that %s has forgotten", name)
		}
	}
	if err := os.Mkdir(filepath.Join(image, "kv"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Restored(config.Node{Data: image}); err != nil {
		t.Error(err)
	}
}
