package ondisk

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lodestar/internal/platform/disk/files"
)

func TestAnUploadToADiskThatHangsIsTurnedAway(t *testing.T) {
	ground := newSite(t, 0)[0].ground
	ground.disk.Patience, ground.disk.Probe = time.Millisecond, func() { <-t.Context().Done() }
	// A body that never comes holds the request as a write to that disk would.
	body, end := io.Pipe()
	defer end.CloseWithError(errors.New("the test is over"))
	answer := httptest.NewRecorder()
	ground.Uploads().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/begin", body))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("an upload was answered with %d", answer.Code)
	}
	if _, err := files.Guard(ground.disk, func() (int, error) { return body.Read(make([]byte, 1)) }); !errors.Is(err, files.ErrHung) {
		t.Errorf("guarded work ended with %v", err)
	}
}

func TestAnArchiveForADiskThatHangsIsTurnedAway(t *testing.T) {
	ground := newSite(t, 0)[0].ground
	ground.disk.Patience, ground.disk.Probe = time.Millisecond, func() { <-t.Context().Done() }
	archive, end := io.Pipe()
	defer end.CloseWithError(errors.New("the test is over"))
	if _, _, err := ground.Receive(t.Context(), archive, nil); !errors.Is(err, files.ErrHung) {
		t.Fatalf("it ended with %v", err)
	}
	// Once the work that was left behind reads, it makes no more files in the test's directory.
	if _, err := end.Write([]byte{0}); err != nil {
		t.Error(err)
	}
}
