package board

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// entry is a cell as it was under the lock. Rows are made of entries afterwards, which takes far longer.
type entry struct {
	site   string
	shape  *shape
	report *api.Sighting
	eta    *time.Time
}

func (c *cell) entry(forecast bool) entry {
	e := entry{site: c.site.name, shape: c.shape, report: c.site.report}
	if forecast && c.forecast != nil {
		e.eta = c.forecast.eta
	}
	return e
}

// rowsOf gives entries as a view's caller sees them.
func rowsOf(view status.View, entries []entry) []api.Status {
	rows := make([]api.Status, len(entries))
	for i, e := range entries {
		row := e.shape.row
		row.Cluster, row.ETA = e.site, e.eta
		if e.shape.ownTime {
			row = row.Aged(view.Now())
		} else if e.report != nil {
			row = row.HeardAt(*e.report).Aged(view.Now())
		}
		if row.ETA != nil && row.ETA.Before(view.Now()) {
			row.ETA = new(view.Now())
		}
		row.Verdict.Actions = view.Actions(row)
		if row.Pending != "" && hidesClusters(view.Caller()) {
			hideCanaries(view, &row)
		}
		rows[i] = view.Veiled(row)
	}
	return rows
}

func hidesClusters(caller api.Caller) bool {
	return slices.ContainsFunc(caller.Grants, func(grant api.Grant) bool { return len(grant.Clusters) > 0 })
}

// hideCanaries has the view say again what a row waits for, since the board's words may name any cluster.
func hideCanaries(view status.View, row *api.Status) {
	row.SetWait(api.Wait{Kind: api.WaitUndisclosed, Halted: row.Halted})
	row.Verdict.Cause = row.Pending
	for _, own := range view.Rows([]ledger.Change{{Cluster: row.Cluster, App: row.App}}, false) {
		if own.Desired == row.Desired && own.Pending != "" {
			row.Wait, row.Pending, row.Verdict.Cause = own.Wait, own.Pending, own.Verdict.Cause
		}
	}
}

// Rows gives a page of status.
func (b *Board) Rows(view status.View, search api.Search) (api.Listing[api.Status], error) {
	r, err := b.begin(view, search)
	if err != nil {
		return api.Listing[api.Status]{}, err
	}
	shown := func(s *shape) bool { return search.Shows(s.class.Attention, s.class.Moving()) }
	if search.Order == api.OrderLast {
		return b.last(view, r, shown)
	}
	page := newPage[*cell](search)
	b.mu.RLock()
	for cell := range b.scope(r).cells(shown) {
		page.offer(place{cell.shape.class.Rank(), appOfCell(cell), cell.site.name}, cell)
	}
	b.mu.RUnlock()
	cells := page.listing()
	if !search.NoForecast {
		b.forecast(view, slices.Values(cells.Items))
	}
	return api.Listing[api.Status]{Total: cells.Total, Next: cells.Next, Items: rowsOf(view, b.entries(slices.Values(cells.Items), !search.NoForecast))}, nil
}

// last has only one page, since its order needs every ETA.
func (b *Board) last(view status.View, r request, shown func(*shape) bool) (api.Listing[api.Status], error) {
	if r.App == "" || r.After != "" {
		return api.Listing[api.Status]{}, api.Errorf(api.Invalid, "the order %q needs an app, and has only a first page", api.OrderLast)
	}
	cells := func(yield func(*cell) bool) { b.scope(r).cells(shown)(yield) }
	b.forecast(view, cells)
	entries := b.entries(cells, true)
	slices.SortStableFunc(entries, func(a, b entry) int {
		return api.CompareWaits(a.shape.class, b.shape.class, a.eta, b.eta)
	})
	return api.Listing[api.Status]{Total: len(entries), Items: rowsOf(view, entries[:min(len(entries), limitOf(r.Search))])}, nil
}

// Reach tells when an app's newest generation should run on nearly all its clusters.
func (b *Board) Reach(view status.View, query api.Query) (api.Reach, error) {
	r, err := b.begin(view, api.Search{Query: query})
	if err != nil {
		return api.Reach{}, err
	} else if query.App == "" {
		return api.Reach{}, api.Errorf(api.Invalid, "name an app")
	}
	cells := func(yield func(*cell) bool) { b.scope(r).cells(nil)(yield) }
	b.forecast(view, cells)
	return api.ReachOf(rowsOf(view, b.entries(cells, true))), nil
}

// entries calls cells under the lock.
func (b *Board) entries(cells func(yield func(*cell) bool), forecast bool) (entries []entry) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for cell := range cells {
		entries = append(entries, cell.entry(forecast))
	}
	return entries
}
