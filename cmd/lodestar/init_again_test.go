package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/node/config"
)

func TestInitGivesNoStandbyToAClusterThatMayHaveTheReleasedPackage(t *testing.T) {
	t.Parallel()
	dir, present := t.TempDir(), must(os.Executable())
	initialize := func(program, out string, controllers, code int, flags ...string) {
		t.Helper()
		fleet := fmt.Sprintf("ground: {node: 1, addresses: %s}\nclusters: [{name: mars, node: 3, machines: 1, quota: 1GB, addresses: %s}]\n", loopbacks(3), loopbacks(controllers))
		args := append([]string{"init", "-f", write(t, filepath.Join(dir, "fleet.yaml"), fleet), "--out", filepath.Join(dir, out)}, flags...)
		launch(t, []string{program}, nil, args...).exits(code)
	}
	initialize(present, "new", 3, 0)
	initialize(present, "new", 4, 0)

	initialize(releasedProgram(t), "old", 3, 0)
	initialize(present, "old", 3, 0)
	initialize(present, "old", 4, 3)
	if node := must(config.Read(filepath.Join(dir, "old/cluster/mars/machine/0", config.FileName))); len(node.Replicas) != 3 {
		t.Errorf("a refusal has written %v", node.Replicas)
	}
	initialize(present, "old", 4, 0, "--new-package")
	initialize(present, "old", 5, 0)
}
