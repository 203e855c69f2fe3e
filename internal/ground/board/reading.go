package board

import (
	"maps"
	"reflect"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// sitesTogether bounds the rows that have been read, and are not yet on the board.
const sitesTogether = 2048

// reading is what a view says of one site.
type reading struct {
	site *site
	// whole asks for every row. Otherwise the open ones are read, and those of apps.
	whole bool
	apps  []string

	record   *ledger.Site
	standing *api.Cluster
	report   *api.Sighting
	// heard is set if report differs from the site's.
	heard bool
	// shown are the apps that have a row, in order, and changed those rows that differ from the board's.
	shown   []string
	changed []shape
}

// readAll brings some sites up to a view. After a release to all, that would take one core for seconds, and every reader would wait.
func (b *Board) readAll(view status.View, readings []reading) {
	crew := status.NewCrew(view)
	for some := range slices.Chunk(readings, sitesTogether) {
		crew.Each(len(some), func(view status.View, i int) { some[i].read(view) })
		for i := range some {
			b.take(&some[i])
			some[i] = reading{}
		}
	}
}

// read changes nothing on the board.
func (r *reading) read(view status.View) {
	r.record = view.Ledger.Site(r.site.name)
	r.standing, r.report = view.Standing(r.site.name)
	if r.report != nil {
		r.report.AgeSeconds = 0
	}
	r.heard = !reflect.DeepEqual(r.report, r.site.report)
	for _, row := range r.rows(view) {
		r.shown = append(r.shown, row.App)
		next := shapeOf(row, r.report)
		if at, known := find(r.site.cells, row.App, appOfCell); !known || !r.site.cells[at].shape.equals(&next) {
			r.changed = append(r.changed, next)
		}
	}
}

func (r *reading) rows(view status.View) []api.Status {
	if r.whole {
		rows, _ := view.Status(api.Query{Targets: api.Targets{Clusters: []string{r.site.name}}, NoForecast: true}) // The fleet has the site.
		return rows
	}
	for _, cell := range r.site.cells {
		if cell.shape.isOpen() {
			r.apps = append(r.apps, appOfCell(cell))
		}
	}
	slices.Sort(r.apps)
	r.apps = slices.Compact(r.apps)
	keys := make([]ledger.Change, len(r.apps))
	for i, app := range r.apps {
		keys[i] = ledger.Change{Cluster: r.site.name, App: app}
	}
	rows := view.Rows(keys, false)
	slices.SortFunc(rows, api.CompareRows)
	return rows
}

func (b *Board) take(r *reading) {
	site, standing := r.site, r.standing
	if site.standing != nil && standing != nil && !maps.Equal(site.standing.Labels, standing.Labels) {
		b.relabelled = b.tick
	}
	site.record, site.standing = r.record, standing
	site.troubled, site.silent = standing != nil && standing.Troubled(), standing != nil && standing.Silent()
	if r.heard {
		site.report, site.heard, site.changed, b.changed = r.report, b.tick, b.tick, b.tick
	}
	for _, next := range r.changed {
		b.setRow(site, next)
	}
	if !r.whole && len(r.apps) == len(r.shown) {
		return
	}
	b.dropRows(site, func(app string) bool {
		_, asked := slices.BinarySearch(r.apps, app)
		_, stays := slices.BinarySearch(r.shown, app)
		return !stays && (asked || r.whole)
	})
}
