package api

import "context"

// Carrier is capacity that the links from one hub to many sites share.
type Carrier struct {
	Name  string `json:"name"`
	Hub   string `json:"hub"`
	Sites int    `json:"sites"`
	// Rate bounds what the hub sends to them all, in bytes a second. It is 0 if nothing does.
	Rate int64 `json:"rate,omitempty"`
	// Used is its bearers' IP bytes, both ways, in this Period: a month or a day of UTC. All three are left out if it has no Budget.
	Used   int64  `json:"used,omitempty"`
	Budget int64  `json:"budget,omitempty"`
	Period string `json:"period,omitempty"`
}

// Carriers lists those that any site takes.
func (c *Client) Carriers(ctx context.Context) ([]Carrier, error) {
	return get[[]Carrier](ctx, c, "/v1/carriers", nil)
}
