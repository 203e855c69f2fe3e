package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/lab/stage"
)

// writeGatedApp writes a version that logs its hook and its starts in its data
// directory, and is healthy once a file named for the version is there.
func writeGatedApp(t *testing.T, version int) string {
	app := writeApp(t, version)
	write(t, filepath.Join(filepath.Dir(app), "files", "note.sh"), fmt.Sprintf(`echo %d >>"$LODESTAR_DATA/$1"`, version))
	return write(t, app, fmt.Sprintf(`metadata: {name: hello}
spec:
  artifact: files
  command: [sh, -c, "sh note.sh starts; exec sh run.sh"]
  replicas: all
  hooks: {beforeRollout: [sh, note.sh, hooks]}
  health: {exec: [sh, -c, 'test -e "$LODESTAR_DATA/healthy.%d"']}
  rollout: {maxUnavailable: 1, minHealthy: 200ms, deadline: 24h}
`, version))
}

func TestAReleasedFleetUpgradesAndGoesBackInMidRollout(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, fleet, _ := newInstallationOf(t, released)
	others, _, _ := strings.Cut(fleet, "- {name: mars")
	in.out = t.TempDir()
	in.init(others + fmt.Sprintf("- {name: mars, node: 3, machines: 2, quota: 1GB, addresses: %s, machineAddresses: %s}\n", loopbacks(3), loopbacks(2)))
	machines := []string{"cluster/mars/machine/0", "cluster/mars/machine/1"}
	nodes := slices.Concat(three("ground"), []string{"relay/orbiter"}, three("cluster/mars/controller"), machines)
	in.install(nodes...)

	data := func(machine, name string) string {
		return filepath.Join(in.node(machine).Data, "apps", "data", "hello", name)
	}
	open := func(version int) {
		for _, machine := range machines {
			write(t, data(machine, fmt.Sprint("healthy.", version)), "")
		}
	}
	deploy := func(version int, flags ...string) {
		in.operate(append([]string{"deploy", "-f", writeGatedApp(t, version), "--cluster", "mars"}, flags...)...)
	}
	settle := func(version int) {
		open(version)
		in.operate("wait", "hello", "--generation", strconv.Itoa(version))
		in.awaitInstances(version, len(machines))
	}
	deploy(1)
	in.awaitInstances(1, len(machines))
	settle(1)

	// amid changes every site's program while a required version is on one of the two
	// machines, and the next version waits behind it.
	version := 1
	amid := func(mark string, args ...string) {
		t.Helper()
		good, halfway, next := version, version+1, version+2
		deploy(halfway, "--required")
		in.awaitInstances(halfway, 1)
		deploy(next)
		eventually(t, "the next version to wait on the cluster", func() bool {
			return strings.Contains(in.operate("site", "status", "--config", in.node("cluster/mars/controller/0").Path(), "-o", "json"), `"waiting"`)
		})
		living := func() []int {
			return slices.Concat(livingInstancesOf(in.computers, good), livingInstancesOf(in.computers, halfway))
		}
		before := living()

		in.operate(append(args, "--cluster", "ground,orbiter,mars")...)
		in.operate("wait", "lodestar")
		for _, node := range nodes {
			eventually(t, node+" to change its program", func() bool { return markOf(in.running[node].PID) == mark && stage.Health(in.node(node)).Ready })
		}
		if after := living(); len(before) != len(machines) || !slices.Equal(after, before) {
			t.Fatalf("%v changed the instances from %v to %v", args, before, after)
		}
		if seen := ask[[]api.Status](in, "status", "hello")[0].Observed; seen.Generation != uint64(halfway) || seen.Settled() {
			t.Fatalf("after %v, status shows %+v", args, seen)
		}
		open(halfway)
		settle(next)
		version = next
	}
	upgrade := []string{"deploy", "-f", writeUpgrade(t, "new", ""), "--wave", "ground", "--wave", "orbiter"}
	amid("new", upgrade...)
	amid("", "remove", "lodestar")
	amid("new", upgrade...)
	in.reinstall(current, three("ground")...)
	in.raise("ground", "orbiter", "mars")
	deploy(version + 1)
	settle(version + 1)

	want, hooks := strings.Fields("1 2 3 4 5 6 7 8"), []string{}
	logged := func(machine, name string) []string {
		text, _ := os.ReadFile(data(machine, name)) // a machine may have run no hook
		return strings.Fields(string(text))
	}
	for _, machine := range machines {
		if starts := logged(machine, "starts"); !slices.Equal(starts, want) {
			t.Errorf("%s started versions %v", machine, starts)
		}
		hooks = append(hooks, logged(machine, "hooks")...)
	}
	if slices.Sort(hooks); !slices.Equal(hooks, want) {
		t.Errorf("the hooks of versions %v ran", hooks)
	}
}
