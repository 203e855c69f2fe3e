package server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
)

func TestAStalledBodyIsDroppedAndASlowAnswerIsNot(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		const limit = 500 * time.Millisecond
		for _, http2 := range []bool{false, true} {
			ended := make(chan error, 1)
			server := nettest.NewServer(t, dropStalled(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.Copy(io.Discard, r.Body)
				if err == nil {
					time.Sleep(2 * limit)
					err = r.Context().Err()
				}
				ended <- err
			}), limit))
			server.EnableHTTP2 = http2
			server.StartTLS()
			client := nettest.ClientOf(server)
			for _, stalls := range []bool{true, false} {
				body, sender := io.Pipe()
				go func() {
					if response, err := client.Post(server.URL, "", body); err == nil {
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
	})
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

func TestABodyThatTimesOutMayBeSentAgain(t *testing.T) {
	routes := http.NewServeMux()
	huma.Post(humago.New(routes, description()), "/", func(context.Context, *body[api.Trial]) (*nothing, error) { return nil, io.EOF })
	answer := httptest.NewRecorder()
	routes.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", iotest.ErrReader(os.ErrDeadlineExceeded)))
	if !strings.Contains(answer.Body.String(), string(api.Unavailable)) || answer.Code != http.StatusServiceUnavailable {
		t.Errorf("it answered %d: %s", answer.Code, answer.Body)
	}
}
