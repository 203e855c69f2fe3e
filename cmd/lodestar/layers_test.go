package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/opencontainers/go-digest"

	"lodestar/internal/content/image/imagetest"
)

func TestAKnownLayerIsNotPulledAgainByThoseWhoMayReadIt(t *testing.T) {
	t.Parallel()
	s, dir := twoArchitectures(t).with("DOCKER_CONFIG="+t.TempDir()), t.TempDir()
	base := sparseImage(runtime.GOARCH)
	var pulls atomic.Int32
	deploy := func(by *station, app, top string) (release string, pulled int32) {
		build := base
		build.Layers = [][]byte{base.Layers[0], imagetest.Layer(imagetest.File("top", top))}
		serve := imagetest.Registry("1", build)
		registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, digest.FromBytes(imagetest.Zstd(base.Layers[0])).String()) {
				pulls.Add(1)
			}
			serve(w, r)
		}))
		defer registry.Close()
		text := fmt.Sprintf("metadata: {name: %s}\nspec: {runtime: container, artifact: 'docker://%s/team/web:1'}", app, registry.Listener.Addr())
		saved, _ := by.with("XDG_CACHE_HOME=" + t.TempDir()).saved("deploy --cluster moon -f " + write(t, filepath.Join(dir, "app.yaml"), text))
		return saved.Release, pulls.Swap(0)
	}
	if _, pulled := deploy(s, "web", "1"); pulled != 1 {
		t.Errorf("a new layer was pulled %d times", pulled)
	}
	// A replica that has yet to copy the release would rightly say that it has no such layer.
	content := []digest.Digest{digest.FromBytes(base.Layers[0])}
	for index := range s.ground {
		client := s.with("LODESTAR_ADDR=" + s.url(index)).client()
		eventually(t, "each replica's copy", func() bool { return len(client.KnownLayers(t.Context(), "web", content)) == 1 })
	}
	if _, pulled := deploy(s.as("ann", "deployer --app web"), "web", "2"); pulled != 0 {
		t.Errorf("a known layer was pulled %d times", pulled)
	}
	stranger := s.as("bob", "deployer --app other")
	if known := stranger.client().KnownLayers(t.Context(), "web", content); len(known) > 0 {
		t.Error("another app's deployer was given the layer's chunks")
	}
	if _, pulled := deploy(stranger, "other", "2"); pulled != 1 {
		t.Errorf("for another app, the layer was pulled %d times", pulled)
	}
}
