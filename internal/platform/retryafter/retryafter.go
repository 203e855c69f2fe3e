// Package retryafter reads how long an HTTP server wants to be left alone.
package retryafter

import (
	"net/http"
	"strconv"
	"time"
)

// Asked is how long a server's Retry-After asks its client to wait, or 0.
func Asked(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(header.Get("Date")) // the server's clock may not be ours
	if err != nil {
		now = time.Now()
	}
	return max(0, until.Sub(now))
}
