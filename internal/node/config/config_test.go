package config_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/spec"
)

const (
	oneCluster  = "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 1GB}]\nclusters:\n- {name: mars, node: 3, machines: 2, quota: 1GB}\n"
	twoClusters = oneCluster + "- {name: '007', node: 4, machines: 1, quota: 1GB}\n"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func install(dir, fleetFile string) ([]config.Node, error) {
	in, err := config.Open(dir, config.OnLoopback(must(spec.ParseFleet("fleet.yaml", []byte(fleetFile)))), nil)
	if err != nil {
		return nil, err
	}
	return in.Nodes(), in.Write(in.Nodes())
}

func TestEveryNodeReadsWhatWasWritten(t *testing.T) {
	nodes := must(install(t.TempDir(), twoClusters))
	if len(nodes) != 3+1+5+4 {
		t.Fatalf("got %d nodes", len(nodes))
	}
	for _, node := range nodes {
		node.Clock = config.Clock{Epoch: time.Unix(1e9, 0).UTC(), Start: time.Unix(2e9, 123456789).UTC(), Speed: 100}
		if err := node.Write(); err != nil {
			t.Fatal(err)
		}
		if read, err := config.Read(node.Path()); err != nil || !reflect.DeepEqual(read, node) {
			t.Errorf("wrote %+v\nread  %+v, %v", node, read, err)
		}
		if signs := len(must(node.Secrets()).Site.Signing) > 0; signs == (node.Role == config.Agent) {
			t.Errorf("%s holds its site's signing key: %v", node.Target(), signs)
		}
		if mode := must(os.Stat(filepath.Join(node.Dir, "keys"))).Mode(); mode != 0o600 {
			t.Errorf("the keys of %s have mode %v", node.Target(), mode)
		}
	}
}

func TestASecondInitKeepsKeysAndFoundsOnlyNewSites(t *testing.T) {
	dir := t.TempDir()
	first := must(install(dir, oneCluster))
	before := must(first[0].Secrets())
	for _, node := range first {
		if err := os.RemoveAll(node.Dir); err != nil { // moved to its computer
			t.Fatal(err)
		}
	}
	for _, node := range must(install(dir, twoClusters)) {
		founds := len(must(os.ReadDir(node.Data))) > 0
		if founds != (node.Site == "007" && node.Role == config.Controller) {
			t.Errorf("%s may found a group: %v", node.Target(), founds)
		}
	}
	if after := must(first[0].Secrets()); !reflect.DeepEqual(after.Site, before.Site) || !bytes.Equal(after.Identity.Key, before.Identity.Key) {
		t.Error("the ground's keys changed")
	}
}

func TestASecondInitKeepsWhatWasEdited(t *testing.T) {
	dir := t.TempDir()
	nodes := must(install(dir, oneCluster))
	agent := nodes[len(nodes)-1]
	agent.Labels, agent.Listen.Host = map[string]string{"gpu": "yes"}, "0.0.0.0"
	if err := agent.Write(); err != nil {
		t.Fatal(err)
	}
	must(install(dir, strings.Replace(oneCluster, "machines: 2", "machines: 3", 1)))
	if got := must(config.Read(agent.Path())); got.Labels["gpu"] != "yes" || got.Listen != agent.Listen || len(got.Machines) != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestInitRefusesToMixUpKeys(t *testing.T) {
	dir := t.TempDir()
	must(install(dir, oneCluster))
	if _, err := install(dir, strings.Replace(oneCluster, "mars", "venus", 1)); exit.CodeOf(err) != exit.BadInput {
		t.Errorf("a node number went to another site: %v", err)
	}
	if err := os.Remove(filepath.Join(dir, "authority.key")); err != nil {
		t.Fatal(err)
	}
	if _, err := install(dir, oneCluster); exit.CodeOf(err) != exit.BadInput {
		t.Errorf("a fleet got a second authority: %v", err)
	}
}

func TestDamagedAndNewerKeysAreRefused(t *testing.T) {
	node := must(install(t.TempDir(), oneCluster))[0]
	path := filepath.Join(node.Dir, "keys")
	text := string(must(os.ReadFile(path)))
	lines := strings.SplitAfter(text, "\n")
	for changed, want := range map[string]string{
		strings.Replace(text, "Format: 1", "Format: 2", 1): `has format "2"`,
		strings.Replace(text, lines[6], "", 1):             "is damaged",
		text[:100]:                                         "is not the file",
	} {
		if err := os.WriteFile(path, []byte(changed), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := node.Secrets(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
