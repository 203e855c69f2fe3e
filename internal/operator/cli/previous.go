package cli

import (
	"context"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// takesClaims reports whether the ground saves a claim with a deploy. Release 2.0 would refuse the field.
func takesClaims(ctx context.Context, client *api.Client) (bool, error) {
	sites, err := client.Levels(ctx)
	return slices.ContainsFunc(sites, func(site api.SiteLevel) bool {
		return site.Role == message.Ground.String() && site.Level >= level.Third.Number()
	}), err
}
