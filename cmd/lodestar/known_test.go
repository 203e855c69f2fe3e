package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAChartThatIsDeployedAfterItsUserGivesItNoEmptyAddress(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	write(t, filepath.Join(dir, "files", "objects.yaml"), "{apiVersion: v1, kind: ConfigMap, metadata: {name: a}}")
	deploy := func(name, rest string) string {
		return "deploy --cluster mars -f " + write(t, filepath.Join(dir, "app.yaml"), fmt.Sprintf("{metadata: {name: %s}, spec: {artifact: files, %s}}", name, rest))
	}
	s.run(deploy("web", "needs: [db], command: [echo, '$(LODESTAR_SERVICE_DB)']"), 0)
	knownbug.Shows(t, func() error {
		return errors.New(s.run(deploy("db", "runtime: kubernetes"), 0, "web refers to $(LODESTAR_SERVICE_DB)"))
	})
}

func TestKnownBugADeployOfArtifactsCanBeRepeatedOnceNoClusterHasItsLabel(t *testing.T) {
	t.Parallel()
	s, dir := twoArchitectures(t), t.TempDir()
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 600")
	file := write(t, filepath.Join(dir, "app.yaml"), "{metadata: {name: web}, spec: {artifacts: {riscv64: files}, command: [sh, run.sh]}}")
	deploy := "deploy -l architecture=riscv64 --request-id once -f " + file
	s.run(deploy, 0, "generation 1")
	s.run(deploy, 0, "generation 1")
	fleet := filepath.Join(s.dir, "..", "fleet.yaml")
	write(t, fleet, strings.Replace(string(must(os.ReadFile(fleet))), "architecture: riscv64", "ring: main", 1))
	s.init()
	s.run("fleet apply "+s.dir, 0)
	knownbug.Shows(t, func() error { return errors.New(s.run(deploy, int(exit.BadInput), "no cluster has those labels")) })
}

func TestKnownBugAGroupOfOver32AppsIsUpgradedAsOneChange(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	const onMars = "{clusters: [mars]}"
	writeApplied(t, dir, "base", onMars, "")
	for i := range api.MaxGroup {
		writeApplied(t, dir, fmt.Sprint("user-", i), onMars, "  needs: [base]\n")
	}
	s.run("apply -f "+dir, 0)
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 601")
	knownbug.Shows(t, func() error { return errors.New(s.run("apply -f "+dir, 3, "--split")) })
}

func TestKnownBugADryRunNeedsNoTokenThatCanDeploy(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	apply := "apply -f " + scriptWith(t, "true", "  targets: {clusters: [mars]}")
	s.as("pipeline", "deployer").run(apply+" --dry-run", 0)
	knownbug.Shows(t, func() error {
		return errors.New(s.as("review", "viewer").run(apply+" --dry-run", 3, "not a deployer"))
	})
}

func TestKnownBugTheMetricsShowNoNamesWithoutAToken(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	knownbug.Shows(t, func() error {
		eventually(t, "a cluster's name in the metrics", func() bool {
			host, _, _ := net.SplitHostPort(s.hosts()[s.leader()])
			return strings.Contains(fetch("http://"+host+":7402/metrics"), `cluster="mars"`)
		})
		return errors.New("a cluster's name was shown to a caller with no token")
	})
}
