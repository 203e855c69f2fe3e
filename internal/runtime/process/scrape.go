package process

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/protocol/spec"
)

const scrapeTimeout = 5 * time.Second

var _ agent.Scraper = (*Runtime)(nil)

// Scrape implements agent.Scraper.
func (r *Runtime) Scrape(id string, chosen spec.Metrics, done func(scrape.Result)) {
	in, result := r.live[id], scrape.Result{Problem: "it has not started"}
	r.config.Loop.Go(func() {
		if in == nil || !in.running.Load() {
			return
		}
		ctx, cancel := context.WithTimeout(r.closed, scrapeTimeout)
		defer cancel()
		if err := in.fetch(ctx, scraper, chosen.HTTP, func(page io.Reader) { result = scrape.Read(page, chosen) }); err != nil {
			result = scrape.Failed(err)
		}
	}, func() { done(result) })
}

// Root implements agent.Parent.
func (r *Runtime) Root(id string) int {
	if in := r.live[id]; in != nil && in.running.Load() {
		return in.Shim
	}
	return 0
}

const mostRedirects = 10

// scraper follows redirects, but only within the instance. An app must not be able to send its agent elsewhere.
var scraper = &http.Client{
	Transport: prober.Transport,
	CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		switch own := earlier[0].URL; {
		case next.URL.Scheme != own.Scheme || next.URL.Host != own.Host:
			return fmt.Errorf("it answered %d, a redirect away from the instance", next.Response.StatusCode)
		case len(earlier) > mostRedirects:
			return fmt.Errorf("it answered with more than %d redirects", mostRedirects)
		}
		return nil
	},
}
