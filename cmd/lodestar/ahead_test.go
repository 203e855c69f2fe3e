package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/node/config"
)

func TestStatusAndTheConsoleShowWhatIsSentAheadAndItThenRuns(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startCluster("moon")
	s.startCluster("mars")
	s.run("deploy --cluster moon,mars -f "+writeApp(t, 1), 0)
	s.run("wait hello", 0)
	next := writeApp(t, 2)
	s.run("deploy --cluster mars -f "+next, 0)
	eventually(t, "the patch is on moon", func() bool {
		ahead, _ := s.client().Ahead(t.Context(), api.Query{App: "hello"})
		return len(ahead) == 1 && ahead[0].Cluster == "moon" && ahead[0].Arrived == ahead[0].Bytes
	})
	s.run("status hello", 0, "Sent ahead")
	s.run("status hello --cluster moon -o json", 0, `"ahead"`)
	b := s.console()
	b.visit("app?name=hello")
	b.sees("Sent ahead")
	s.run("deploy --cluster moon -f "+next, 0)
	s.run("wait hello", 0)
}

func TestABuildThatIsSentAheadRunsOnlyOnceItIsDeployed(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startCluster("moon")
	s.startCluster("mars")
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	s.run("wait hello", 0)
	next, unused := writeApp(t, 2), writeApp(t, 3)
	arrived := func(count int) {
		t.Helper()
		eventually(t, "the builds have arrived", func() bool {
			ahead, err := s.client().Ahead(t.Context(), api.Query{App: "hello"})
			return err == nil && len(ahead) == count && !slices.ContainsFunc(ahead, func(a api.Ahead) bool { return a.Arrived < a.Bytes })
		})
	}

	ci := s.as("ci", "deployer --cluster moon")
	ci.run("send-ahead --cluster moon,mars -f "+next, 3, "mars")
	ci.run("send-ahead -f "+unused, 0, "goes to moon in idle time")
	s.run("send-ahead --cluster moon,mars -f "+filepath.Dir(next), 0, "mars", "in idle time")
	arrived(3)
	s.run("status hello", 0, "Sent ahead", "mars")
	s.run("audit", 0, "send-ahead")
	s.run("send-ahead --withdraw -f "+unused, 0, "is withdrawn from moon")
	arrived(2)

	s.shows("deploy --dry-run --cluster moon -f "+next, "sent ahead")
	s.run("deploy --cluster moon -o json -f "+next, 0, `"generation": 2`)
	s.run("wait hello", 0)
	s.run("send-ahead -f "+next, 0, "it is deployed there")
	arrived(1)
	s.run("send-ahead --withdraw --all -f "+unused, 0, "every build is withdrawn from mars")
	arrived(0)
}

func TestAPrivilegedBuildIsSentAheadOnlyWithItsSignature(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write(t, filepath.Join(dir, "contacts.ionrc"), "a contact +0 +864000 1 2 1000\na range +0 +864000 1 2 0\n")
	write(t, filepath.Join(dir, "fleet.yaml"), fmt.Sprintf(
		"signed: [lodestar, privileged]\nground: {node: 1, addresses: %s}\nclusters: [{name: moon, node: 2, machines: 1, quota: 1MB, addresses: %s}]\n", addresses(), addresses()))
	s := install(t, dir, 100)
	write(t, filepath.Join(dir, "files", "map.yaml"), "{apiVersion: v1, kind: ConfigMap, metadata: {name: map}}\n")
	app := write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: maps}\nspec: {artifact: files, runtime: kubernetes, secrets: {KEY: {env: UNSET_HERE}}}\n")
	s.as("ci", "deployer").run("send-ahead --cluster moon -f "+app, 3, "--privileged")
	s.with(config.SigningKeyVariable+"=").run("send-ahead --cluster moon -f "+app, 3, "must be signed")
	s.run("send-ahead --cluster moon --key "+filepath.Join(s.dir, "authority.key")+" -f "+app, 0, "goes to moon")
	s.run("status maps", 0, "Sent ahead")
}
