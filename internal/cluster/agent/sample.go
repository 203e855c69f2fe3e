package agent

import (
	"cmp"

	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook"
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
	secrets := Instance{Spec: s.instance.version.Spec, Env: s.instance.granted, Former: s.former}.Mask()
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

// Parent is a Runtime whose instances are this machine's processes.
type Parent interface {
	Runtime
	// Root is the process that all of an instance's descend from, or 0.
	Root(id string) int
}

// startSampling does nothing in most simulations, whose agents must sleep for days.
func (a *Agent) startSampling() {
	if a.config.Measure != nil && !a.sampling {
		a.sampling = true
		a.sample()
	}
}

func (a *Agent) sample() {
	at, apps := a.recorder.Now(), map[string]logbook.Footing{}
	for _, s := range a.sorted() {
		if s.app != spec.SelfApp && (s.DataSince != 0 || s.instance != nil) {
			apps[s.app] = s.footing()
			s.sampleMetrics()
		}
	}
	var readings []logbook.Reading
	a.loop.Go(func() { readings = a.config.Measure(apps) }, func() {
		a.recorder.Sample(at, readings)
		a.loop.After(logbook.SampleGap(a.loop), a.sample)
	})
}

func (s *slot) sampleMetrics() {
	if !s.current() || s.Version.Spec.Metrics.IsZero() || s.scraping {
		return
	}
	a, asked := s.agent, s.instance
	s.scraping = true
	s.scrape(s.Version.Spec.Metrics, func(result scrape.Result) {
		var readings []logbook.Reading
		for _, point := range result.Points {
			readings = append(readings, logbook.Reading{Key: logbook.KeyOf(a.source(), s.app, point.Name, point.Labels), Value: point.Value})
		}
		s.scraping = false
		if result.Excess > 0 {
			readings = append(readings, logbook.Reading{Key: logbook.KeyOf(a.source(), s.app, logbook.AppExcess, nil), Value: float64(result.Excess)})
		}
		if len(readings) > 0 {
			a.recorder.Sample(a.recorder.Now(), readings)
			s.unsampled = 0
			return
		}
		if s.instance != asked || asked.phase != order.Proven {
			return
		}
		s.unsampled++
		if s.unsampled == 2 { // the first may have met an exit
			problem := cmp.Or(result.Problem, "its page has none that metrics.keep names")
			a.Note(logbook.Event{Kind: logbook.Warning, App: s.app, Generation: s.OrderedBy, Text: "no metrics: " + problem})
		}
	})
}

func (s *slot) footing() (footing logbook.Footing) {
	if s.instance == nil {
		return footing
	}
	if parent, ok := as[Parent](s.instance.runtime); ok {
		footing.Root = parent.Root(s.instance.id)
	}
	for _, volume := range spec.HostVolumes(s.instance.version.Spec) {
		if !volume.ReadOnly {
			footing.Volumes = append(footing.Volumes, volume.Source())
		}
	}
	return footing
}
