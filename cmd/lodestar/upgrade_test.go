package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// writeUpgrade writes an upgrade whose program is a script, which stays small
// enough for the scenario's links. It marks the process that it hands over to.
func writeUpgrade(t *testing.T, mark, first string) string {
	t.Helper()
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\n%s\nexport MARK=%s\nexec %q \"$@\"\n", first, mark, must(os.Executable()))
	must(0, os.Chmod(write(t, filepath.Join(dir, "bin", "program"), script), 0o755))
	return write(t, filepath.Join(dir, "upgrade.yaml"), `metadata: {name: lodestar}
spec: {runtime: lodestar, artifact: bin, command: [program], replicas: all, rollout: {maxUnavailable: 2, minHealthy: 10s, deadline: 8h}}
`)
}

func TestAClusterUpgradesItselfAndGoesBackUnaided(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	lab := start(t, nil, "lab", "up", faults, "--speed", "100", "--dir", dir)
	eventually(t, "the env file", func() bool { return exists(filepath.Join(dir, "env")) || lab.Gone() })
	operate := func(status int, args ...string) string { return start(t, environment(dir), args...).exits(status) }
	var nodes []struct {
		Target string
		PID    int
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "nodes.json"))), &nodes))
	allRun := func(mark string) func() bool {
		return func() bool {
			marked := 0
			for _, node := range nodes {
				env, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", node.PID))
				if strings.HasPrefix(node.Target, "cluster/") && bytes.Contains(env, []byte("MARK="+mark)) {
					marked++
				}
			}
			return marked == 6
		}
	}
	operate(0, "deploy", "-f", writeApp(t, 1), "--cluster", "mars")
	operate(0, "wait", "hello", "--generation", "1")

	operate(0, "deploy", "-f", writeUpgrade(t, "good", ""), "--cluster", "mars")
	operate(0, "wait", "lodestar", "--generation", "1")
	if !allRun("good")() {
		t.Fatal("the upgrade is shown as running, and some node has the old program")
	}

	t.Log("This one works on controllers, so they have to go back too.")
	operate(0, "deploy", "-f", writeUpgrade(t, "bad", `[ "$1" = agent ] && echo no good >&2 && exit 3`), "--cluster", "mars")
	operate(4, "wait", "lodestar", "--generation", "2")
	if why := operate(0, "explain", "lodestar"); !strings.Contains(why, "exit status 3") {
		t.Errorf("the ground says only: %s", why)
	}
	eventually(t, "the good program everywhere", allRun("good"))

	if pids := instancesOf(dir, 1); len(pids) != 3 || slices.ContainsFunc(pids, func(pid int) bool { return !alive(pid) }) {
		t.Errorf("the app's instances %v did not all live through it", pids)
	}
	lab.interrupt().exits(0)
}
