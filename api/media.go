package api

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"lodestar/internal/content/release"
)

// Export gives take a media file with what a cluster lacks, and another replica's if take finds
// it Unavailable. The links leave that out until a report made after the journey says that it has not arrived.
func (c *Client) Export(ctx context.Context, cluster string, journey time.Duration, take func(file io.Reader) error) error {
	query := url.Values{"cluster": {cluster}, "journeySeconds": {strconv.FormatInt(int64(journey.Seconds()), 10)}}
	// A download cannot be hedged, so the replicas are asked in turn.
	return c.steadily(ctx, int(c.preferred.Load()), func(l line) error {
		response, err := c.open(ctx, l.route, http.MethodPost, "/v1/exports?"+query.Encode(), nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return take(response.Body)
	})
}

// Import gives the ground the sealed notices that were carried from a cluster.
func (c *Client) Import(ctx context.Context, notices [][]byte) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/imports", notices)
	return err
}

// ImportCrates gives the ground a whole file from a cluster, and returns once its outboxes' files are home.
func (c *Client) ImportCrates(ctx context.Context, file *io.SectionReader) error {
	id := rand.Text()
	send := func(l line, request *http.Request) (*http.Response, error) {
		if l.takesParts && file.Size() > largeBody && file.Size() <= release.MaxSize {
			if err := (parted{l}).sendAhead(request, id, file); err != nil {
				return nil, err
			}
		}
		return c.do(l.route, request)
	}
	return c.steadily(ctx, int(c.preferred.Load()), func(l line) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url+"/v1/outboxes/imports", io.NewSectionReader(file, 0, file.Size()))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/octet-stream")
		response, err := send(l, request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}
