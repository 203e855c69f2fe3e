package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

// installShip lists the ship's nodes, with + for one that runs a machine too and * for one that may found its group.
func installShip(dir string, controllers, machines int) (string, error) {
	addresses := strings.Join([]string{"a", "b", "c"}[:controllers], ", ")
	file := fmt.Sprintf("ground: {node: 1, addresses: [x, y, z]}\nclusters:\n- {name: ship, node: 3, machines: %d, quota: 1GB, addresses: [%s]}\n", machines, addresses)
	in, err := config.Open(dir, must(spec.ParseFleet("fleet.yaml", []byte(file))), nil)
	if err != nil {
		return "", err
	}
	err = in.Write(in.Nodes())
	var names []string
	for _, written := range in.Nodes()[3:] {
		node := must(config.Read(written.Path()))
		name := strings.TrimPrefix(node.Target(), "cluster/ship/")
		if _, peer, unnamed := must(node.Secrets()).Machine.Names(); node.Agent && unnamed == nil && peer == node.AgentPart().Peer() {
			name += "+"
		}
		if os.Remove(filepath.Join(node.Data, "new-replica")) == nil {
			name += "*"
		}
		names = append(names, name)
	}
	return strings.Join(names, " "), err
}

func TestAMachineStaysInTheProcessThatHasItsData(t *testing.T) {
	type step struct {
		controllers, machines int
		want                  string
	}
	for name, steps := range map[string][]step{
		"computer by computer": {
			{1, 1, "controller/0+*"},
			{2, 2, "controller/0+ controller/1+"},
			{3, 3, "controller/0+ controller/1+ controller/2 machine/2"},
			{3, 3, "controller/0+ controller/1+ controller/2 machine/2"},
		},
		"a standby joins its machine": {{1, 2, "controller/0+* machine/1"}, {2, 2, "controller/0+ controller/1 machine/1"}},
		"a machine joins its standby": {{2, 1, "controller/0+* controller/1"}, {2, 2, "controller/0+ controller/1 machine/1"}},
		"three from the start":        {{3, 1, "controller/0* controller/1* controller/2* machine/0"}},
	} {
		dir := t.TempDir()
		for _, s := range steps {
			if got, err := installShip(dir, s.controllers, s.machines); got != s.want || err != nil {
				t.Errorf("%s: with %d controllers and %d machines, got %q (%v), want %q", name, s.controllers, s.machines, got, err, s.want)
			}
		}
	}
}

func TestThreeControllersCannotBecomeOne(t *testing.T) {
	dir := t.TempDir()
	must(installShip(dir, 3, 1))
	if _, err := installShip(dir, 2, 1); err == nil || !strings.Contains(err.Error(), "cannot go back to one") {
		t.Errorf("got %v", err)
	}
}

func TestAGrownSiteThatIsPutBackKeepsItsFirstComputer(t *testing.T) {
	dir := t.TempDir()
	must(installShip(dir, 1, 1))
	must(installShip(dir, 3, 1))
	const without = "ground: {node: 1, addresses: [x, y, z]}\nclusters:\n- {name: port, node: 4, machines: 1, quota: 1GB, addresses: [p]}\n"
	in := must(config.Open(dir, must(spec.ParseFleet("fleet.yaml", []byte(without))), nil))
	if err := in.Write(in.Nodes()); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if got, err := installShip(dir, 3, 1); !strings.HasPrefix(got, "controller/0+") || err != nil {
			t.Errorf("got %q: %v", got, err)
		}
	}
}
