package server

import (
	"io"
	"net/http"
	"sync"
	"time"
)

// stallLimit is how long a request's body may bring nothing.
const stallLimit = 2 * time.Minute

// dropStalled ends a request whose body has stopped coming, and so frees its
// connection, files and pins. A slow one may take as long as it needs.
func dropStalled(next http.Handler, limit time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			watched := &watchedBody{ReadCloser: r.Body, limit: limit}
			watched.attach(http.NewResponseController(w))
			defer watched.attach(nil)
			// The server drains a body that the handler did not read.
			watched.allow(time.Now().Add(limit))
			r = r.WithContext(r.Context())
			r.Body = watched
		}
		next.ServeHTTP(w, r)
	})
}

type watchedBody struct {
	io.ReadCloser
	limit time.Duration
	mu    struct {
		sync.Mutex
		// response is nil once the handler has returned. Work that it left behind may
		// still read the body, and by then the response is gone, or another request's.
		response *http.ResponseController
	}
}

func (b *watchedBody) attach(response *http.ResponseController) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mu.response = response
}

func (b *watchedBody) Read(data []byte) (int, error) {
	b.allow(time.Now().Add(b.limit))
	n, err := b.ReadCloser.Read(data)
	if err == io.EOF {
		// The answer may take long, and a deadline that passed would cancel it.
		b.allow(time.Time{})
	}
	return n, err
}

func (b *watchedBody) allow(until time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mu.response != nil {
		_ = b.mu.response.SetReadDeadline(until) // it fails only if the connection has gone
	}
}
