package api

import (
	"context"
	"net/http"
	"slices"
	"strings"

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

// waitOr is a wait as the ground sent it. Release 3.1 sends only words, from which this takes what a client decides by.
func waitOr(wait *Wait, words string) Wait {
	switch {
	case wait != nil:
		return *wait
	case strings.HasPrefix(words, haltedWave):
		return Wait{Kind: WaitCanaryFailed}
	case strings.HasSuffix(words, "has failed there"):
		return Wait{Kind: WaitNeedFailed}
	case strings.HasPrefix(words, "withdrawn by generation "):
		return Wait{Kind: WaitWithdrawn}
	}
	return Wait{}
}
