package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/lab/stage"
)

// firstProgram is release 1.0. This one never runs beside it, but opens its data.
func firstProgram(t *testing.T) string { return programNamedBy(t, "LODESTAR_FIRST") }

// replace stops some nodes together, and starts them on their data from another package.
func (in *installation) replace(program string, targets ...string) {
	in.t.Helper()
	for _, target := range targets {
		in.running[target].interrupt().exits(0)
	}
	in.program = program
	for _, target := range targets {
		in.start(target)
	}
	for _, target := range targets {
		eventually(in.t, target+" to be ready", func() bool { return stage.Health(in.node(target)).Ready })
	}
}

func TestAFleetOfTheFirstReleaseGoesOnOnceEveryProgramIsReplaced(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, firstProgram(t))
	in.install(everyNode()...)
	secret, app := rand.Text(), writeApp(t, 1)
	write(t, filepath.Join(filepath.Dir(app), "password"), secret)
	write(t, app, strings.Replace(string(must(os.ReadFile(app))), "spec: {", "spec: {secrets: {PASSWORD: {file: password}}, ", 1))
	in.operate("deploy", "-f", app, "--cluster", "mars", "-m", "the first of all")
	in.operate("wait", "hello")
	in.deploy(2, "mars", 1)
	running := livingInstancesOf(in.computers, 2)

	in.replace(must(os.Executable()), everyNode()...)
	if history := in.operate("history", "hello"); !strings.Contains(history, "the first of all") {
		t.Errorf("the history is %s", history)
	}
	if now := livingInstancesOf(in.computers, 2); !slices.Equal(now, running) {
		t.Errorf("the instances have changed from %v to %v", running, now)
	}
	in.operate("rollback", "hello", "--cluster", "mars")
	in.operate("wait", "hello")
	environ := must(os.ReadFile(fmt.Sprintf("/proc/%d/environ", livingInstancesOf(in.computers, 1)[0])))
	if !strings.Contains(string(environ), "PASSWORD="+secret) {
		t.Error("the first version has come back without its secret")
	}
	in.raise("ground", "orbiter", "mars")
	in.deploy(3, "mars", 1)
	in.ledgersAgree()
}

func TestAnUpgradeThatComesTooEarlyIsTurnedBackAndNamesTheRemedy(t *testing.T) {
	t.Parallel()
	first, second := firstProgram(t), secondProgram(t)
	in, _, _ := newInstallationOf(t, first)
	in.install(everyNode()...)
	upgrade, version := writeUpgrade(t, "new", ""), 0
	turnedBack := func(cause string, sites ...string) {
		t.Helper()
		in.operate("deploy", "-f", upgrade, "--cluster", strings.Join(sites, ","))
		for _, site := range sites {
			start(t, environment(in.out), "wait", "lodestar", "--cluster", site).exits(4)
			eventually(t, site+" to name the remedy", func() bool {
				why := in.operate("explain", "lodestar", "--cluster", site)
				return strings.Contains(why, cause) && strings.Contains(why, "levels raise --all")
			})
		}
		version++
		in.deploy(version, "mars", 1)
	}
	turnedBack("too early", "ground", "orbiter", "mars")

	in.replace(second, slices.Concat(three("ground"), clusterNodes("mars"))...)
	turnedBack("is at level 1", "ground", "mars")
}

// loseGround empties the three replicas, and has them go on from a backup as the manual says.
func (in *installation) loseGround(backup string) {
	in.t.Helper()
	for _, replica := range three("ground") {
		in.running[replica].interrupt().exits(0)
		must(0, release.Remove(in.node(replica).Data))
	}
	in.operate("restore", backup, "--config", in.node("ground/0").Path())
	for _, replica := range three("ground") {
		in.start(replica)
	}
	eventually(in.t, "a vouching", func() bool {
		vouch := launch(in.t, []string{in.program}, environment(in.out), "replicas", "vouch")
		<-vouch.Done
		return vouch.Status.ExitStatus() == 0
	})
	in.operate("fleet", "apply", in.out)
}

// writePrivateApp also gives a text from its env, and one from its files.
func writePrivateApp(t *testing.T, version int) (app, env, bytes string) {
	app, env, filler := writeApp(t, version), rand.Text(), make([]byte, 100_000)
	rand.Read(filler)
	write(t, filepath.Join(filepath.Dir(app), "files", "filler"), string(filler))
	write(t, app, strings.Replace(string(must(os.ReadFile(app))), "spec: {", "spec: {env: {URL: x"+env+"}, ", 1))
	return app, env, string(filler[50_000:50_032])
}

func TestAGroundRestoredFromBeforeARaiseSendsNothingInTheClear(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, firstProgram(t))
	in.program = must(os.Executable())
	in.install(everyNode()...)
	backup := filepath.Join(t.TempDir(), "backup")
	in.operate("backup", backup)
	in.raise("ground", "orbiter", "mars")
	in.operate("deploy", "-f", writeApp(t, 1), "--cluster", "mars")
	in.operate("wait", "hello")

	in.running["relay/orbiter"].interrupt().exits(0)
	in.loseGround(backup)
	app, env, bytes := writePrivateApp(t, 2)
	in.operate("deploy", "-f", app, "--cluster", "mars")
	in.start("relay/orbiter")
	in.operate("wait", "hello")
	in.awaitInstances(2, 1)
	if relay := in.node("relay/orbiter").Data; holds(relay, env) || holds(relay, bytes) {
		t.Errorf("the relay's disk shows the env: %v, and the files: %v", holds(relay, env), holds(relay, bytes))
	}
}

func TestALedgerThatStoppedTheFirstReleaseOpens(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, firstProgram(t))
	in.install(three("ground")...)
	launch(t, []string{in.program}, environment(in.out), "token", "revoke", "jos\xe9")
	eventually(t, "a replica to stop", func() bool {
		return slices.ContainsFunc(three("ground"), func(replica string) bool { return in.running[replica].Gone() })
	})
	in.program = must(os.Executable())
	for _, replica := range three("ground") {
		running := in.running[replica].interrupt()
		eventually(t, replica+" to stop", running.Gone)
	}
	for _, replica := range three("ground") {
		in.start(replica)
	}
	if audit := in.operate("audit"); !strings.Contains(audit, "revoke-token") {
		t.Errorf("the audit log has %s", audit)
	}
	in.ledgersAgree()
}
