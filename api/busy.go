package api

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/wait"
)

// JobHeader gives a request a name, under which its replica says that it is still at work on it.
const JobHeader = "Lodestar-Job"

// A replica has leastLook, and a second for each slowestLook bytes, to copy, measure and inspect a release. One that takes
// longer may have a failing disk, so the others are asked too, whatever it says. The work on a small release is cheap to repeat.
const (
	leastLook    = 2 * time.Second
	slowestLook  = 50_000_000
	smallRelease = 8_000_000
)

type busyKey struct{}

// withWorkOn marks the context of a request that has its replica read some artifacts.
func withWorkOn(ctx context.Context, artifacts []*release.Artifact) context.Context {
	var size int64
	for _, artifact := range artifacts {
		size += artifact.Size()
	}
	if size < smallRelease {
		return ctx
	}
	return context.WithValue(ctx, busyKey{}, leastLook+time.Duration(size/slowestLook)*time.Second)
}

// askAfter keeps asking a replica whether it is at work on such a request, until stop. Each yes counts as
// a part of the answer, so that hedge does not have the other replicas repeat that work.
func (c *Client) askAfter(request *http.Request, to route) (stop func()) {
	allowed, _ := request.Context().Value(busyKey{}).(time.Duration)
	if allowed == 0 {
		return func() {}
	}
	name := rand.Text()
	request.Header.Set(JobHeader, name)
	ctx, stop := context.WithTimeout(request.Context(), allowed)
	go func() {
		for wait.For(ctx, hedgeAfter/3) {
			response, err := c.open(ctx, to, http.MethodGet, uploadsPath+"/jobs/"+name, nil)
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, response.Body) // a failure is as silence
			_ = response.Body.Close()
		}
	}()
	return stop
}
