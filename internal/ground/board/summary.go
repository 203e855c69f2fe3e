package board

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

// What a summary lists, at most. With more rows under way than mostForecast, it gives no landings.
const (
	mostRollouts = 20
	mostLandings = 30
	mostSilent   = 3
	mostForecast = 500
)

// Summary counts what a search finds, and says what is under way.
func (b *Board) Summary(view status.View, search api.Search) (api.Summary, error) {
	r, err := b.begin(view, search)
	if err != nil {
		return api.Summary{}, err
	}
	summary := b.counts(r)
	summary.Now = view.Now()
	if search.NoForecast || summary.Moving > mostForecast {
		return summary, nil
	}
	moving := func(yield func(*cell) bool) { b.scope(r).cells(func(s *shape) bool { return s.class.Moving() })(yield) }
	b.forecast(view, moving)
	landings := &api.Landings{}
	ahead := slices.DeleteFunc(b.entries(moving, true), func(e entry) bool {
		switch {
		case e.eta == nil:
			landings.Untimed++
		case !e.eta.After(view.Now()):
			landings.Due++
		default:
			return false
		}
		return true
	})
	slices.SortStableFunc(ahead, func(a, b entry) int { return a.eta.Compare(*b.eta) })
	landings.Ahead, landings.Next = len(ahead), rowsOf(view, ahead[:min(len(ahead), mostLandings)])
	summary.Landings = landings
	return summary, nil
}

func (b *Board) counts(r request) api.Summary {
	b.mu.RLock()
	defer b.mu.RUnlock()
	scope, summary := b.scope(r), api.Summary{Tally: api.Tally{States: map[string]int{}}, Rollouts: []api.Progress{}}
	for _, app := range scope.apps {
		before, unfinished := summary.Rows, false
		for shape, cells := range scope.count(app) {
			summary.Add(shape.class, cells)
			unfinished = unfinished || shape.needsForecast() || shape.row.Halted
		}
		if summary.Rows > before {
			summary.Apps++
		}
		if unfinished {
			summary.Rollouts = append(summary.Rollouts, scope.summaryOf(app).Rollouts...)
		}
	}
	slices.SortStableFunc(summary.Rollouts, func(a, b api.Progress) int {
		return cmp.Or(a.Rank()-b.Rank(), min(b.Urgent, 1)-min(a.Urgent, 1), b.Rows-a.Rows)
	})
	summary.Unfinished, summary.Rollouts = len(summary.Rollouts), summary.Rollouts[:min(len(summary.Rollouts), mostRollouts)]
	for _, site := range scope.sites {
		if site.standing == nil {
			continue
		}
		summary.Clusters++
		if site.troubled {
			summary.Troubled++
		}
		if site.silent {
			summary.Silent++
			if summary.Silent <= mostSilent {
				summary.SomeSilent = append(summary.SomeSilent, site.name)
			}
		}
	}
	return summary
}

func (s *scope) summaryOf(a *app) api.AppSummary {
	summary := api.AppSummary{App: a.name}
	for shape, cells := range s.count(a) {
		desired := shape.row.Desired
		if summary.Rows == 0 || desired.Generation > summary.Generation {
			summary.Generation, summary.Version, summary.Team = desired.Generation, desired.Version, shape.row.Team
		}
		summary.Add(shape.class, cells)
		summary.Rollouts = api.AddProgress(summary.Rollouts, shape.row, cells)
	}
	summary.Rollouts = slices.DeleteFunc(summary.Rollouts, api.Progress.Settled)
	return summary
}

// Apps gives a page of the apps, each with its rows counted.
func (b *Board) Apps(view status.View, search api.Search) (api.Listing[api.AppSummary], error) {
	r, err := b.begin(view, search)
	if err != nil {
		return api.Listing[api.AppSummary]{}, err
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	scope, page := b.scope(r), newPage[api.AppSummary](search)
	for _, app := range scope.apps {
		if summary := scope.summaryOf(app); summary.Rows > 0 && search.Shows(summary.Attention > 0, summary.Moving > 0) {
			summary.Rollouts = summary.Rollouts[:min(len(summary.Rollouts), mostRollouts)]
			page.offer(place{rank: summary.Rank(), app: app.name}, summary)
		}
	}
	return page.listing(), nil
}

// Clusters gives a page of the clusters, each with its rows counted.
func (b *Board) Clusters(view status.View, search api.Search) (api.Listing[api.ClusterSummary], error) {
	r, err := b.begin(view, search)
	if err != nil {
		return api.Listing[api.ClusterSummary]{}, err
	}
	listing := b.clusters(r)
	for i, item := range listing.Items {
		// The view may be from just before the cluster was added.
		if whole, _ := view.Clusters(api.Targets{Clusters: []string{item.Name}}); len(whole) == 1 {
			listing.Items[i].Cluster = whole[0]
		}
	}
	return listing, nil
}

func (b *Board) clusters(r request) api.Listing[api.ClusterSummary] {
	b.mu.RLock()
	defer b.mu.RUnlock()
	scope, page := b.scope(r), newPage[api.ClusterSummary](r.Search)
	attention, moving := make([]bool, len(b.sites)), make([]bool, len(b.sites))
	for cell := range scope.cells(func(s *shape) bool { return s.class.Attention || s.class.Moving() }) {
		at := cell.site.index
		attention[at], moving[at] = attention[at] || cell.shape.class.Attention, moving[at] || cell.shape.class.Moving()
	}
	for _, site := range scope.sites {
		if site.standing == nil {
			continue
		}
		if ails := attention[site.index] || site.standing.Rank() == 0; r.Shows(ails, moving[site.index]) {
			rank := api.Rank(ails, moving[site.index])
			page.offer(place{rank: rank, site: site.name}, api.ClusterSummary{Cluster: api.Cluster{Name: site.name, Labels: site.standing.Labels}, Tally: api.Tally{States: map[string]int{}}})
		}
	}
	listing, tallies := page.listing(), map[string]*api.Tally{}
	r.targets = []string{}
	for i, item := range listing.Items {
		r.targets, tallies[item.Name] = append(r.targets, item.Name), &listing.Items[i].Tally
	}
	for cell := range b.scope(r).cells(nil) {
		tallies[cell.site.name].Add(cell.shape.class, 1)
	}
	return listing
}
