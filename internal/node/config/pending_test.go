package config_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/platform/knownbug"
)

func TestANodeIsInstalledWithTheKeysThatAreInUse(t *testing.T) {
	dir := t.TempDir()
	// want has the key versions of the ground, the relay and the cluster.
	initialize := func(version int, want string) config.CharterFile {
		t.Helper()
		for _, node := range must(install(dir, strings.ReplaceAll(oneCluster, "node:", fmt.Sprintf("keyVersion: %d, node:", version)))) {
			if node.Role == config.Agent {
				continue
			}
			var got []uint32
			for _, member := range must(config.ReadCharter(node.Dir)).Charter.Members {
				got = append(got, member.Keys.Version)
			}
			if held := len(must(node.Secrets()).Site.Signing); fmt.Sprint(got) != want || held != version+1 {
				t.Errorf("at version %d, %s has %d keys and goes by %v, not %s", version, node.Target(), held, got, want)
			}
		}
		return must(config.ReadCharter(dir))
	}
	initialize(0, "[0 0 0]")
	first := initialize(1, "[1 0 0]")
	initialize(1, "[1 0 0]")
	second := initialize(2, "[2 0 0]")
	for _, member := range second.Charter.Members {
		if member.Keys.Version != 2 {
			t.Errorf("%s would be applied with key %d", member.Name, member.Keys.Version)
		}
	}
	must(0, config.NoteApplied(dir, first))
	initialize(2, "[2 1 1]")
	must(0, config.NoteApplied(dir, second))
	initialize(2, "[2 2 2]")
}

func TestKnownBugANodeIsInstalledWithAGroundKeyThatIsNotYetApplied(t *testing.T) {
	dir := t.TempDir()
	must(install(dir, oneCluster))
	must(install(dir, strings.Replace(oneCluster, "node: 1", "node: 1, keyVersion: 1", 1)))
	installed := must(config.ReadCharter(filepath.Join(dir, "relay/orbiter")))
	knownbug.Shows(t, func() error {
		if installed.Charter.Ground().Keys.Version != 0 {
			return errors.New("a new relay would refuse what the ground signs until `fleet apply`")
		}
		return nil
	})
}
