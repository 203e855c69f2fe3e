package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestar/internal/api"
	"lodestar/internal/config"
	"lodestar/internal/lab/stage"
)

// releasedEnv names the program of the last release; docs/upgrade.md builds it.
const releasedEnv = "LODESTAR_RELEASED"

func releasedProgram(t *testing.T) string {
	program := os.Getenv(releasedEnv)
	if program == "" {
		t.Skipf("%s names no program", releasedEnv)
	}
	return program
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
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)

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
	self := func(args ...string) {
		t.Helper()
		in.program = current
		in.operate(args...)
		in.operate("wait", "lodestar")
		if !alive(instancesOf(in.computers, version)[0]) {
			t.Fatalf("the app did not live through %v", args)
		}
	}
	upgrade := writeUpgrade(t, "new", "")

	works("all released")
	self("deploy", "-f", upgrade, "--cluster", "mars")
	works("a cluster that upgraded over the links")
	self("remove", "lodestar", "--cluster", "mars")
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
	url := func(replica string) string { return "https://" + in.node(replica).Listen.Plus(config.APIPort).String() }
	in.refusal(3, "replica 2 does not say which program", "deploy", "-f", upgrade, "--cluster", "ground", "--addr", url("ground/0"))
	in.refusal(2, "no cluster named", "deploy", "-f", upgrade, "--cluster", "ground", "--addr", url("ground/2"))
	in.refusal(3, "a privileged role needs all three", "token", "create", "root", "--role", "deployer", "--privileged", "--addr", url("ground/0"))
	in.reinstall(released, "ground/0")
	works("a replica that went back")
	in.reinstall(current, "ground/0", "ground/2")
	in.reinstall(released, "relay/orbiter")
	works("only the ground is new")
	relayIsNew := func(isNew bool) func() bool {
		return func() bool {
			return !slices.ContainsFunc(three("ground"), func(replica string) bool {
				relays := ask[[]api.Relay](in, "relays", "--addr", url(replica))
				return relays[0].AsOf == nil || (relays[0].Version != "") != isNew
			})
		}
	}
	in.program = current
	eventually(t, "word of the relay's version", relayIsNew(false))
	in.refusal(3, "relay orbiter runs a version", "deploy", "-f", upgrade, "--cluster", "orbiter")
	in.reinstall(current, "relay/orbiter")
	eventually(t, "word of the relay's version", relayIsNew(true))
	self("deploy", "-f", upgrade, "--cluster", "ground,orbiter,mars", "--wave", "ground", "--wave", "orbiter")
	works("all upgraded over the links")
	in.operate("rollback", "hello", "--cluster", "mars", "--to", "1")
	in.operate("wait", "hello")

	in.running["ground/0"].interrupt().exits(0)
	must(0, os.RemoveAll(filepath.Join(in.node("ground/0").Data, "program")))
	in.program = released
	in.start("ground/0")
	if why := in.running["ground/0"].exits(1); !strings.Contains(why, "ledger has format 2") {
		t.Errorf("a released replica met the newer ledger with: %s", why)
	}
}

func TestCustodyThatTheReleasedVersionTookIsDeliveredByThisOne(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, releasedProgram(t))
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
