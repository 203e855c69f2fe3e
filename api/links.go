package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"time"
)

// Link is a bearer, or a planned link that answers in seconds, as its hub sees it.
type Link struct {
	Site string `json:"site"`
	// Hub is the ground, or the relay at the other end.
	Hub string `json:"hub"`
	// Bearer is empty for a planned link.
	Bearer string `json:"bearer,omitempty"`
	// Carrier is the one that it shares, if any.
	Carrier string `json:"carrier,omitempty"`
	// State is up, standby, down, one-way, spent or unknown.
	State string     `json:"state"`
	Since *time.Time `json:"since,omitempty"`
	// Over is udp or tls, while it is up.
	Over string `json:"over,omitempty"`
	// Rate is in bytes a second, towards the site. It is 0 until a transfer has measured it.
	Rate             int64   `json:"rate,omitempty"`
	RoundTripSeconds float64 `json:"roundTripSeconds,omitempty"`
	// Carries is the lowest priority that it takes now: urgent, routine or all.
	Carries string `json:"carries"`
	// Used is a bearer's IP bytes, both ways, in this Period: a month or a day of UTC. It is never too low by more than 32 kB.
	Used   int64  `json:"used"`
	Period string `json:"period,omitempty"`
	// Budget includes what `links spend` has added and what its carrier could lend it, and is 0 if there is none.
	Budget int64 `json:"budget,omitempty"`
	// Price is that of a megabyte, and Cost that of Used.
	Price float64 `json:"price,omitempty"`
	Cost  float64 `json:"cost,omitempty"`
	// AsOf is when the hub last reported, if that is a relay.
	AsOf *time.Time `json:"asOf,omitempty"`
}

// Spending is an exception to a bearer's terms, for the present period of its budget.
type Spending struct {
	Site   string `json:"site"`
	Bearer string `json:"bearer"`
	// Bytes are added to the budget. So many may also cross at any priority.
	Bytes int64 `json:"bytes"`
	// App, unless empty, is the only one whose work may cross at any priority.
	App       string `json:"app,omitempty"`
	DryRun    bool   `json:"dryRun,omitempty"`
	RequestID string `json:"requestId,omitempty"`
}

// Links lists those of one site, or of all if site is empty.
func (c *Client) Links(ctx context.Context, site string) ([]Link, error) {
	return get[[]Link](ctx, c, "/v1/links", url.Values{"site": {site}})
}

// Spend makes an exception to a bearer's terms.
func (c *Client) Spend(ctx context.Context, spending Spending) (Amendment, error) {
	spending.RequestID = cmp.Or(spending.RequestID, rand.Text())
	return call[Amendment](ctx, c, http.MethodPost, "/v1/links/spend", spending)
}
