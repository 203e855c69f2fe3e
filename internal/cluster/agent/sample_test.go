package agent

import (
	"testing"

	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/protocol/spec"
)

type tattler struct{ Runtime }

func (tattler) Scrape(_ string, _ spec.Metrics, done func(scrape.Result)) {
	done(scrape.Result{Points: []scrape.Point{{Name: "up", Labels: map[string]string{"url": "db://app:open-sesame@host"}}}, Problem: "open-sesame"})
}

func TestAScrapeShowsNoSecret(t *testing.T) {
	version := &order.Version{Spec: spec.App{Sealed: map[string][]byte{"PASSWORD": nil}}}
	s := &slot{stored: stored{Version: version}, instance: &instance{version: version, runtime: tattler{}, granted: map[string]string{"PASSWORD": "open-sesame"}}}
	var got scrape.Result
	s.scrape(spec.Metrics{}, func(result scrape.Result) { got = result })
	if got.Points[0].Labels["url"] != "db://app:***@host" || got.Problem != "***" {
		t.Errorf("got %+v", got)
	}
}
