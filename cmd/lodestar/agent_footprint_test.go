package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/artifact"
	"lodestar/internal/tooltest"
)

// Two agents install and upgrade an app of 250 MB in 16,000 files, and then only
// check its health. One has the program's file to itself, as on a machine of
// its own. The other shares it with the ground and the controllers.
func TestIdleAgent(t *testing.T) {
	measuring(t)
	// The watch is long enough for two of the collections that Go forces.
	const settle, watch = 30 * time.Second, 250 * time.Second
	busybox, shared, home := tooltest.Path(t, "busybox"), build(t), t.TempDir()
	write(t, filepath.Join(home, "contacts.ionrc"),
		"a contact +0 +864000 1 2 100000000\na contact +0 +864000 2 1 100000000\na range +0 +864000 1 2 0\n")
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(
		"ground: {node: 1, addresses: %s}\nclusters:\n  - {name: moon, node: 2, quota: 2GB, addresses: %s, machines: 2, machineAddresses: [%s, %s]}\n",
		addresses(), addresses(), loopback(), loopback()))
	s := prepare(t, home, 1)
	s.letAppsIn()
	run := func(program, role, target string) command {
		return launch(t, []string{program}, nil, role, "--config", s.config(target))
	}
	for index := range 3 {
		run(shared, "ground", fmt.Sprint("ground/", index))
		run(shared, "controller", fmt.Sprint("cluster/moon/controller/", index))
	}
	agents := []command{run(build(t), "agent", "cluster/moon/machine/0"), run(shared, "agent", "cluster/moon/machine/1")}

	app := write(t, filepath.Join(home, "app.yaml"), "metadata: {name: hello}\nspec: {artifact: files, command: [sh, run.sh], "+
		"replicas: all, health: {http: /run.sh}, rollout: {minHealthy: 1s}}\n")
	first := artifact.App{Name: "hello", Kind: "tree", Size: 250e6}.Version()
	for _, version := range []artifact.Version{first, first.Next(0.01)} {
		rewrite(filepath.Join(home, "files"), version)
		write(t, filepath.Join(home, "files", "run.sh"), "exec "+busybox+" httpd -f -p 127.0.0.1:$PORT\n")
		s.run("deploy --cluster moon -f "+app, 0)
		s.run("wait hello", 0, "running")
	}

	time.Sleep(settle)
	most, before := make([]memory, len(agents)), []time.Duration{processorTime(agents[0].PID), processorTime(agents[1].PID)}
	for range watch / time.Second {
		time.Sleep(time.Second)
		for i, agent := range agents {
			if now := memoryOf(agent.PID); now.resident > most[i].resident {
				most[i] = now
			}
		}
	}
	for i, name := range []string{"alone", "sharing its program"} {
		load := 100 * (processorTime(agents[i].PID) - before[i]).Seconds() / watch.Seconds()
		children := childrenOf(agents[i].PID)
		t.Logf("%s: at most %v; %.3f%% of a core; its children are %q", name, most[i], load, children)
		if most[i].resident > 30 || load > 0.5 || len(children) != 1 {
			t.Fail()
		}
	}
}

func childrenOf(pid int) (names []string) {
	for _, stat := range must(filepath.Glob("/proc/[0-9]*/stat")) {
		text, _ := os.ReadFile(stat) // it may have ended
		var child, parent int
		var name, state string
		if _, err := fmt.Sscan(string(text), &child, &name, &state, &parent); err == nil && parent == pid {
			names = append(names, strings.Trim(name, "()"))
		}
	}
	return names
}
