package api

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// replicaPatience is how long a question to one particular replica waits.
const replicaPatience = 3 * time.Second

// Replicas asks each of the client's URLs about itself. It works while the
// ground has no majority.
func (c *Client) Replicas(ctx context.Context) ([]Replica, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	replicas, errs := make([]Replica, len(c.urls)), make([]error, len(c.urls))
	var asking sync.WaitGroup
	for i, base := range c.urls {
		asking.Go(func() {
			if replicas[i], errs[i] = exchange[Replica](ctx, c, http.MethodGet, base+"/v1/replica", nil); errs[i] != nil {
				replicas[i] = Replica{Index: -1, Leader: -1, Phase: "unreachable", Error: errs[i].Error()}
			}
			replicas[i].URL = base
		})
	}
	asking.Wait()
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	return replicas, nil
}

// Vouch tells a ground that cannot prove its log whole to go on from the best
// that the replicas in reach have. It returns once the ground answers again.
func (c *Client) Vouch(ctx context.Context) error {
	replicas, err := c.Replicas(ctx)
	if err != nil {
		return err
	}
	waiting := slices.IndexFunc(replicas, func(r Replica) bool { return r.Phase == "waiting" })
	if waiting < 0 || slices.ContainsFunc(replicas, Replica.serving) {
		return Errorf(Conflict, "the ground is not waiting for anyone to vouch for it; see `lodestar replicas`")
	}
	if _, err := exchange[struct{}](ctx, c, http.MethodPost, replicas[waiting].URL+"/v1/vouch", nil); err != nil {
		return err
	}
	_, err = c.Caller(ctx)
	return err
}

// Backup opens a backup from the replica that has the most releases. lacking
// counts those that even it does not have.
func (c *Client) Backup(ctx context.Context) (file io.ReadCloser, lacking int, err error) {
	if _, err := c.Caller(ctx); err != nil {
		return nil, 0, err
	}
	replicas, err := c.Replicas(ctx)
	if err != nil {
		return nil, 0, err
	}
	replicas = slices.DeleteFunc(replicas, func(r Replica) bool { return !r.serving() })
	if len(replicas) == 0 {
		return nil, 0, Errorf(Unavailable, "no ground replica is running; see `lodestar replicas`")
	}
	best := slices.MinFunc(replicas, func(a, b Replica) int { return a.Lacking - b.Lacking })
	response, err := c.open(ctx, http.MethodGet, best.URL+"/v1/backup", nil)
	if err != nil {
		return nil, 0, err
	}
	return response.Body, best.Lacking, nil
}

func (r Replica) serving() bool { return r.Phase == "running" && r.Leader >= 0 }
