package api

import (
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"net/url"
	"slices"
)

// Submit saves a generation. A deploy's release must be uploaded already.
func (c *Client) Submit(ctx context.Context, submission Submission) (Saved, error) {
	if submission.RequestID == "" {
		submission.RequestID = rand.Text()
	}
	return call[Saved](ctx, c, http.MethodPost, "/v1/generations", submission)
}

// Try answers as Submit would, and saves nothing.
func (c *Client) Try(ctx context.Context, trial Trial) (Saved, error) {
	return call[Saved](ctx, c, http.MethodPost, "/v1/trials", trial)
}

// Status is a linearizable read, in order of app and then cluster.
func (c *Client) Status(ctx context.Context, query Query) ([]Status, error) {
	return call[[]Status](ctx, c, http.MethodGet, "/v1/status?"+query.values().Encode(), nil)
}

func (q Query) values() url.Values {
	values := url.Values{"cluster": q.Targets.Clusters}
	if q.App != "" {
		values.Set("app", q.App)
	}
	for _, key := range slices.Sorted(maps.Keys(q.Targets.Labels)) {
		values.Add("label", key+"="+q.Targets.Labels[key])
	}
	return values
}
