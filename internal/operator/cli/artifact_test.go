package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/image/imagetest"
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
	opener := &artifactOpener{ctx: t.Context(), submission: api.Submission{Spec: spec.App{Runtime: spec.Container}}, names: map[digest.Sum]string{}}
	// A ground of the first level names no level at all.
	chosen, err := opener.inflate(api.Artifacts{"moon": given, "mars": given}, []api.Cluster{{Name: "moon", Level: 1}, {Name: "mars"}})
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
