package agent

import (
	"testing"

	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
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

func TestAnAdoptedInstancesScrapeShowsNoFormerSecret(t *testing.T) {
	survivor, err := wire.Decode[Instance](wire.Encode(Instance{ID: "web-1", App: "web", Generation: 2, Spec: spec.DefaultApp(), Former: []string{"open-sesame"}}))
	if err != nil {
		t.Fatal(err)
	}
	s := newBench(t).agent.slot("web")
	s.adopt(tattler{}, survivor)
	var got scrape.Result
	s.scrape(spec.Metrics{}, func(result scrape.Result) { got = result })
	if got.Points[0].Labels["url"] != "db://app:***@host" || got.Problem != "***" {
		t.Errorf("got %+v", got)
	}
}
