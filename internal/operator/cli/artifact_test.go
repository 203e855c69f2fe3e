package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

func TestAnArtifactIsChosenOnlyForOneKnownArchitecture(t *testing.T) {
	sources := artifactSources{byArchitecture: map[string]string{"amd64": "for-amd64", "arm64": "for-arm64"}}
	for want, cluster := range map[string]api.Cluster{
		"for-amd64":                   {Architectures: []string{"amd64"}},
		"for-arm64":                   {Architectures: []string{"amd64"}, Labels: map[string]string{"architecture": "arm64"}},
		"has not reported":            {},
		"machines of amd64 and arm64": {Architectures: []string{"amd64", "arm64"}},
		"has nothing for that":        {Architectures: []string{"riscv64"}},
	} {
		got, err := sources.of(cluster)
		if got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("want %q, got %q: %v", want, got, err)
		}
	}
}

func TestAClusterOfTheFirstLevelGetsAnImageAsItWasGiven(t *testing.T) {
	given, err := release.Open(t.Context(), imagetest.Layout(imagetest.Image{Layers: [][]byte{imagetest.Layer(imagetest.File("a", "a"))}}).Write(t.TempDir()))
	if err != nil {
		t.Fatal(err)
	}
	defer given.Close()
	opener := &artifactOpener{ctx: t.Context(), submission: api.Submission{Spec: spec.App{Runtime: spec.Container}}}
	offered, err := opener.archivedForms(&openSource{Artifact: given, inflater: inflate.New(given, new(image.Learnt))}, nil)
	if err != nil {
		t.Fatal(err)
	}
	// A ground of the first level names no level at all.
	chosen, err := opener.choose(map[string]*forms{"moon": offered, "mars": offered}, []api.Cluster{{Name: "moon", Level: 1}, {Name: "mars"}})
	if err != nil || chosen["moon"].ID() != given.ID() || chosen["mars"].ID() != given.ID() {
		t.Errorf("%v: %v", chosen, err)
	}
}

func TestADeployWarnsOfAFileThatHoldsASecret(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, ".env"), []byte("MODE=live\nKEY=swordfish\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	artifact, err := release.Open(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	defer artifact.Close()
	var said strings.Builder
	opener := &artifactOpener{term: &terminal{err: &said}, submission: api.Submission{Spec: spec.DefaultApp(), Secrets: spec.Secrets{"KEY": "swordfish"}}}
	if err := opener.inspect(api.Artifacts{"moon": artifact}); err != nil || !strings.Contains(said.String(), `".env" holds the secret KEY`) {
		t.Errorf("it said %q: %v", &said, err)
	}
}

func TestAnArchiveKeepsEveryBuildWhereAnotherProcessorMayNeedOne(t *testing.T) {
	build := func(name string) imagetest.Image {
		return imagetest.Image{Architecture: name, Layers: [][]byte{imagetest.Layer(imagetest.File("a", name))}}
	}
	archive := imagetest.Layout(build("amd64"), build("arm64")).Write(t.TempDir())
	var caller api.Caller
	besides := func(others ...api.Cluster) func(*artifactOpener, *api.Cluster) {
		return func(o *artifactOpener, c *api.Cluster) {
			o.promotedTo = func() ([]api.Cluster, error) { return servedByOne(caller, []api.Cluster{*c}, append(others, *c)), nil }
		}
	}
	for name, c := range map[string]struct {
		edit   func(*artifactOpener, *api.Cluster)
		builds int
	}{
		"one processor":       {func(*artifactOpener, *api.Cluster) {}, 1},
		"no report":           {func(_ *artifactOpener, c *api.Cluster) { c.Architectures = nil }, 2},
		"a machine is down":   {func(_ *artifactOpener, c *api.Cluster) { c.MachinesDown = 1 }, 2},
		"on all machines":     {func(o *artifactOpener, _ *api.Cluster) { o.submission.Spec.Replicas = spec.All }, 2},
		"pods":                {func(o *artifactOpener, _ *api.Cluster) { o.submission.Spec.Runtime = spec.Kubernetes }, 2},
		"signed beforehand":   {func(o *artifactOpener, _ *api.Cluster) { o.signed = true }, 2},
		"the rest is alike":   {besides(api.Cluster{Name: "mars", Architectures: []string{"arm64"}}), 1},
		"the rest differs":    {besides(api.Cluster{Name: "mars", Architectures: []string{"amd64"}}), 2},
		"the rest is unknown": {besides(api.Cluster{Name: "mars"}), 2},
		"the rest is hidden": {func(*artifactOpener, *api.Cluster) {
			caller.Grants = []api.Grant{{Role: api.Deployer, Clusters: []string{"moon"}}}
		}, 2},
		"at the first level": {func(_ *artifactOpener, c *api.Cluster) { c.Level = 1 }, 2},
	} {
		opener := &artifactOpener{ctx: t.Context(), submission: api.Submission{Spec: spec.App{Runtime: spec.Container, Replicas: 1}}, opened: map[string]*openSource{}}
		cluster := api.Cluster{Level: 3, Architectures: []string{"arm64"}}
		caller = api.Administrator("ada")
		besides()(opener, &cluster)
		c.edit(opener, &cluster)
		offered, err := opener.formsFor(archive, cluster)
		if err != nil {
			t.Fatal(err)
		}
		given, _ := offered.given()
		if images, err := image.Read(filetree.Release(given, offered.source)); len(images) != c.builds || images[len(images)-1].Config.Architecture != "arm64" {
			t.Errorf("%s: %d builds: %v", name, len(images), err)
		}
		opener.close()
	}
}
