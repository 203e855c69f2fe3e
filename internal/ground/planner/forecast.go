package planner

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/ground/builds"
)

// Forecast is when a release should be on its cluster, and how it gets there.
type Forecast struct {
	// Arrives is zero if no planned contact can carry it.
	Arrives time.Time
	// Bytes are those not yet known to be on the cluster.
	Bytes int64
	// Earlier are those of Bytes that lead only to earlier versions.
	Earlier int64
	// Ahead is how many more were sent ahead, and are there already.
	Ahead int64
	// Building is set while a patch is being made, so that Bytes is a guess.
	Building bool
	// Hurried is what Bytes would be if that patch were made in the greatest hurry, or zero if that is no more.
	Hurried int64
	// Making is how far that patch has got, if it has been ordered.
	Making *builds.Progress
	// Deferred is set if it is not to be begun yet. Bytes then has the guess already.
	Deferred bool
	// Route is the way that the last piece takes.
	Route []schedule.Hop
	// Places says where the bytes are, as far as is known.
	Places []schedule.Place
	// Delays names the apps and clusters that would arrive later for it.
	Delays []schedule.Delay
	// Largest are the files that cost the most in the last patch.
	Largest []depot.Cost
}

// Forecast covers an app's newest intent on a cluster. It works on any replica.
func (p *Planner) Forecast(cluster contact.Node, app string) Forecast {
	p.Finish(cluster)
	if one := p.cluster(cluster).pairs[app]; one != nil && !one.Until.IsZero() {
		return p.deferred(one)
	}
	leaving, building := p.node.Now(), false
	var largest []depot.Cost
	if one := p.cluster(cluster).pairs[app]; one != nil && len(one.Intents) > 0 {
		leaving, building = one.Intents[len(one.Intents)-1].Saved, one.building
		if last := len(one.path) - 1; last >= 0 && !building {
			largest = one.path[last].Largest
		}
	}
	outlook, shipped := p.node.Outlook(cluster, app)
	// The intent itself has to get there too.
	if route := p.node.Route(cluster, leaving); len(route) > 0 && (!shipped || !outlook.Arrives.IsZero()) {
		if arrives := route[len(route)-1].Arrives; arrives.After(outlook.Arrives) {
			outlook.Arrives, outlook.Route = arrives, route
		}
	}
	forecast := forecastOf(outlook, building)
	forecast.Largest = largest
	if one := p.cluster(cluster).pairs[app]; one != nil {
		forecast.Ahead = one.early
	}
	if progress, ordered := p.builds.Progress(p.cluster(cluster).pairs[app]); ordered && building {
		forecast.Making = &progress
	}
	return forecast
}

// deferred books nothing, since the cluster is away or does not follow its plan.
func (p *Planner) deferred(one *pair) Forecast {
	forecast := Forecast{Bytes: one.Deferred, Building: true, Deferred: true, Route: p.node.Route(one.Cluster, one.Until)}
	for _, e := range one.path {
		forecast.Earlier += p.lookUp(one.Cluster, e.Patch).Lacking
	}
	forecast.Bytes += forecast.Earlier
	if len(forecast.Route) > 0 {
		forecast.Arrives = forecast.Route[len(forecast.Route)-1].Arrives
	}
	return forecast
}

// Quote forecasts deploys whose patches are not made yet.
func (p *Planner) Quote(guesses []custody.Guess) (forecasts []Forecast) {
	for _, guess := range guesses {
		p.Finish(guess.Cluster)
	}
	guesses, ahead := p.lessAhead(guesses)
	more := p.atTheirEfforts(guesses)
	unbuilt := make([]int64, len(guesses))
	for i, guess := range guesses {
		unbuilt[i] = p.unbuiltBefore(guess)
		guesses[i].Bytes += unbuilt[i] - min(opened(p, guess).Size, guess.Bytes)
	}
	for i, outlook := range p.node.Quote(guesses) {
		outlook.Earlier += unbuilt[i]
		if soFar := opened(p, guesses[i]); soFar.More {
			outlook.Earlier = max(outlook.Earlier-p.lookUp(guesses[i].Cluster, soFar).Lacking, 0)
		}
		forecast := forecastOf(outlook, true)
		forecast.Ahead = ahead[i]
		if more[i] > 0 {
			forecast.Hurried = forecast.Bytes + more[i]
		}
		forecasts = append(forecasts, forecast)
	}
	return forecasts
}

// unbuiltBefore guesses the patches that lead to a guess's base, and are not made yet either.
func (p *Planner) unbuiltBefore(guess custody.Guess) (bytes int64) {
	one := p.cluster(guess.Cluster).pairs[guess.App]
	if one == nil || !one.building {
		return 0
	}
	counted := []digest.Sum{guess.Release}
	for _, intent := range slices.Backward(one.Intents) {
		if intent.Release == one.tip.Release || slices.Contains(one.Held, intent.Release) {
			break
		}
		if intent.Open && !intent.Hotfix && !slices.Contains(counted, intent.Release) {
			bytes, counted = bytes+cmp.Or(intent.Shortcut, intent.Work.Guess), append(counted, intent.Release)
		}
	}
	return bytes
}

// atTheirEfforts scales guesses in place, from the best effort to the one that each patch is likely to be made at.
// A backlog or a closing window may hurry it further, and more is what that could add to each.
func (p *Planner) atTheirEfforts(guesses []custody.Guess) (more []int64) {
	type factors struct{ likely, most float64 }
	more = make([]int64, len(guesses))
	shared := func(guess custody.Guess) custody.Guess {
		guess.Cluster = 0
		return guess
	}
	clusters, growth := map[custody.Guess][]contact.Node{}, map[custody.Guess]factors{}
	for _, guess := range guesses {
		clusters[shared(guess)] = append(clusters[shared(guess)], guess.Cluster)
	}
	for i, guess := range guesses {
		if guess.Bytes == 0 || guess.Changed <= guess.Bytes {
			continue
		}
		times, known := growth[shared(guess)]
		if !known {
			t := builds.Task{Order: depot.Order{Target: guess.Release}, Work: depot.Work{Changed: guess.Changed, Guess: guess.Bytes}}
			if one := p.cluster(guess.Cluster).pairs[guess.App]; one != nil {
				// An estimate asks only whether there is a base.
				t.Order.Format, t.Order.Base = one.Format, cmp.Or(cmp.Or(one.Held...), one.tip.Release)
			}
			times.likely, times.most = p.builds.Growth(clusters[shared(guess)], t, guess.Priority)
			growth[shared(guess)] = times
		}
		guesses[i].Bytes = min(int64(float64(guess.Bytes)*times.likely), guess.Changed)
		more[i] = min(int64(float64(guess.Bytes)*times.most), guess.Changed) - guesses[i].Bytes
	}
	return more
}

func forecastOf(o schedule.Outlook, building bool) Forecast {
	return Forecast{Arrives: o.Arrives, Bytes: o.Bytes, Earlier: o.Earlier, Building: building, Route: o.Route, Places: o.Places, Delays: o.Delays}
}

// PatchSize is that of the smallest patch in the catalogue from one release to another.
func (p *Planner) PatchSize(base, target digest.Sum) (size int64, known bool) {
	for _, e := range p.byTarget[target.Short()] {
		if e.From == base.Short() && !e.Repair && !e.isSwift() && (!known || e.Patch.Size < size) {
			size, known = e.Patch.Size, true
		}
	}
	return size, known
}
