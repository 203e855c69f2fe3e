package api

import "context"

// Ahead is a release that a cluster is sent in idle time, before any deploy asks for it.
// The cluster can neither read nor run it until one does.
type Ahead struct {
	App     string `json:"app"`
	Cluster string `json:"cluster"`
	// Release is the start of its id.
	Release string `json:"release"`
	Version string `json:"version,omitempty"`
	// Bytes is the size of its patches, of which Arrived are known to be on the cluster.
	Bytes   int64 `json:"bytes"`
	Arrived int64 `json:"arrived"`
	// Stopped is set if no more is sent, as after a failed canary.
	Stopped bool `json:"stopped,omitempty"`
}

// Ahead lists what is being sent ahead, in order of app and then cluster.
func (c *Client) Ahead(ctx context.Context, query Query) ([]Ahead, error) {
	return get[[]Ahead](ctx, c, "/v1/ahead", query.values())
}
