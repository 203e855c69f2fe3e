package ground

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/ground/builds"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// A view reads more than the ledger. Off the loop, it has copies of what is small, and
// visits the loop for what only the planner and the bookings know.

// forecastsAVisit bounds how long one visit holds the loop.
const forecastsAVisit = 128

// detached is status.Network and status.Group at one moment.
type detached struct {
	*arrivals
	ground   contact.Node
	now      time.Time
	charter  message.Charter
	plan     *contact.Plan
	relays   []custody.RelayUse
	ways     *custody.Ways
	group    replica.Status
	troubles [lan.Replicas]replica.Trouble
}

func (d *detached) Now() time.Time                      { return d.now }
func (d *detached) Charter() message.Charter            { return d.charter }
func (d *detached) Plan() *contact.Plan                 { return d.plan }
func (d *detached) Router() *contact.Router             { return d.router }
func (d *detached) Relays() []custody.RelayUse          { return d.relays }
func (d *detached) Ways() *custody.Ways                 { return d.ways }
func (d *detached) Status() replica.Status              { return d.group }
func (d *detached) TroubleOf(index int) replica.Trouble { return d.troubles[index] }

func (d *detached) Setback(to contact.Node, route []schedule.Hop) (time.Duration, bool) {
	return schedule.Setback(d.router, contact.Link{From: d.ground, To: to}, route, d.now)
}

// detachedView lacks its ledger, and what visiting adds.
func (g *Ground) detachedView() status.View {
	node, view := g.config.Node, g.view
	d := &detached{arrivals: g.readers.arrivalsBy(node.Router()), ground: node.Charter().Ground().Node, now: node.Now(), charter: node.Charter(), plan: node.Plan(), relays: node.Relays(), ways: node.Ways(), group: g.group.Status()}
	for index := range d.troubles {
		d.troubles[index] = g.group.TroubleOf(index)
	}
	notice, mute, started, peers := view.Notice(), view.Mute(), view.Started(), view.PeerAlerts(d.now.UTC().Truncate(time.Second))
	view.Notice, view.Mute, view.Started = func() string { return notice }, func() bool { return mute }, func() time.Time { return started }
	view.Holder = g.computers().Holder
	board, lost := view.Board(), view.Lost()
	view.Board, view.Lost = func() builds.Board { return board }, func() map[digest.Sum]bool { return lost }
	view.Group, view.PeerAlerts = d, func(time.Time) []api.Alert { return peers }
	return view
}

// visitor is status.Network and status.Planner for one question.
type visitor struct {
	*detached
	g         *Ground
	forecasts map[status.Subject]planner.Forecast
	surveys   map[contact.Link]*contact.Survey
	sizes     map[[2]digest.Sum]*int64
}

// visiting completes a detached view. It is called off the loop.
func (g *Ground) visiting(view status.View) *status.View {
	v := &visitor{view.Group.(*detached), g, map[status.Subject]planner.Forecast{}, map[contact.Link]*contact.Survey{}, map[[2]digest.Sum]*int64{}}
	given := view
	view.Another = func() *status.View { return g.visiting(given) }
	view.Network, view.Planner, view.Prepare, view.Percent = v, v, v.prepare, v.percent
	view.SentAhead, view.Gains = v.sentAhead, v.gains
	return &view
}

// visit hands a mistake back to the question, which answers for it.
func (v *visitor) visit(f func()) {
	var cause any
	v.g.loop.Visit(func() {
		defer func() { cause = recover() }()
		f()
	})
	if cause != nil {
		panic(cause)
	}
}

func (v *visitor) prepare(subjects []status.Subject) {
	subjects = slices.DeleteFunc(slices.Clone(subjects), func(subject status.Subject) bool {
		_, known := v.forecasts[subject]
		return known
	})
	for some := range slices.Chunk(subjects, forecastsAVisit) {
		v.visit(func() {
			for _, subject := range some {
				v.forecasts[subject] = v.g.view.Planner.Forecast(subject.Cluster, subject.App)
			}
		})
	}
}

func (v *visitor) Forecast(cluster contact.Node, app string) planner.Forecast {
	subject := status.Subject{Cluster: cluster, App: app}
	v.prepare([]status.Subject{subject})
	return v.forecasts[subject]
}

func (v *visitor) Quote(guesses []custody.Guess) (forecasts []planner.Forecast) {
	// One release's guesses share its patch on the trunks, so those of a later visit would hardly have delayed the others.
	for i := range guesses {
		guesses[i].Among = len(guesses)
	}
	for some := range slices.Chunk(guesses, forecastsAVisit) {
		v.visit(func() { forecasts = append(forecasts, v.g.view.Planner.Quote(some)...) })
	}
	return forecasts
}

func (v *visitor) sentAhead(clusters []contact.Node, app string) (all []planner.Ahead) {
	for some := range slices.Chunk(clusters, forecastsAVisit) {
		v.visit(func() { all = append(all, v.g.sentAhead(some, app)...) })
	}
	return all
}

func (v *visitor) PatchSize(base, target digest.Sum) (int64, bool) {
	return remembered(v, v.sizes, [2]digest.Sum{base, target}, func() (int64, bool) { return v.g.planner.PatchSize(base, target) })
}

func (v *visitor) Survey(link contact.Link) (contact.Survey, bool) {
	return remembered(v, v.surveys, link, func() (contact.Survey, bool) { return v.g.config.Node.Survey(link) })
}

// remembered visits the loop once for each key.
func remembered[K comparable, T any](v *visitor, known map[K]*T, key K, find func() (T, bool)) (value T, ok bool) {
	if _, asked := known[key]; !asked {
		v.visit(func() { value, ok = find() })
		known[key] = nil
		if ok {
			known[key] = &value
		}
	}
	if found := known[key]; found != nil {
		return *found, true
	}
	return value, false
}

func (v *visitor) Loads() (loads []schedule.Load) {
	v.visit(func() { loads = v.g.config.Node.Loads() })
	return loads
}

func (v *visitor) percent(site *ledger.Site, request uint64) (percent int) {
	v.visit(func() {
		if live := v.g.ledger.Site(site.Name); live != nil {
			percent = v.g.files.percent(live, request)
		}
	})
	return percent
}
