package main

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/release"
)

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
	in, _, _ := newInstallationOf(t, releasedProgram(t))
	in.program = must(os.Executable())
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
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
	eventually(t, "a report", func() bool { return ask[[]api.Cluster](in, "clusters")[0].Observed != nil })
	for _, line := range []string{"status", "alerts"} {
		if said := in.operate(line); !strings.Contains(said, "levels raise ground mars") {
			t.Errorf("%s says: %s", line, said)
		}
	}
	in.refusal(3, "nothing is sent", "export", "mars", filepath.Join(t.TempDir(), "media"))
	in.raise("ground", "mars")
	in.operate("wait", "hello")
	in.awaitInstances(2, 1)
	if relay := in.node("relay/orbiter").Data; holds(relay, env) || holds(relay, bytes) {
		t.Errorf("the relay's disk shows the env: %v, and the files: %v", holds(relay, env), holds(relay, bytes))
	}
}

func TestARestoredGroundServesClustersThatWereNeverRaised(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, _, _ := newInstallationOf(t, released)
	in.install(append(clusterNodes("mars"), "relay/orbiter")...)
	in.program = current
	in.install(three("ground")...)
	backup := filepath.Join(t.TempDir(), "backup")
	in.operate("backup", backup)

	t.Log("A cluster with the released program needs nobody's word.")
	in.loseGround(backup)
	in.operate("deploy", "-f", writeApp(t, 1), "--cluster", "mars")
	in.operate("wait", "hello")

	t.Log("One that could have been raised does.")
	in.reinstall(current, clusterNodes("mars")...)
	in.loseGround(backup)
	in.operate("deploy", "-f", writeApp(t, 2), "--cluster", "mars")
	in.operate("fleet", "apply", in.out, "--keep-levels")
	in.operate("wait", "hello")
	in.awaitInstances(2, 1)
}
