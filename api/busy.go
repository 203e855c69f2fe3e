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

// slowestLook, in bytes a second, allows for copying, measuring and inspecting a release. A replica
// that takes longer may have a failing disk, so the others are asked too, whatever it says.
const slowestLook = 50_000_000

type busyKey struct{}

// withWorkOn marks the context of a request that has its replica read some artifacts.
func withWorkOn(ctx context.Context, artifacts []*release.Artifact) context.Context {
	var size int64
	for _, artifact := range artifacts {
		size += artifact.Size()
	}
	return context.WithValue(ctx, busyKey{}, time.Duration(size/slowestLook)*time.Second)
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
