package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
)

// twoArchitectures is a ground whose moon will report this machine's architecture. Mars is labelled riscv64, and has a small quota.
func twoArchitectures(t *testing.T) *station {
	home := t.TempDir()
	write(t, filepath.Join(home, "contacts.ionrc"), alwaysOn([2]int{1, 2}, [2]int{1, 3}))
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(`ground: {node: 1, addresses: %s}
clusters:
  - {name: moon, node: 2, machines: 1, quota: 100MB, labels: {ring: canary}, addresses: %s}
  - {name: mars, node: 3, machines: 1, quota: 1MB, labels: {architecture: riscv64}, addresses: %s}
`, addresses(), addresses(), addresses()))
	return install(t, home, 100)
}

func (s *station) awaitArchitecture() {
	s.startMoon()
	eventually(s.t, "the moon's architecture", func() bool { return strings.Contains(s.run("clusters --cluster moon", 0), runtime.GOARCH) })
}

func (s *station) saved(line string) (saved api.Saved, said string) {
	s.t.Helper()
	said = s.run(line+" -o json", 0)
	must(0, json.Unmarshal([]byte(said[strings.Index(said, "{"):]), &saved))
	return saved, said
}

// sparseImage has a layer that inflates to over a megabyte, from far less.
func sparseImage(architecture string, layers ...[]byte) imagetest.Image {
	var text strings.Builder
	for random := rand.New(rand.NewPCG(1, 1)); text.Len() < 1_200_000; {
		fmt.Fprintf(&text, "%300d\n", random.Uint32())
	}
	return imagetest.Image{
		Architecture: architecture, Config: oci.ImageConfig{Cmd: []string{"sh", "-c", "cat /architecture; trap exit TERM; sleep 600 & wait"}},
		Layers: append(layers, imagetest.Layer(imagetest.File("architecture", "built for "+architecture+"\n"), imagetest.File("table", text.String()))),
	}
}

func TestEachClusterGetsItsArchitecturesArtifactUnderOneVersion(t *testing.T) {
	t.Parallel()
	s := twoArchitectures(t)
	app := func(version, ending, rollout string) string {
		dir := imagetest.Files{"own/run.sh": []byte("echo own build; " + ending), "other/run.sh": []byte("echo other build")}.Write(t.TempDir())
		return write(t, filepath.Join(dir, "app.yaml"), fmt.Sprintf("metadata: {name: hello, version: %s}\nspec: {targets: {clusters: [moon, mars]}, artifacts: {%s: own, riscv64: other}, command: [sh, run.sh], %s}",
			version, runtime.GOARCH, rollout))
	}
	first := "deploy --cluster moon,mars -f " + app("1.10", "exec sleep 600", neverLate)
	s.run(first, 2, "moon has not reported its architecture")
	s.awaitArchitecture()
	if saved, _ := s.saved(first); saved.Version != "1.10" || saved.Release != "" || saved.Clusters[0].Release == saved.Clusters[1].Release {
		t.Fatalf("%+v", saved)
	}
	s.run("wait hello --generation 1 --cluster moon", 0)
	s.shows("logs hello --cluster moon --wait", "own build")
	s.applies(app("1.10", "exec sleep 600", neverLate), "[{hello unchanged 1}]")

	s.run("deploy --cluster moon -f "+app("2.0", "sleep 0.3; exit 1", neverProven), 0)
	s.run("wait hello --generation 2 --cluster moon", 4)
	s.run("status hello --cluster moon", 0, "failed", " 1.10")
	if saved, _ := s.saved("rollback hello --cluster moon"); saved.Version != "1.10" {
		t.Errorf("%+v", saved)
	}
	s.run("history hello", 0, " 2.0 ", " 1.10 ")
	if saved, _ := s.saved("deploy --release 1 -f " + app("3.0", "exit 1", neverLate)); saved.Version != "1.10" || saved.Clusters[0].Release == saved.Clusters[1].Release {
		t.Errorf("with generation 1's releases: %+v", saved)
	}
}

func TestAnImageFromARegistryRunsAndIsInflatedWhereTheQuotaAllows(t *testing.T) {
	t.Parallel()
	registry := httptest.NewServer(imagetest.Registry("1", sparseImage(runtime.GOARCH, imagetest.Shell(t)), sparseImage("riscv64")))
	defer registry.Close()
	s := twoArchitectures(t).with("DOCKER_CONFIG=" + t.TempDir())
	s.awaitArchitecture()
	deploy := func(tag string) string {
		text := fmt.Sprintf("metadata: {name: hello}\nspec: {targets: {clusters: [moon, mars]}, runtime: container, rollout: {deadline: 5h}, artifact: 'docker://%s/team/hello:%s'}", registry.Listener.Addr(), tag)
		return "deploy --cluster moon,mars -f " + write(t, filepath.Join(t.TempDir(), "app.yaml"), text)
	}
	s.run(deploy("2"), 2, "no such image")
	saved, said := s.saved(deploy("1") + " --request-id once")
	if !strings.Contains(said, "stay compressed for mars") || strings.Contains(said, "stay compressed for moon") || saved.Clusters[0].QuotaLeft < 900_000 {
		t.Fatal(said)
	}
	if again, _ := s.saved(deploy("1") + " --request-id once"); again.Generation != 1 {
		t.Errorf("repeated, it gives %+v", again)
	}
	s.run("wait hello --generation 1 --cluster moon", 0)
	s.shows("logs hello --cluster moon --wait", "built for "+runtime.GOARCH)
	if said := s.run(strings.Replace(deploy("1"), "deploy --cluster moon,mars", "apply", 1), 0, "1 unchanged"); strings.Contains(said, "Pulling") {
		t.Errorf("an unchanged image was pulled:\n%s", said)
	}
	s.run("remove hello --cluster moon", 0)
	s.run("wait hello --generation 2 --cluster moon", 0)
	registry.Close()
	s.run(deploy("1"), 1, "cannot reach the registry")
	s.run(strings.Replace(deploy("1"), "deploy --cluster moon,mars", "apply --prune", 1), 1, "cannot reach the registry")
}

func TestConsoleNotesAnImagesVolumeAndInflatesItsHotfix(t *testing.T) {
	t.Parallel()
	s, dir := twoArchitectures(t), t.TempDir()
	image := sparseImage(runtime.GOARCH)
	image.Config.Volumes = map[string]struct{}{"/var/lib/db": {}}
	archive := write(t, filepath.Join(dir, "web.tar"), string(imagetest.Layout(image).Tar()))
	fix := write(t, filepath.Join(dir, "fix.tar"), string(imagetest.Layout(sparseImage(runtime.GOARCH)).Tar()))
	app := write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: hello}\nspec: {runtime: container, artifact: web.tar, targets: {clusters: [moon]}}")
	inflated, _ := s.saved("deploy --dry-run --artifact " + fix + " -f " + app)
	b := s.console()
	b.goTo("d", "Deploy")
	b.choose("spec", app)
	b.choose("archive", archive)
	b.sees("This would be generation 1", `"/var/lib/db" lasts for one start`)
	b.until(`(box => (box.value = 'archive', ['input', 'change'].every(name => box.dispatchEvent(new Event(name, {bubbles: true})))))(document.querySelector('[name=hotfix]'))`)
	b.choose("fix", fix)
	b.sees(inflated.Release[:12])
}

func TestConsoleStoresAnImageAsDeployDoes(t *testing.T) {
	t.Parallel()
	s, dir := twoArchitectures(t), t.TempDir()
	archive := write(t, filepath.Join(dir, "web.tar"), string(imagetest.Layout(sparseImage(runtime.GOARCH)).Tar()))
	app := write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: hello, version: <b>7}\nspec: {runtime: container, artifact: web.tar}")
	inflated, _ := s.saved("deploy --dry-run --cluster moon -f " + app)
	given, _ := s.saved("deploy --dry-run --cluster mars -f " + app)
	b := s.console()
	b.goTo("d", "Deploy")
	b.choose("spec", app)
	b.choose("archive", archive)
	b.sees("the app hello", "B, release")
	b.press("ring=canary")
	b.sees(inflated.Release[:12]+" <b>7", "This would be generation 1")
	b.press("architecture=riscv64")
	b.sees(given.Release[:12], "Its layers stay compressed", "on 2 clusters")
	b.press("Deploy generation 1")
	b.sees("Generation 1 saved", given.Release[:12]+" <b>7")
}
