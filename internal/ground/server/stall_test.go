package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestAStalledBodyIsDroppedAndASlowAnswerIsNot(t *testing.T) {
	const limit = 500 * time.Millisecond
	for _, http2 := range []bool{false, true} {
		ended := make(chan error, 1)
		server := httptest.NewUnstartedServer(dropStalled(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, err := io.Copy(io.Discard, r.Body)
			if err == nil {
				time.Sleep(2 * limit)
				err = r.Context().Err()
			}
			ended <- err
		}), limit))
		server.EnableHTTP2 = http2
		server.StartTLS()
		for _, stalls := range []bool{true, false} {
			body, sender := io.Pipe()
			go func() {
				if response, err := server.Client().Post(server.URL, "", body); err == nil {
					_ = response.Body.Close()
				}
			}()
			if _, _ = sender.Write([]byte("some")); !stalls {
				_ = sender.Close()
			}
			if err := <-ended; (err != nil) != stalls {
				t.Errorf("HTTP/2 %v, stalled %v: %v", http2, stalls, err)
			}
			_ = sender.Close()
		}
		server.Close()
	}
}

// deadlines counts those that are set on a response.
type deadlines struct {
	http.ResponseWriter
	set int
}

func (d *deadlines) SetReadDeadline(time.Time) error {
	d.set++
	return nil
}

func TestWorkThatIsLeftBehindWithABodyLeavesTheResponseAlone(t *testing.T) {
	var body io.Reader
	response := &deadlines{ResponseWriter: httptest.NewRecorder()}
	leave := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { body = r.Body })
	dropStalled(leave, time.Minute).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("late")))
	before := response.set
	if _, _ = io.ReadAll(body); before == 0 || response.set != before {
		t.Errorf("%d deadlines were set while the handler ran, and %d afterwards", before, response.set-before)
	}
}
