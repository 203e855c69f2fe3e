package agent

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/protocol/spec"
)

// Scraper is a Runtime that can read an instance's own metrics.
type Scraper interface {
	Runtime
	Scrape(id string, chosen spec.Metrics, done func(scrape.Result))
}

// scrape reads some metrics of the slot's instance once, with its secrets masked. done is
// never called inside the call, and by then the slot may have another instance.
func (s *slot) scrape(chosen spec.Metrics, done func(scrape.Result)) {
	var scraper Scraper
	if s.current() {
		scraper, _ = as[Scraper](s.instance.runtime)
	}
	if scraper == nil {
		s.agent.loop.Post(func() { done(scrape.Result{Problem: "no instance runs"}) })
		return
	}
	secrets := Instance{Spec: s.instance.version.Spec, Env: s.instance.granted, Earlier: s.earlier}.Mask()
	scraper.Scrape(s.instance.id, chosen, func(result scrape.Result) {
		result.Problem = order.Brief(string(secrets.Apply([]byte(result.Problem), 0)))
		for _, point := range result.Points {
			for name, value := range point.Labels {
				point.Labels[name] = string(secrets.Apply([]byte(value), 0))
			}
		}
		done(result)
	})
}
