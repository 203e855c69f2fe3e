package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/disk/files"
)

func TestAPartForADiskThatHangsIsTurnedAway(t *testing.T) {
	s := New(Config{PartsDir: filepath.Join(t.TempDir(), "parts")})
	s.parts.disk.Patience, s.parts.disk.Probe = time.Millisecond, func() { <-t.Context().Done() }
	// A body that never comes holds the request as a write to that disk would.
	body, end := io.Pipe()
	defer end.CloseWithError(errors.New("the test is over"))
	ctx, answer := context.WithValue(t.Context(), credentialKey{}, credential{caller: admin}), httptest.NewRecorder()
	s.api.Adapter().ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/parts/a", body))
	if answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), files.ErrHung.Error()) {
		t.Fatalf("it was answered with %d: %s", answer.Code, answer.Body)
	}
	// Once the work that was left behind reads, it makes no more files in the test's directory.
	if _, err := end.Write([]byte{0}); err != nil {
		t.Error(err)
	}
}
