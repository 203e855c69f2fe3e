package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lodestar/internal/lab/stage"
)

func TestFilesComeHomeWhileAReleasedFleetUpgradesMixesAndGoesBack(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, _, _ := newInstallationOf(t, released)
	in.install(everyNode()...)

	// Each mixture must carry a release out and a file home, and each command line is used in turn.
	version := 0
	works := func(mixture string) {
		t.Helper()
		t.Log(mixture)
		version++
		in.program = []string{current, released}[version%2]
		app := writeApp(t, version)
		script := filepath.Join(filepath.Dir(app), "files", "run.sh")
		write(t, script, fmt.Sprintf("cd \"$LODESTAR_OUTBOX/notes\"; echo note >.draft; mv .draft note-%d\n%s", version, must(os.ReadFile(script))))
		write(t, app, strings.Replace(string(must(os.ReadFile(app))), "replicas: all,", "replicas: all, outbox: {notes: {}},", 1))
		in.operate("deploy", "-f", app, "--cluster", "mars")
		in.operate("wait", "hello", "--generation", strconv.Itoa(version))
		in.awaitInstances(version, 1)
		eventually(t, "the file to come home", func() bool {
			return strings.Contains(in.operate("outbox", "list", "hello/notes"), fmt.Sprint("note-", version))
		})
	}
	goBack := func(site string, nodes ...string) {
		t.Helper()
		in.operate("remove", "lodestar", "--cluster", site)
		in.operate("wait", "lodestar", "--cluster", site)
		for _, node := range nodes {
			eventually(t, node+" to go back", func() bool { return markOf(in.running[node].PID) == "" && stage.Health(in.node(node)).Ready })
		}
	}

	works("all run 4.0")
	in.operate("deploy", "-f", writeUpgrade(t, "new", ""), "--cluster", "ground,orbiter,mars")
	in.operate("wait", "lodestar")
	works("all have upgraded")
	goBack("ground", three("ground")...)
	works("only the ground has gone back, on data that this version wrote")
	goBack("mars", clusterNodes("mars")...)
	works("so has the cluster")
	in.operate("deploy", "-f", writeUpgrade(t, "again", ""), "--cluster", "ground")
	in.operate("wait", "lodestar", "--cluster", "ground")
	works("a new ground, which serves a cluster of 4.0")
	home := in.operate("outbox", "list", "hello/notes")
	for each := range version {
		if !strings.Contains(home, fmt.Sprint("note-", each+1)) {
			t.Errorf("the ground has lost note-%d:\n%s", each+1, home)
		}
	}
}
