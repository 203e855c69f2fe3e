package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
)

// releasedProgram is release 4.0, the only one that this program runs beside.
func releasedProgram(t *testing.T) string { return programNamedBy(t, "LODESTAR_PREVIOUS") }

// thirdProgram is release 3.1, the last of the third level.
func thirdProgram(t *testing.T) string { return programNamedBy(t, "LODESTAR_THREE_ONE") }

// secondProgram is release 2.0, the oldest package with which a wiped node can fetch its upgrade.
func secondProgram(t *testing.T) string { return programNamedBy(t, "LODESTAR_RELEASED") }

// programNamedBy reads a variable that .ci/run sets.
func programNamedBy(t *testing.T, variable string) string {
	program := os.Getenv(variable)
	if program == "" {
		t.Skipf("%s names no program", variable)
	}
	return program
}

func everyNode() []string {
	return slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))
}

// reinstall starts nodes again from another build, one at a time, on their data.
func (in *installation) reinstall(program string, targets ...string) {
	in.t.Helper()
	in.program = program
	for _, target := range targets {
		in.running[target].interrupt().exits(0)
		in.start(target)
		eventually(in.t, target+" to be ready", func() bool { return stage.Health(in.node(target)).Ready })
	}
}

func TestThisVersionMixesWithTheReleasedOneInEveryRole(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, _, _ := newInstallationOf(t, released)
	in.install(everyNode()...)

	// Each mixture must carry a byte-level patch, and each command line is used in turn.
	version := 0
	works := func(mixture string) {
		t.Helper()
		t.Log(mixture)
		version++
		in.program = []string{current, released}[version%2]
		app, table := writeApp(t, version), new(strings.Builder)
		for row := range 20_000 {
			fmt.Fprintln(table, row, row*row%(9973+version*(row%1000/999)))
		}
		write(t, filepath.Join(filepath.Dir(app), "files", "table"), table.String())
		in.operate("deploy", "-f", app, "--cluster", "mars")
		in.operate("wait", "hello", "--generation", strconv.Itoa(version))
		in.awaitInstances(version, 1)
	}
	self := func(mark string, args ...string) {
		t.Helper()
		in.program = current
		in.operate(args...)
		in.operate("wait", "lodestar")
		// A cluster reports a removal before its nodes have gone back.
		for _, node := range clusterNodes("mars") {
			eventually(t, node+" to change its program", func() bool { return markOf(in.running[node].PID) == mark && stage.Health(in.node(node)).Ready })
		}
		if !alive(instancesOf(in.computers, version)[0]) {
			t.Fatalf("the app did not live through %v", args)
		}
	}
	upgrade := writeUpgrade(t, "new", "")

	works("all released")
	in.program = current
	in.operate("fleet", "apply", in.out, "--dry-run")
	self("new", "deploy", "-f", upgrade, "--cluster", "mars")
	works("a cluster that upgraded over the links")
	self("", "remove", "lodestar", "--cluster", "mars")
	works("a cluster that went back, on data that this version wrote")
	in.reinstall(current, "cluster/mars/machine/0")
	works("a new agent under released controllers")
	in.reinstall(released, "cluster/mars/machine/0")
	in.reinstall(current, "relay/orbiter")
	works("a new relay")
	for _, replica := range three("ground")[:2] {
		in.reinstall(current, replica)
		works("the ground is new up to " + replica)
	}
	in.program = current
	in.refusal(3, "replica 2 runs an older version", "levels", "raise", "ground", "--addr", "https://"+in.node("ground/0").Listen.Plus(config.APIPort).String())
	in.reinstall(released, "ground/0")
	works("a replica that went back")
	in.reinstall(current, "ground/0", "ground/2")
	in.reinstall(released, "relay/orbiter")
	works("only the ground is new")
	in.program = current
	in.refusal(3, "the level of mars cannot be raised", "levels", "raise", "ground", "mars")
	in.operate("levels", "raise", "ground")
	works("a raised ground, which serves released sites")
	self("new", "deploy", "-f", upgrade, "--cluster", "mars")
	in.raise("mars")
	works("a raised cluster behind a released relay")
	in.operate("rollback", "hello", "--cluster", "mars")
	in.operate("wait", "hello")

	in.running["ground/0"].interrupt().exits(0)
	in.program = released
	in.start("ground/0")
	if why := in.running["ground/0"].exits(1); !strings.Contains(why, "ledger has format 6") {
		t.Errorf("a released replica met the newer ledger with: %s", why)
	}
}

// raise waits until the sites have reported their programs, and raises their levels.
func (in *installation) raise(sites ...string) {
	in.t.Helper()
	eventually(in.t, "word of the programs", func() bool {
		return !slices.ContainsFunc(ask[[]api.SiteLevel](in, "levels"), func(l api.SiteLevel) bool { return slices.Contains(sites, l.Site) && l.Obstacle != "" })
	})
	// Each replica hears of a relay's program for itself, so one may still refuse.
	eventually(in.t, "the raise", func() bool {
		raise := launch(in.t, []string{in.program}, environment(in.out), append([]string{"levels", "raise"}, sites...)...)
		<-raise.Done
		return raise.Status.ExitStatus() == 0
	})
}

// holds reports whether any file under dir has some text in it.
func holds(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		found = found || bytes.Contains(data, []byte(text))
		return nil
	})
	return found
}

func TestAReleasedFleetUpgradesOverItsLinksAndIsRaised(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, _, _ := newInstallationOf(t, released)
	in.install(everyNode()...)
	self := func(args ...string) {
		t.Helper()
		in.operate(append(args, "--cluster", "ground,orbiter,mars")...)
		in.operate("wait", "lodestar")
	}
	version := 0
	works := func() {
		t.Helper()
		version++
		in.deploy(version, "mars", 1)
	}
	upgrade := writeUpgrade(t, "new", "")

	works()
	self("deploy", "-f", upgrade)
	works()
	t.Log("Every site goes back, on data that this version wrote, and comes forward again.")
	self("remove", "lodestar")
	works()
	self("deploy", "-f", upgrade)

	in.reinstall(current, three("ground")...)
	in.raise("ground", "orbiter", "mars")
	works()
	for _, site := range []string{"ground", "orbiter", "mars"} {
		in.refusal(3, "cannot go back", "remove", "lodestar", "--cluster", site)
	}

	t.Log("The released program is sent as if it were an upgrade.")
	in.operate("deploy", "-f", writeUpgrade(t, "old", fmt.Sprintf(`exec %q "$@"`, released)), "--cluster", "orbiter")
	start(t, environment(in.out), "wait", "lodestar", "--cluster", "orbiter").exits(4)
	if why := in.operate("explain", "lodestar", "--cluster", "orbiter"); !strings.Contains(why, "has level 4") {
		t.Errorf("the ground says only: %s", why)
	}

	t.Log("Nodes are wiped. They run the released program, and upgrade again.")
	in.program = released
	for _, nodes := range [][]string{{"cluster/mars/controller/1"}, {"cluster/mars/machine/0"}, three("cluster/mars/controller"), {"relay/orbiter"}, clusterNodes("mars")} {
		in.wipeAndAwait("new", nodes...)
	}
	works()
}

func TestCustodyThatTheSecondReleaseTookIsDeliveredByThisOne(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, secondProgram(t))
	in.install(append(three("ground"), "relay/orbiter")...)
	const size = 2 << 20
	in.operate("deploy", "-f", writeLargeApp(t, size), "--cluster", "mars")
	eventually(t, "the relay's custody", func() bool { return ask[[]api.Relay](in, "relays")[0].Custody >= size })
	for _, replica := range three("ground") {
		in.running[replica].interrupt().exits(0)
	}
	in.reinstall(must(os.Executable()), "relay/orbiter")
	in.install(clusterNodes("mars")...)
	in.awaitInstances(1, 1)
}
