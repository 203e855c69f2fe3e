package main

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/release"
)

func TestACheckoutThatWasShippedWholeIsUnchangedFromAnyOther(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	checkOut := func(umask os.FileMode) string {
		dir := t.TempDir()
		file := writeApplied(t, dir, "web", onMoon, "")
		must(0, os.Chmod(write(t, filepath.Join(dir, "files", ".git"), "gitdir: "+dir), 0o666&^umask))
		must(0, os.Chmod(filepath.Join(dir, "files", "run.sh"), 0o666&^umask))
		return file
	}
	shipWhole := func(path string) {
		file := must(api.ReadApp(path))
		artifact := must(release.OpenVerbatim(t.Context(), file.Spec.Artifact))
		defer artifact.Close()
		must(s.client().DeployEach(t.Context(), api.DeployOf(file), api.Artifacts{"": artifact}, nil))
	}
	shipWhole(checkOut(0o002))
	for _, umask := range []os.FileMode{0o002, 0o022, 0o077} {
		s.applies(checkOut(umask)+" --set s", "[{web unchanged 1}]")
	}

	// A file of another mode hides this one's umask from the ground.
	mixed := checkOut(0o077)
	built := filepath.Join(filepath.Dir(mixed), "files", "built")
	must(0, os.Chmod(write(t, built, "1"), 0o644))
	shipWhole(mixed)
	s.applies(mixed+" --set s", "[{web unchanged 2}]")
	write(t, built, "2")
	s.applies(mixed+" --set s", "[{web saved 3}]")
}

func TestAClusterThatHasGoneBlocksNoFile(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	both := func(version int) {
		writeApplied(t, dir, "both", "{clusters: [moon, mars]}", fmt.Sprintf("  env: {V: %d}\n  overrides: [{clusters: [mars], replicas: all}]\n", version))
	}
	both(1)
	writeApplied(t, dir, "canary", "{labels: {ring: canary}}", "")
	writeApplied(t, dir, "rover", onMars, "")
	s.applies(dir, "[{both saved 1} {canary saved 1} {rover saved 1}]")
	for _, misspelt := range []string{"{labels: {ring: cannery}}", "{clusters: [mon]}"} {
		writeApplied(t, dir, "canary", misspelt, "")
		s.run("apply --prune -f "+dir, 2, "no cluster")
	}
	writeApplied(t, dir, "canary", "{labels: {ring: canary}}", "")

	fleet, plan := filepath.Join(s.dir, "..", "fleet.yaml"), filepath.Join(s.dir, "..", "contacts.ionrc")
	left, _, _ := strings.Cut(string(must(os.ReadFile(fleet))), "  - {name: mars")
	write(t, fleet, strings.Replace(left, "ring: canary", "ring: main", 1))
	write(t, plan, alwaysOn([2]int{1, 2}))
	s.init()
	s.run("fleet apply --retire mars "+s.dir, 0)
	both(2)
	s.applies(dir, "[{both saved 2} {canary unchanged 0} {rover unchanged 0}]")
	s.applies(dir+" --prune", "[{both unchanged 2} {rover unchanged 0} {canary removed 2}]")
	s.run("apply --prune -f "+dir, 0, "names mars", "pick no cluster", "0 saved, 0 removed")
	s.wants("both@moon")
}

func TestWhatAnInterruptedApplySavedCanBePruned(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", onMoon, "")
	mistake := writeApplied(t, dir, "mistake", onMoon, "")
	// Through this front, nothing that follows the deploys reaches the ground.
	s.through(func(w http.ResponseWriter, r *http.Request, ground http.Handler) {
		if r.Method == http.MethodPost && r.URL.Path == "/v1/claims" {
			r = r.Clone(r.Context()) // the server still has to drain the body of its own
			r.URL.Path = "/v1/comparisons"
			r.Body, r.ContentLength = http.NoBody, 0
		}
		ground.ServeHTTP(w, r)
	}).run("apply --set s -f "+dir, 2)
	s.wants("mistake@moon web@moon")
	must(0, os.Remove(mistake))
	s.applies(dir+" --set s --prune", "[{web unchanged 1} {mistake removed 2}]")
}

// through is the station as its operator reaches it by a proxy.
func (s *station) through(serve func(w http.ResponseWriter, r *http.Request, ground http.Handler)) *station {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(s.url(0))))
	proxy.Transport = s.browser().Transport
	front := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, proxy) }))
	s.t.Cleanup(front.Close)
	authority := write(s.t, filepath.Join(s.t.TempDir(), "ca.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw})))
	return s.with("LODESTAR_ADDR="+front.URL, "LODESTAR_CACERT="+authority)
}

func TestApplyUploadsAgainWhatTheReplicasHaveForgotten(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", onMoon, "")
	// As after a restart, the ground forgets who uploaded the release, just before the first save.
	var restarted, forgotten atomic.Bool
	s.through(func(w http.ResponseWriter, r *http.Request, ground http.Handler) {
		body, _ := io.ReadAll(r.Body)
		saves := r.Method == http.MethodPost && r.URL.Path == "/v1/changes"
		if saves && !restarted.Swap(true) || strings.HasPrefix(r.URL.Path, "/v1/uploads") {
			forgotten.Store(saves)
		}
		if forgotten.Load() && (saves || bytes.Contains(body, []byte(`"stored":true`))) {
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(api.Errorf(api.Incomplete, "upload it first"))
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		ground.ServeHTTP(w, r)
	}).run("apply -f "+dir, 0)
	s.wants("web@moon")
}
