package api

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/opencontainers/go-digest"

	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

// KnownLayers gives those of some images' layers that the ground has in an app's latest releases.
// After any failure it gives none, and the caller reads them all.
func (c *Client) KnownLayers(ctx context.Context, app string, contents []digest.Digest) []image.Known {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	to, err := c.find(ctx, int(c.preferred.Load()))
	if err != nil {
		return nil
	}
	response, err := c.open(ctx, to, http.MethodPost, uploadsPath+"/layers?app="+url.QueryEscape(app), wire.Encode(contents))
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, release.MaxManifest)) // one that is cut short cannot be decoded
	known, err := wire.Decode[[]image.Known](answer)
	if err != nil {
		return nil
	}
	return known
}
