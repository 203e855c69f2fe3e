package api

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Export opens a media file with what a cluster lacks. The links leave that
// out until a report made after the journey says that it has not arrived.
func (c *Client) Export(ctx context.Context, cluster string, journey time.Duration) (io.ReadCloser, error) {
	// A download cannot be hedged, so a small request finds a replica that works.
	found, err := hedge(ctx, c, c.probe)
	if err != nil {
		return nil, err
	}
	query := url.Values{"cluster": {cluster}, "journeySeconds": {strconv.FormatInt(int64(journey.Seconds()), 10)}}
	response, err := c.open(ctx, found, http.MethodPost, "/v1/exports?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// Import gives the ground the sealed notices that were carried from a cluster.
func (c *Client) Import(ctx context.Context, notices [][]byte) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/imports", notices)
	return err
}
