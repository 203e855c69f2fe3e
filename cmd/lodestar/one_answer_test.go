package main

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

func TestARequestIDIsNotSharedByTwoSecrets(t *testing.T) {
	t.Parallel()
	s, app := newStation(t), carriedApp(t, 1)
	write(t, app, "metadata: {name: hello}\nspec: {artifact: files, command: [sleep, '600'], secrets: {PASSWORD: {env: PASSWORD}}}\n")
	deploy := "deploy --cluster moon --request-id build-17 -f " + app
	for range 2 {
		s.with("PASSWORD=leaked").run(deploy, 0, "generation 1")
	}
	for _, flag := range []string{"", " --dry-run"} {
		s.with("PASSWORD=rotated").run(deploy+flag, int(exit.Refused), "different request")
	}
}

func TestADryRunCountsWhatTheClusterLacksAndTheGroundHas(t *testing.T) {
	t.Parallel()
	s, app := newStation(t), sealedApp(t, 400_000)
	model := filepath.Join(filepath.Dir(app), "files", "model.enc")
	s.run("deploy --cluster moon -f "+sealedApp(t, 10), 0)
	s.run("deploy --cluster mars -f "+app, 0)
	write(t, model+".sig", "another release, of which the ground has nearly all")
	saved, _ := s.saved("deploy --dry-run --cluster moon -f " + app)
	deployed, _ := s.saved("deploy --cluster moon -f " + app)
	if dry, got := saved.Clusters[0].QuotaLeft, deployed.Clusters[0].QuotaLeft; dry != got {
		t.Errorf("the dry run left %d bytes of the quota, and the deploy %d", dry, got)
	}
}

func TestADryRunIsRefusedAReleaseThatTheGroundLacks(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	app := write(t, filepath.Join(t.TempDir(), "app.yaml"), "metadata: {name: hello}\nspec: {release: "+digest.Of(nil).String()+", command: [sleep, '600']}\n")
	for _, flag := range []string{"", " --dry-run"} {
		s.run("deploy --cluster moon -f "+app+flag, int(exit.Error), "upload it first")
	}
}

func TestOneReplicaThatIsShortOfDiskRefusesNoDeploy(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.killGround(0)
	data := s.node("ground/0").Data
	fill := smallDisk(t, data)
	s.startGround(0)
	spacer := write(t, filepath.Join(data, "spacer"), string(make([]byte, 10<<20)))
	fill()
	must(0, os.Remove(spacer))
	s.shows("replicas", "short of disk")
	deploy := api.Submission{Action: api.Deploy, App: "web", Targets: api.Targets{Clusters: []string{"moon"}}, Release: digest.Sum{1}, Spec: spec.DefaultApp()}
	deploy.Spec.Command = []string{"true"}
	// This client begins with the replica that is short.
	if _, err := s.client().Try(t.Context(), api.Trial{Submission: deploy, Size: 1000, Missing: 1000, Earnest: true}); err != nil {
		t.Fatal(err)
	}
	s.run("deploy --cluster moon -f "+sealedApp(t, 1000), 0)
}

func TestADryRunTellsAnEditFromAFileThatReplacesOneAsLarge(t *testing.T) {
	t.Parallel()
	const size = 200_000
	s, app := newStation(t), sealedApp(t, size)
	model := filepath.Join(filepath.Dir(app), "files", "model.enc")
	s.run("deploy --cluster moon -f "+app, 0)
	// The first install has not left, and counts too.
	var first int64
	eventually(t, "the first patch is made", func() bool {
		forecast := must(s.client().Explain(t.Context(), api.Query{App: "sealed"}))[0].Forecast
		first = forecast.Bytes
		return !forecast.Estimated
	})
	forecast := func(data []byte) int64 {
		write(t, model, string(data))
		saved, _ := s.saved("deploy --dry-run --cluster moon -f " + app)
		return saved.Clusters[0].Forecast.Bytes - first
	}
	data := must(os.ReadFile(model))
	if got := forecast(data); got > 1000 {
		t.Errorf("the release that is on its way is forecast as %d bytes more", got)
	}
	for at := 0; at < size; at += 10_000 {
		data[at]++
	}
	if got := forecast(data); got > size/10 {
		t.Errorf("an edit in every chunk is forecast as %d bytes", got)
	}
	slices.Reverse(data)
	if got := forecast(data); got < size*9/10 {
		t.Errorf("a new file is forecast as %d bytes", got)
	}
}

func TestAFixThatRenewsEveryChunkIsForecastWithoutTheUpgradeThatItPasses(t *testing.T) {
	t.Parallel()
	const size = 200_000
	s, app := newStation(t), sealedApp(t, size)
	model, deploy := filepath.Join(filepath.Dir(app), "files", "model.enc"), "deploy --cluster moon -f "+app
	running := must(os.ReadFile(model))
	moon := s.startCluster("moon")
	s.run(deploy, 0)
	s.run("wait sealed", 0)
	for _, controller := range moon {
		controller.kill()
	}
	upgrade := slices.Clone(running)
	slices.Reverse(upgrade)
	write(t, model, string(upgrade))
	s.run(deploy, 0)
	forecast := func(base []byte, flag string) int64 {
		edited := slices.Clone(base)
		for at := 0; at < size; at += 2000 {
			edited[at]++
		}
		write(t, model, string(edited))
		saved, _ := s.saved(deploy + flag)
		return saved.Clusters[0].Forecast.Bytes
	}
	if got := forecast(upgrade, " --dry-run"); got < size*9/10 {
		t.Errorf("a release that follows the upgrade is forecast as %d bytes", got)
	}
	for _, flag := range []string{" --dry-run", ""} {
		if got := forecast(running, flag); got > size/4 {
			t.Errorf("deploy%s forecasts a fix as %d bytes", flag, got)
		}
	}
}

func TestAForecastGivesTheSizeOfAHurriedPatchToo(t *testing.T) {
	t.Parallel()
	// A slow link is worth the best effort.
	s, app := newStationAtRate(t, "10MB", 100), sealedApp(t, 1)
	var text strings.Builder
	for line := range 100_000 {
		fmt.Fprintf(&text, "line %d has the square %d\n", line, line*line)
	}
	write(t, filepath.Join(filepath.Dir(app), "files", "table.txt"), text.String())
	s.run("deploy --dry-run --cluster moon -f "+app, 0, "On moon it would take ~", "if its patch had to be hurried")
}

func TestADeployIsRepeatedOnceNoClusterHasItsLabel(t *testing.T) {
	t.Parallel()
	registry := httptest.NewServer(imagetest.Registry("1", sparseImage(runtime.GOARCH, imagetest.Shell(t))))
	defer registry.Close()
	s, dir := twoArchitectures(t).with("DOCKER_CONFIG="+t.TempDir()), t.TempDir()
	write(t, filepath.Join(dir, "chart", "objects.yaml"), "{apiVersion: v1, kind: ConfigMap, metadata: {name: a}}")
	must(0, os.Chmod(write(t, filepath.Join(dir, "native", "run"), string(must(os.ReadFile(tooltest.Path(t, "busybox"))))), 0o755))
	var deploys []string
	for name, rest := range map[string]string{
		"chart": "runtime: kubernetes, artifact: chart", "native": "artifact: native, command: [./run]",
		"image": fmt.Sprintf("runtime: container, artifact: 'docker://%s/team/hello:1'", registry.Listener.Addr()),
	} {
		file := write(t, filepath.Join(dir, name+".yaml"), fmt.Sprintf("{metadata: {name: %s}, spec: {%s}}", name, rest))
		deploys = append(deploys, "deploy -l ring=canary -f "+file+" --request-id "+name)
		s.run(deploys[len(deploys)-1], 0, "generation 1")
	}
	file := filepath.Join(s.dir, "..", "fleet.yaml")
	write(t, file, strings.Replace(string(must(os.ReadFile(file))), "canary", "main", 1))
	s.init()
	s.run("fleet apply "+s.dir, 0)
	for _, deploy := range deploys {
		s.run(deploy, 0, "generation 1")
		s.run(deploy+"-new", int(exit.BadInput), "no cluster has those labels")
	}
}

func TestAnAppIsNotGivenAnEmptyAddressForAChart(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	write(t, filepath.Join(dir, "files", "objects.yaml"), "{apiVersion: v1, kind: ConfigMap, metadata: {name: a}}")
	deploy := func(name, rest string) string {
		return "deploy --cluster mars -f " + write(t, filepath.Join(dir, "app.yaml"), fmt.Sprintf("{metadata: {name: %s}, spec: {artifact: files, %s}}", name, rest))
	}
	const user = "needs: [db], command: [echo, '$(LODESTAR_SERVICE_DB)']"
	s.run(deploy("web", user), 0)
	s.run(deploy("db", "runtime: kubernetes"), int(exit.BadInput), "web refers to $(LODESTAR_SERVICE_DB)")
	commit := func(rest string) string {
		for name, rest := range map[string]string{"web": rest, "db": "runtime: kubernetes"} {
			write(t, filepath.Join(dir, "set", name+".yaml"), fmt.Sprintf("{metadata: {name: %s}, spec: {targets: {clusters: [mars]}, artifact: ../files, %s}}", name, rest))
		}
		return "apply -f " + filepath.Join(dir, "set")
	}
	for _, rest := range []string{user, user + ", env: {MODE: new}"} {
		s.run(commit(rest)+" --dry-run", int(exit.BadInput), "has no such address")
		s.run(commit(rest), int(exit.BadInput), "has no such address")
	}
	s.run(commit(user+", env: {LODESTAR_SERVICE_DB: 'db:80'}"), 0)
	s.run(deploy("web", user), int(exit.BadInput), "has no such address")
	s.run(deploy("web", user+", env: {LODESTAR_SERVICE_DB: 'db:5432'}"), 0)
	s.run(deploy("web", "needs: [db], command: [echo]"), 0)
}
