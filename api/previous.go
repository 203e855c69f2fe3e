package api

import (
	"context"
	"net/http"
	"slices"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// takesGuesses is false for a replica of release 2.0, which would refuse a sample and audit that.
func (l line) takesGuesses(ctx context.Context) (bool, error) {
	sites, err := exchange[[]SiteLevel](ctx, l.client, l.route, http.MethodGet, "/v1/levels", nil)
	return slices.ContainsFunc(sites, func(site SiteLevel) bool {
		return site.Role == message.Ground.String() && site.Programs >= level.Third.Number()
	}), err
}
