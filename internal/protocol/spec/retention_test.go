package spec_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

func TestARetentionOfZeroInAFleetFileIsRefused(t *testing.T) {
	for _, key := range []string{"unused", "releases"} {
		path := filepath.Join(t.TempDir(), "fleet.yaml")
		text := "{ground: {node: 1}, retention: {" + key + ": 0}, clusters: [{name: a, node: 2, machines: 1, quota: 1GB}]}"
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := spec.ReadFleet(path); err == nil || !strings.Contains(err.Error(), "retention."+key) {
			t.Errorf("with %s: 0, got %v", key, err)
		}
	}
}
