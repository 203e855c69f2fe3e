package main

import (
	"path/filepath"
	"testing"
)

func TestALabDeliversToAClusterBehindNAT(t *testing.T) {
	t.Parallel()
	scenario, dir := t.TempDir(), t.TempDir()
	for name, text := range map[string]string{
		"scenario.yaml":  "{name: ship, seed: 1, duration: 24h, drain: 24h, apps: []}",
		"fleet.yaml":     "{ground: {node: 1}, clusters: [{name: ship, node: 2, machines: 1, quota: 100000000}]}",
		"contacts.ionrc": "a contact +0 +172800 1 2 100000\na contact +0 +172800 2 1 100000\na range +0 +172800 1 2 1\n",
		"weather.yaml":   "{ip: [{node: 1}, {node: 2, nat: true, forgets: 60s, moves: [1m, 2m, 3m]}]}",
		"ops.jsonl":      "",
		"faults.jsonl":   "",
	} {
		write(t, filepath.Join(scenario, name), text)
	}
	lab := start(t, nil, "lab", "up", scenario, "--speed", "10", "--dir", dir)
	eventually(t, "the env file", func() bool { return exists(filepath.Join(dir, "env")) || lab.Gone() })
	o := operator{t: t, dir: dir}
	o.run(0, "deploy", "--cluster", "ship", "-f", scriptWith(t, "exec sleep 600", "  "+neverLate+"\n"))
	o.says(0, "running", "wait", "hello")
}
