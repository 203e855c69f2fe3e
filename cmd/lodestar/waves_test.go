package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

// Nothing can reach the ground here, so only the canary's word can open the second wave.
func TestAWaveOpensThroughARelayWithNoWordFromTheGround(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	var plan string
	for _, link := range []string{"1 4", "4 2", "2 4", "4 3", "3 4"} {
		plan += fmt.Sprintf("a contact +0 +864000 %s 100000\na range +0 +864000 %s 0\n", link, link)
	}
	write(t, filepath.Join(home, "contacts.ionrc"), plan)
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(`ground: {node: 1, addresses: %s}
relays: [{name: orbiter, node: 4, storage: 100MB, addresses: [%s]}]
clusters:
  - {name: moon, node: 2, machines: 1, quota: 10MB, addresses: %s}
  - {name: mars, node: 3, machines: 1, quota: 10MB, addresses: %s}
`, addresses(), loopback(), addresses(), addresses()))
	s := install(t, home, 100)
	start(t, nil, "relay", "--config", s.config("relay/orbiter"))
	s.startMoon()
	for index := range 3 {
		start(t, nil, "controller", "--config", s.config(fmt.Sprint("cluster/mars/controller/", index)))
	}
	start(t, nil, "agent", "--config", s.config("cluster/mars/machine/0"))

	s.run("deploy --cluster moon,mars --wave moon -f "+script(t, "exec sleep 600", ""), 0, "after wave 1")
	site := func(cluster string) string {
		command := start(t, nil, "site", "status", "--config", s.config("cluster/"+cluster+"/controller/0"))
		<-command.Done
		return command.printed()
	}
	eventually(t, "the second wave", func() bool { return strings.Contains(site("mars"), "running") })
	if row := must(s.client().Status(t.Context(), api.Query{Targets: api.Targets{Clusters: []string{"mars"}}}))[0]; row.Observed != nil || !strings.Contains(row.Pending, "may have opened") {
		t.Errorf("the ground, which has heard nothing, shows %+v", row)
	}
}

func TestADeployToSomeClustersKeepsItsFilesWaves(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", "{clusters: [moon, mars], waves: [{ring: canary}]}", "")
	file := must(filepath.Glob(filepath.Join(dir, "*.yaml")))[0]
	for _, clusters := range []string{"moon", "mars", "moon,mars"} {
		s.run("deploy -f "+file+" --cluster "+clusters, 0)
		rows := must(s.client().Status(t.Context(), api.Query{}))
		if waits := strings.Contains(rows[0].Pending, "earlier wave"); waits != (clusters == "moon,mars") {
			t.Errorf("after a deploy to %s, %s says %q", clusters, rows[0].Cluster, rows[0].Pending)
		}
	}
}

func TestADeployWithItsFilesWavesCanBeRepeatedOnceTheCanaryIsRelabelled(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", "{clusters: [moon, mars], waves: [{ring: canary}]}", "")
	deploy := "deploy --cluster moon,mars --request-id once -f " + must(filepath.Glob(filepath.Join(dir, "*.yaml")))[0]
	s.run(deploy, 0)
	s.run(deploy, 0, "generation 1")
	fleet := filepath.Join(s.dir, "..", "fleet.yaml")
	write(t, fleet, strings.Replace(string(must(os.ReadFile(fleet))), "canary", "main", 1))
	s.init()
	s.run("fleet apply "+s.dir, 0)
	s.run(deploy, 0, "generation 1")
	s.run(deploy+" -m other", 3, "a different request")
	writeApplied(t, dir, "web", "{clusters: [moon, mars], waves: [{ring: other}]}", "")
	s.run(deploy, 3, "a different request")
}

func TestARequestIDIsRefusedOnceItsFileHasGainedWaves(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	deploy := func(waves string, code int, said string) {
		writeApplied(t, dir, "web", "{clusters: [moon, mars], waves: "+waves+"}", "")
		s.run("deploy --cluster moon,mars --request-id once -f "+must(filepath.Glob(filepath.Join(dir, "*.yaml")))[0], code, said)
	}
	deploy("[]", 0, "generation 1")
	deploy("[{ring: canary}]", 3, "a different request")
}

func TestADeployOfArtifactsCanBeRepeatedOnceNoClusterHasItsLabel(t *testing.T) {
	t.Parallel()
	s, dir := twoArchitectures(t), t.TempDir()
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 600")
	file := write(t, filepath.Join(dir, "app.yaml"), "{metadata: {name: web}, spec: {artifacts: {riscv64: files, arm64: unbuilt}, command: [sh, run.sh]}}")
	deploy := "deploy -l architecture=riscv64 -f " + file + " --request-id once"
	s.run(deploy, 0, "generation 1")
	s.run(deploy, 0, "generation 1")
	fleet := filepath.Join(s.dir, "..", "fleet.yaml")
	write(t, fleet, strings.Replace(string(must(os.ReadFile(fleet))), "architecture: riscv64", "ring: main", 1))
	s.init()
	s.run("fleet apply "+s.dir, 0)
	s.run(deploy, 0, "generation 1")
	s.run(deploy+"-more", int(exit.BadInput), "no cluster has those labels")
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 601")
	s.run(deploy, 3, "a different request")
}
