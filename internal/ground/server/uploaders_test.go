package server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

func TestAManifestIsNotedByWhoeverReadsItToItsEnd(t *testing.T) {
	const manifest = "a manifest"
	s := &Server{config: Config{Uploaders: &Uploaders{}}}
	ctx := context.WithValue(t.Context(), credentialKey{}, credential{caller: api.Caller{Name: "bo"}})
	// An upload's work goes on reading after its handler has returned.
	var leftBehind io.Reader
	s.notingManifests(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { leftBehind = r.Body })).
		ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/begin", strings.NewReader(manifest)))
	if len(s.config.Uploaders.recent) > 0 {
		t.Error("the hash was taken while the body could still be read")
	}
	if _, err := io.Copy(io.Discard, leftBehind); err != nil || !s.config.Uploaders.has(uploadKey("bo", digest.Of([]byte(manifest)))) {
		t.Errorf("the manifest was not noted: %v", err)
	}
}

func TestWhatAnArchiveHadOutlivesARestart(t *testing.T) {
	dir, id := t.TempDir(), digest.Of([]byte("a release"))
	built := &release.Built{Capabilities: map[string][]int{"bin/ping": {13}}}
	if err := (&Uploaders{Dir: dir}).noteArchive("bo", built, id); err != nil {
		t.Fatal(err)
	}
	restarted := &Uploaders{Dir: dir}
	if found := restarted.Built("bo", id); found == nil || len(found.Capabilities["bin/ping"]) != 1 {
		t.Errorf("after the restart it has %v", found)
	}
	if restarted.has(uploadKey("al", id)) {
		t.Error("another operator is taken to have shown it")
	}
}
