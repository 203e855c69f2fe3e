package config_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugANodeIsInstalledWithAKeyThatIsNotYetApplied(t *testing.T) {
	dir := t.TempDir()
	must(install(dir, oneCluster))
	must(install(dir, strings.ReplaceAll(oneCluster, "node:", "keyVersion: 1, node:")))
	for _, member := range must(config.ReadCharter(filepath.Join(dir, "relay/orbiter"))).Charter.Members {
		knownbug.Shows(t, func() error {
			if member.Keys.Version != 0 {
				return fmt.Errorf("a new node would go by a key of %s that the rest do not use until `fleet apply`", member.Name)
			}
			return nil
		})
	}
}
