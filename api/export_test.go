package api

import "lodestar/internal/platform/nettest"

// DialInMemory puts a new client on the tests' network.
func (c *Client) DialInMemory() { c.http.Transport.(bearer).DialContext = nettest.Dial }
