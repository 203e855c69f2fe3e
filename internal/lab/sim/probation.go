package sim

import (
	"slices"
	"time"

	"lodestar/internal/lab/usage"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/protocol/spec"
)

// What commanded apps do on probation.

func putOnProbation(app *spec.App, s usage.Settings) {
	app.Rollout.Probation = spec.Duration(s.Probation)
	if s.Rule {
		app.Metrics = spec.Metrics{HTTP: "/metrics", Keep: []string{"requests_total", "errors_total"}}
		app.Rollout.FailIf = []string{"rate(errors_total[5m]) / rate(requests_total[5m]) > 0.02"}
	}
}

// counters are an instance's as of its last scrape.
type counters struct {
	at     time.Duration
	errors float64
}

// Scrape has a request each second. They all fail once a flawed app has passed its onset, and whenever the service that it needs is down.
func (r *runtime) Scrape(id string, _ spec.Metrics, done func(scrape.Result)) {
	result := scrape.Result{Problem: "nothing listens on its PORT"}
	if at := slices.IndexFunc(r.instances, func(in *instance) bool { return in.ID == id && in.process != nil }); at >= 0 {
		in, now := r.instances[at], r.run.now()
		if in.conduct == usage.Errs && now > in.process.From+usage.Onset || r.lacksService(in) {
			in.counters.errors += (now - max(in.counters.at, in.process.From)).Seconds()
		}
		in.counters.at = now
		result = scrape.Result{Points: []scrape.Point{{Name: "requests_total", Value: (now - in.process.From).Seconds()}, {Name: "errors_total", Value: in.counters.errors}}}
	}
	r.process.Post(func() { done(result) })
}

// lacksService reports whether web needs a database that has been a service throughout, and has no process now.
func (r *runtime) lacksService(in *instance) bool {
	c := r.run.commander
	otherKind := func(g *usage.Given) bool { return g.App == usage.DB && (g.Settings.Job || g.Settings.Needs) }
	runs := func(p *usage.Process) bool {
		return p.App == usage.DB && p.Cluster == r.cluster && !p.Once && p.To == usage.Never
	}
	return in.App == usage.Web && len(in.Spec.Needs) > 0 && !slices.ContainsFunc(c.Given, otherKind) && !slices.ContainsFunc(c.Processes, runs)
}

// leak ends a healthy instance that leaks, at its onset.
func (r *runtime) leak(in *instance) {
	if in.conduct == usage.Leaks {
		in.next = r.process.After(max(0, in.process.From+usage.Onset-r.run.now()), func() { r.exit(in, "it ran out of memory") })
	}
}
