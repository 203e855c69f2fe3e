package node

import (
	"os"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/protocol/level"
	"lodestar/internal/runtime/upgrade"
)

func TestAnAgentsTrialAsksForItsClustersLevel(t *testing.T) {
	p := &process{Node: config.Node{Role: config.Agent, Data: t.TempDir()}, upgrader: new(upgrade.Upgrader)}
	p.allowUpgrades(t.Context(), nil)
	if err := os.WriteFile(p.levelMark(level.Second), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if p.upgrader.Level == nil || p.upgrader.Level() != level.Second {
		t.Error("a program of the first level would pass")
	}
}
