package api

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
)

// MostBackupChunks bounds a ChunkList.
const MostBackupChunks = 4096

// ChunkList names some of a release's chunks, by their positions in its manifest.
type ChunkList struct {
	Positions []uint32 `json:"positions" maxItems:"4096"`
}

// BackupSource gives the parts of a backup from one replica.
type BackupSource struct {
	client  *Client
	replica Replica
}

// Mirror is Backup, for a caller that has some of the parts already.
func (c *Client) Mirror(ctx context.Context, take func(BackupSource) error) error {
	return c.fromFullest(ctx, func(from Replica) error { return take(BackupSource{c, from}) })
}

// BackedUp tells the ground that the caller's backup is whole, which keeps backup-old from being raised for its token.
func (c *Client) BackedUp(ctx context.Context) error {
	caller, err := c.Caller(ctx)
	if err == nil && caller.BacksUp() {
		_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/backup/done", nil)
	}
	return err
}

// Ledger is a backup whose label only lists the releases. It is nil if the ledger still has the version since.
func (s BackupSource) Ledger(ctx context.Context, since string) (io.ReadCloser, error) {
	body, err := s.open(ctx, http.MethodGet, "/ledger?"+url.Values{"since": {since}}.Encode(), nil)
	if KindOf(err) == NotFound {
		return nil, Errorf(Conflict, "ground replica %d is too old for a mirror; upgrade it, or back up to a file", s.replica.Index)
	}
	return body, err
}

// Manifest is that of a release.
func (s BackupSource) Manifest(ctx context.Context, id string) (io.ReadCloser, error) {
	return s.open(ctx, http.MethodGet, "/releases/"+id, nil)
}

// Chunks is the bytes of some, end to end.
func (s BackupSource) Chunks(ctx context.Context, id string, positions []uint32) (io.ReadCloser, error) {
	list, err := json.Marshal(ChunkList{positions})
	if err != nil {
		return nil, err
	}
	return s.open(ctx, http.MethodPost, "/releases/"+id+"/chunks", list)
}

func (s BackupSource) open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	response, err := s.client.open(ctx, s.replica.route(), method, "/v1/backup"+path, body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusNoContent {
		return nil, response.Body.Close()
	}
	return response.Body, nil
}

// Including returns a client that also knows the ground's computers, as a source has named them.
// One that runs for months then follows a ground whose replicas all move.
func (c *Client) Including(source BackupSource) *Client {
	next := *c
	next.routes, next.preferred = slices.Clone(c.routes), new(atomic.Int32)
	for _, computer := range source.replica.Computers {
		if !slices.ContainsFunc(c.routes, func(r route) bool { return r.url == computer.URL }) {
			next.routes = append(next.routes, route{url: computer.URL})
		}
	}
	return &next
}
