package main

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/tooltest"
)

// nearStation runs a ground and a cluster, moon, that are joined by a fast link.
// It has an agent for each of agentPrograms, and returns the nodes by role.
func nearStation(t *testing.T, program string, agentPrograms ...string) (*station, map[string][]command) {
	home, machines := t.TempDir(), make([]string, len(agentPrograms))
	for i := range machines {
		machines[i] = loopback()
	}
	write(t, filepath.Join(home, "contacts.ionrc"),
		"a contact +0 +864000 1 2 100000000\na contact +0 +864000 2 1 100000000\na range +0 +864000 1 2 0\n")
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(
		"ground: {node: 1, addresses: %s}\nclusters:\n  - {name: moon, node: 2, quota: 2GB, addresses: %s, machines: %d, machineAddresses: [%s]}\n",
		addresses(), addresses(), len(machines), strings.Join(machines, ", ")))
	s, nodes := prepare(t, home, 1), map[string][]command{}
	s.letAppsIn()
	run := func(program, role, target string) {
		config := s.config(fmt.Sprint(target, len(nodes[role])))
		nodes[role] = append(nodes[role], launch(t, []string{program}, nil, role, "--config", config))
	}
	for range 3 {
		run(program, "ground", "ground/")
		run(program, "controller", "cluster/moon/controller/")
	}
	for _, program := range agentPrograms {
		run(program, "agent", "cluster/moon/machine/")
	}
	return s, nodes
}

// Two agents install and upgrade an app of 250 MB in 16,000 files, and then only
// check its health. One has the program's file to itself, as on a machine of
// its own. The other shares it with the ground and the controllers.
func TestIdleAgent(t *testing.T) {
	measuring(t)
	// The watch is long enough for two of the collections that Go forces.
	const settle, watch = 30 * time.Second, 250 * time.Second
	busybox, shared, home := tooltest.Path(t, "busybox"), build(t), t.TempDir()
	s, nodes := nearStation(t, shared, build(t), shared)
	agents := nodes["agent"]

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

// The release is shaped like a tree of JavaScript packages, and its upgrade
// changes one file in a hundred.
func TestPeakMemoryWithHalfAMillionFiles(t *testing.T) {
	measuring(t)
	program, dir := build(t), t.TempDir()
	s, nodes := nearStation(t, program, program)
	peaks := map[string]float64{}
	run := func(name string, args ...string) {
		c := launch(t, []string{program}, s.env, args...)
		for ; !c.Gone(); time.Sleep(5 * time.Millisecond) {
			peaks[name] = max(peaks[name], peakOf(c.PID))
		}
		c.exits(0)
	}
	old, next, patch := filepath.Join(dir, "1.tar"), filepath.Join(dir, "2.tar"), filepath.Join(dir, "patch")
	app := write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: hello}\nspec: {command: [sleep, '3600'], rollout: {minHealthy: 1s}}\n")
	for version, path := range []string{old, next} {
		packManyFiles(path, 500_000, version)
		run("deploy", "deploy", "--cluster", "moon", "-f", app, "--artifact", path)
		s.run("wait hello", 0, "running")
	}
	run("patch make", "patch", "make", old, next, patch)
	run("patch apply", "patch", "apply", old, patch, filepath.Join(dir, "files"))
	for role, commands := range nodes {
		for _, node := range commands {
			peaks[role] = max(peaks[role], peakOf(node.PID))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(peaks)) {
		t.Logf("%-12s %4.0f MB", name, peaks[name])
	}
	if max(peaks["patch apply"], peaks["controller"], peaks["agent"]) > 512 {
		t.Fail()
	}
}

func TestPeakMemoryWithTwoLargeBuildsAtOnce(t *testing.T) {
	measuring(t)
	program := []string{build(t)}
	m := pinnedMonth(t, [][]string{program, program, program})
	install := func(kind scenario.AppKind) deploy {
		return deploy{Op: scenario.Op{App: string(kind), Clusters: []string{"mars-01"}}, app: &scenario.App{Kind: kind, Size: 700e6}}
	}
	m.playRound(program, []deploy{install("binary"), install("tree")})
	peak := max(peakOf(m.ground[0].PID), peakOf(m.ground[1].PID), peakOf(m.ground[2].PID))
	if t.Logf("ground %.0f MB", peak); peak > 512 {
		t.Fail()
	}
}

func packManyFiles(path string, count, version int) {
	file := must(os.Create(path))
	out := bufio.NewWriter(file)
	archive := tar.NewWriter(out)
	for i := range count {
		seed := fmt.Append(nil, i)
		if i%100 == 0 {
			seed = fmt.Append(seed, "/", version)
		}
		text := fmt.Appendf(nil, "module.exports = %q\n", digest.Of(seed))
		name := fmt.Sprintf("node_modules/package-%d/lib/part%d/file-%d.js", i/200, i/20%10, i)
		must(0, archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(text))}))
		must(archive.Write(text))
	}
	must(0, errors.Join(archive.Close(), out.Flush(), file.Close()))
}

// peakOf is the most that a process has had resident, in MB, or 0 once it has ended.
func peakOf(pid int) float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return megabytesIn(status)["VmHWM:"]
}
