package planner

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
)

// Forecast is when a release should be on its cluster, and how it gets there.
type Forecast struct {
	// Arrives is zero if no planned contact can carry it.
	Arrives time.Time
	// Bytes are those not yet known to be on the cluster.
	Bytes int64
	// Building is set while a patch is being made, so that Bytes is a guess.
	Building bool
	// Route is the way that the last piece takes.
	Route []custody.Hop
	// Places says where the bytes are, as far as is known.
	Places []custody.Place
	// Delays names the apps and clusters that would arrive later for it.
	Delays []custody.Delay
}

// Forecast covers an app's newest intent on a cluster. It works on any replica.
func (p *Planner) Forecast(cluster contact.Node, app string) Forecast {
	p.planStale()
	leaving, building := p.node.Now(), false
	if one := p.cluster(cluster).pairs[app]; one != nil && len(one.Intents) > 0 {
		leaving, building = one.Intents[len(one.Intents)-1].Saved, one.building
	}
	outlook, shipped := p.node.Outlook(cluster, app)
	// The intent itself has to get there too.
	if route := p.node.Route(cluster, leaving); len(route) > 0 && (!shipped || !outlook.Arrives.IsZero()) {
		if arrives := route[len(route)-1].Arrives; arrives.After(outlook.Arrives) {
			outlook.Arrives, outlook.Route = arrives, route
		}
	}
	return forecastOf(outlook, building)
}

// Quote forecasts a deploy whose patches are not made yet, on each of its clusters.
func (p *Planner) Quote(app string, guesses []custody.Guess) (forecasts []Forecast) {
	p.planStale()
	for _, outlook := range p.node.Quote(app, guesses) {
		forecasts = append(forecasts, forecastOf(outlook, true))
	}
	return forecasts
}

func forecastOf(o custody.Outlook, building bool) Forecast {
	return Forecast{Arrives: o.Arrives, Bytes: o.Bytes, Building: building, Route: o.Route, Places: o.Places, Delays: o.Delays}
}
