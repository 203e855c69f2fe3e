package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/stage"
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

// writeLargeApp adds bytes that do not compress to the app's first version.
func writeLargeApp(t *testing.T, size int) string {
	app, filler := writeApp(t, 1), make([]byte, size)
	rand.Read(filler)
	write(t, filepath.Join(filepath.Dir(app), "files", "filler"), string(filler))
	return app
}

// markOf is empty for a process that runs the installed program.
func markOf(pid int) (mark string) {
	env, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	value := func(name string) string {
		_, rest, _ := strings.Cut("\x00"+string(env), "\x00"+name+"=")
		value, _, _ := strings.Cut(rest, "\x00")
		return value
	}
	if value("LODESTAR_PROGRAM") == "" {
		return ""
	}
	return value("MARK")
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
				if strings.HasPrefix(node.Target, "cluster/") && markOf(node.PID) == mark {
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

func TestARelayAndTheGroundUpgradeThemselvesAndGoBackUnaided(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	nodes := append(three("ground"), "relay/orbiter")
	in.install(nodes...)
	allRun := func(mark string) func() bool {
		return func() bool {
			return !slices.ContainsFunc(nodes, func(node string) bool { return markOf(in.running[node].PID) != mark })
		}
	}
	relay := func() api.Relay { return ask[[]api.Relay](in, "relays")[0] }

	t.Log("The relay takes custody of a release for a cluster that is down.")
	const size = 2 << 20
	app := writeLargeApp(t, size)
	in.refusal(2, "only upgrades", "deploy", "-f", app, "--cluster", "orbiter")
	in.operate("deploy", "-f", app, "--cluster", "mars")
	// A piece that lands just as the relay stops is kept as cache, and not in custody.
	eventually(t, "the relay's custody", func() bool { return relay().Custody >= size })

	t.Log("Two nodes are killed in their trials.")
	hung := t.TempDir()
	hang := fmt.Sprintf(`case "$3" in */ground/1/*|*/relay/*) mkdir %s/$1 2>/dev/null && exec sleep 600;; esac`, hung)
	in.operate("deploy", "-f", writeUpgrade(t, "good", hang), "--cluster", "orbiter,ground")
	// The relay is first: replica 0 must hear it before replica 1 has its turn.
	for _, node := range []string{"relay/orbiter", "ground/1"} {
		role, _, _ := strings.Cut(node, "/")
		eventually(t, node+" to hang", func() bool { return exists(filepath.Join(hung, role)) })
		in.running[node].Signal(syscall.SIGKILL)
		<-in.running[node].Done
		in.start(node)
	}
	in.operate("wait", "lodestar", "--generation", "1")
	if !allRun("good")() {
		t.Fatal("the upgrade is shown as running, and some node has the old program")
	}
	eventually(t, "word of the relay's storage", func() bool { r := relay(); return r.Reserved > 0 && r.Custody >= size })

	t.Log("This one works on the first replica, which has to go back too.")
	bad := `case "$3" in */ground/1/*|*/relay/*) echo no good >&2; exit 3;; esac`
	in.operate("deploy", "-f", writeUpgrade(t, "bad", bad), "--cluster", "orbiter,ground")
	for _, site := range []string{"orbiter", "ground"} {
		start(t, environment(in.out), "wait", "lodestar", "--generation", "2", "--cluster", site).exits(4)
		if why := in.operate("explain", "lodestar", "--cluster", site); !strings.Contains(why, "exit status 3); it last printed: no good") {
			t.Errorf("of %s, the ground says only: %s", site, why)
		}
	}
	eventually(t, "the good program everywhere", allRun("good"))

	in.operate("remove", "lodestar", "--cluster", "orbiter,ground")
	in.operate("wait", "lodestar", "--generation", "3")
	if !allRun("")() {
		t.Fatal("the upgrade is shown as removed, and some node still runs it")
	}
	eventually(t, "the relay's storage to be given back", func() bool { return relay().Reserved == 0 })

	t.Log("With the ground gone, only the relay's custody can bring the release.")
	for _, replica := range three("ground") {
		in.running[replica].interrupt().exits(0)
	}
	in.install(clusterNodes("mars")...)
	in.awaitInstances(1, 1)
}

func TestATrialDoesNotEndWhileTheGroundCouldNotBearARestart(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	in.install(three("ground")...)
	ready := func(node string) func() bool { return func() bool { return stage.Health(in.node(node)).Ready } }
	runs := func(node, mark string) func() bool {
		return func() bool { return markOf(in.running[node].PID) == mark && ready(node)() }
	}
	staysOnTrial := func() {
		t.Helper()
		for range 30 {
			if time.Sleep(100 * time.Millisecond); markOf(in.running["ground/0"].PID) != "" {
				t.Fatal("replica 0 restarted while replica 2 was down")
			}
		}
		in.operate("status")
	}

	t.Log("Replica 2 dies while replica 0 waits for a contact, which then comes.")
	began := filepath.Join(t.TempDir(), "began")
	in.operate("deploy", "-f", writeUpgrade(t, "good", "touch "+began), "--cluster", "ground")
	eventually(t, "the trial", func() bool { return exists(began) && ready("ground/0")() })
	in.running["ground/2"].interrupt().exits(0)
	in.install("relay/orbiter")
	eventually(t, "word from the relay", func() bool { return ask[[]api.Relay](in, "relays")[0].AsOf != nil })
	staysOnTrial()

	t.Log("Nor does a withdrawal restart it.")
	in.operate("remove", "lodestar", "--cluster", "ground")
	staysOnTrial()
	in.start("ground/2")
	in.operate("wait", "lodestar", "--generation", "2")

	t.Log("Nodes that lose their disks upgrade again.")
	in.operate("deploy", "-f", writeUpgrade(t, "next", ""), "--cluster", "ground,orbiter")
	in.operate("wait", "lodestar", "--generation", "3")
	for _, node := range []string{"relay/orbiter", "ground/1"} {
		in.running[node].interrupt().exits(0)
		must(0, release.Remove(in.node(node).Data))
		in.start(node)
		eventually(t, node+" to upgrade again", runs(node, "next"))
	}
}
