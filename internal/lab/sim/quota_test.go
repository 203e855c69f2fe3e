package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
)

// The quota is four archives, and twice the new bytes with a chunk's rounding for each deploy.
func TestRequiredDeploysForASilentClusterFitFourArchivesAndTwiceTheirChanges(t *testing.T) {
	t.Parallel()
	var ops strings.Builder
	for version := 1; version <= 30; version++ {
		fmt.Fprintf(&ops, "{at: %[1]dm, operator: a, op: deploy, app: web, version: %[1]d, change: 0.1, priority: routine, required: true, clusters: [pole]}\n", version)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "{ground: {node: 1}, clusters: [{name: pole, node: 3, machines: 1, quota: 102MB}]}",
		"scenario.yaml":  "{name: quota, seed: 1, duration: 1h, drain: 9h, apps: [{name: web, size: 10000000, kind: binary, replicas: 1, preinstalled: [pole]}]}",
		"contacts.ionrc": "a contact +20000 +30000 1 3 1000000\na range +20000 +30000 1 3 3\na contact +20000 +30000 3 1 1000000\na range +20000 +30000 3 1 3\n",
		"weather.yaml":   "{links: [], outages: []}", "faults.jsonl": "", "ops.jsonl": ops.String(),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	r := newRun(s, Options{Script: Script{Seed: 1}})
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	for i := range s.Ops {
		var answer play.Answer
		r.submit(&s.Ops[i], func(given play.Answer) { answer = given })
		if r.world.Run(pileGap); answer.Generation == 0 {
			t.Fatalf("deploy %d: %+v", i+1, answer)
		}
	}
}
