package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
)

// SiteLevel says which formats a site is sent. From level 2 they are encrypted.
type SiteLevel struct {
	Site  string `json:"site"`
	Role  string `json:"role" enum:"ground,relay,cluster"`
	Level int    `json:"level"`
	// Programs is the level that all the site's nodes had at its last report, or 0
	// before the first. For the ground, it is that of the replica that answers.
	Programs int `json:"programs"`
	// Obstacle says why the level cannot be raised yet.
	Obstacle string `json:"obstacle,omitempty"`
	// Note is empty for a site that is at the highest level, with all its nodes.
	Note string `json:"note,omitempty"`
}

// Raise asks for sites to be raised to the highest level. It cannot be undone.
type Raise struct {
	Sites []string `json:"sites,omitempty"`
	// All raises every site that is ready, in place of Sites.
	All       bool   `json:"all,omitempty"`
	DryRun    bool   `json:"dryRun,omitempty"`
	RequestID string `json:"requestId,omitempty"`
}

// Levels lists the sites' levels.
func (c *Client) Levels(ctx context.Context) ([]SiteLevel, error) {
	return get[[]SiteLevel](ctx, c, "/v1/levels", nil)
}

// RaiseLevels raises the levels of some sites.
func (c *Client) RaiseLevels(ctx context.Context, raise Raise) (Amendment, error) {
	raise.RequestID = cmp.Or(raise.RequestID, rand.Text())
	return call[Amendment](ctx, c, http.MethodPost, "/v1/levels", raise)
}
