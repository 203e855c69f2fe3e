package server

import (
	"net/http"
	"sync"

	"lodestar/api"
)

// jobs counts the requests under way that have named themselves in api.JobHeader.
type jobs struct {
	mu     sync.Mutex
	byName map[string]int
}

func (j *jobs) add(name string, n int) (count int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	count = j.byName[name] + n
	j.byName[name] = count
	if count == 0 {
		delete(j.byName, name)
	}
	return count
}

func (j *jobs) noting(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if name := r.Header.Get(api.JobHeader); name != "" {
			j.add(name, 1)
			defer j.add(name, -1)
		}
		next.ServeHTTP(w, r)
	})
}

// ServeHTTP says whether a job is under way here. It is asked with a token, which takes a
// majority to check. So a replica that is cut off, and could save nothing, never says that it is.
func (j *jobs) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if j.add(r.PathValue("name"), 0) == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	_, _ = w.Write([]byte("busy\n")) // the asker has gone
}
