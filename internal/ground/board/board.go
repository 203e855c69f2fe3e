// Package board keeps a replica's copy of every row of status, so that summaries, pages and
// watches cost what they show and not what the fleet holds. Each read first brings the copy up to
// the reader's view, at a cost that follows what has changed. It stores nothing on disk.
package board

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// reviewed is how many sites and open rows are read again each second, since time alone changes them.
const reviewed = 4000

// Board may be used by many goroutines at once.
type Board struct {
	// id tells this board's ticks from another's.
	id string

	mu   sync.RWMutex
	mark ledger.Mark
	// since lists the changes that led to mark. droppedAt is the last mark at which a row may have gone.
	since     func(ledger.Mark) []ledger.Change
	droppedAt ledger.Mark
	// tick counts the board's changes. Whatever changes is stamped with it.
	tick uint64
	// sites and apps are in order of name.
	sites []*site
	apps  []*app
	// changed, dropped and relabelled are the ticks at which any site last changed, a row went, and a site's labels changed.
	changed, dropped, relabelled uint64
	// open counts the open cells. They were last reviewed at a time, up to sites[nextReview].
	open       int
	reviewedAt time.Time
	nextReview int
}

// New makes an empty board. No other may have its id, even after a restart.
func New(id string) *Board { return &Board{id: id} }

type site struct {
	name string
	// index is its place in Board.sites.
	index int
	// cells are in order of app.
	cells []*cell
	// record is the ledger's, as of which the cells were last read. A snapshot shares it for as long as nothing there changes.
	record *ledger.Site
	// standing is nil for a relay or the ground.
	standing *api.Cluster
	// troubled and silent are the standing's. Every summary counts them, and would wait for memory at each site.
	troubled, silent bool
	// report is the sighting that its rows share, with no age. It is replaced, never changed.
	report *api.Sighting
	// heard is the tick at which report last changed, and changed that at which anything here did.
	heard, changed uint64
}

type app struct {
	name string
	// cells are in order of site.
	cells []*cell
	// shapes are those that the cells have, the newest last.
	shapes []*shape
	// changed is the tick at which a cell or its forecast last changed, and dropped that at which one went.
	changed, dropped uint64
}

// cell is one row.
type cell struct {
	site    *site
	shape   *shape
	changed uint64
	// forecast is nil until somebody asks, and once the row has settled.
	forecast *forecast
}

// shape is a row without its cluster, ETA, actions, age, and the time that it shares with its site.
// An app's rows on 2,000 sites have only a few. Nothing but cells ever changes.
type shape struct {
	row   api.Status
	class api.Class
	// ownTime is set if the row rests on another report than its site's last.
	ownTime bool
	cells   int
}

// isOpen reports whether a row can change while its own record does not: with time, a relay's silence, or another app.
func (s *shape) isOpen() bool { return !s.class.Done || s.ownTime || s.row.Observed.Reason != "" }

func find[T any](list []T, name string, nameOf func(T) string) (int, bool) {
	return slices.BinarySearchFunc(list, name, func(item T, name string) int { return strings.Compare(nameOf(item), name) })
}

func siteName(s *site) string   { return s.name }
func appName(a *app) string     { return a.name }
func appOfCell(c *cell) string  { return c.shape.row.App }
func siteOfCell(c *cell) string { return c.site.name }

func named[T any](list []*T, name string, nameOf func(*T) string) *T {
	if at, found := find(list, name, nameOf); found {
		return list[at]
	}
	return nil
}

// Advance brings the board up to a view, unless it is further already.
func (b *Board) Advance(view status.View) {
	// A view that is behind the board must change nothing, even by its clock.
	due := func() bool {
		order := view.Ledger.Mark().Compare(b.mark)
		return order > 0 || order == 0 && b.isReviewDue(view.Now())
	}
	b.mu.RLock()
	current := !due()
	b.mu.RUnlock()
	if current {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !due() {
		return
	}
	view = view.Unrestricted()
	b.tick++
	if view.Ledger.Mark() != b.mark {
		changes := view.Ledger.Since(b.mark)
		b.follow(view, changes)
		b.mark, b.since = view.Ledger.Mark(), view.Ledger.Since
		if b.dropped == b.tick || slices.Contains(changes, ledger.Change{}) {
			b.droppedAt = b.mark
		}
	}
	if b.isReviewDue(view.Now()) {
		b.review(view)
		b.reviewedAt = view.Now()
	}
}

// isReviewDue tells a clock that was put back from a view that has waited for its turn.
func (b *Board) isReviewDue(now time.Time) bool {
	return now.After(b.reviewedAt) || b.reviewedAt.Sub(now) > time.Minute
}

func (b *Board) follow(view status.View, changes []ledger.Change) {
	var readings []reading
	if slices.Contains(changes, ledger.Change{}) {
		names, _ := view.Select(api.Query{}) // It refuses only targets.
		b.setSites(names)
		for _, site := range b.sites {
			readings = append(readings, reading{site: site, whole: site.record != view.Ledger.Site(site.name)})
		}
		b.readAll(view, readings)
		return
	}
	whole, apps := map[string]bool{}, map[string][]string{}
	for _, change := range changes {
		whole[change.Cluster] = whole[change.Cluster] || change.App == "" && !change.Heard
		if change.App != "" {
			apps[change.Cluster] = append(apps[change.Cluster], change.App)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(whole)) {
		if site := named(b.sites, name, siteName); site != nil {
			readings = append(readings, reading{site: site, whole: whole[name], apps: apps[name]})
			site.changed, b.changed = b.tick, b.tick
		}
	}
	b.readAll(view, readings)
}

// setSites keeps the cells of the sites that stay.
func (b *Board) setSites(names []string) {
	sites := make([]*site, len(names))
	for index, name := range names {
		sites[index] = named(b.sites, name, siteName)
		if sites[index] == nil {
			sites[index] = &site{name: name}
		}
		sites[index].index = index
	}
	for _, old := range b.sites {
		if named(sites, old.name, siteName) == nil {
			b.dropRows(old, func(string) bool { return true })
		}
	}
	b.sites, b.changed = sites, b.tick
}

func (b *Board) review(view status.View) {
	var readings []reading
	for read := 0; read < reviewed && len(readings) < len(b.sites); read++ {
		b.nextReview = (b.nextReview + 1) % len(b.sites)
		site := b.sites[b.nextReview]
		readings = append(readings, reading{site: site})
		for _, cell := range site.cells {
			if cell.shape.isOpen() {
				read++
			}
		}
	}
	b.readAll(view, readings)
}

func (b *Board) dropRows(site *site, gone func(app string) bool) {
	site.cells = slices.DeleteFunc(site.cells, func(c *cell) bool {
		if !gone(appOfCell(c)) {
			return false
		}
		app := named(b.apps, appOfCell(c), appName)
		at, _ := find(app.cells, site.name, siteOfCell)
		app.cells = slices.Delete(app.cells, at, at+1)
		b.count(app, c.shape, -1)
		app.dropped, b.dropped = b.tick, b.tick
		app.changed, site.changed, b.changed = b.tick, b.tick, b.tick
		return true
	})
}

func (b *Board) setRow(site *site, next shape) {
	at, known := find(site.cells, next.row.App, appOfCell)
	place, exists := find(b.apps, next.row.App, appName)
	if !exists {
		b.apps = slices.Insert(b.apps, place, &app{name: next.row.App})
	}
	app := b.apps[place]
	if !known {
		added := &cell{site: site}
		among, _ := find(app.cells, site.name, siteOfCell)
		site.cells, app.cells = slices.Insert(site.cells, at, added), slices.Insert(app.cells, among, added)
	}
	cell := site.cells[at]
	if known {
		b.count(app, cell.shape, -1)
		cell.outdate(&next)
	}
	cell.shape = app.shared(next)
	b.count(app, cell.shape, 1)
	cell.changed, app.changed, site.changed, b.changed = b.tick, b.tick, b.tick, b.tick
}

func shapeOf(row api.Status, report *api.Sighting) shape {
	row.Cluster, row.ETA, row.Verdict.Actions = "", nil, nil
	own := false
	// share takes out what the site's report says too.
	share := func(taken *time.Time, age *int64, overdue *bool) {
		*age, own = 0, report == nil || !taken.Equal(report.Time) || *overdue != report.Overdue
		if !own {
			*taken, *overdue = time.Time{}, false
		}
	}
	if row.Observed != nil {
		row.Observed = new(*row.Observed)
		share(&row.Observed.Time, &row.Observed.AgeSeconds, &row.Observed.Overdue)
	} else if row.Reported != nil {
		row.Reported = new(*row.Reported)
		share(&row.Reported.Time, &row.Reported.AgeSeconds, &row.Reported.Overdue)
	}
	return shape{row: row, class: row.Class(), ownTime: own}
}

func (s *shape) equals(other *shape) bool {
	return s.class == other.class && s.ownTime == other.ownTime && s.row.Desired == other.row.Desired && reflect.DeepEqual(&s.row, &other.row)
}

// shared finds a shape among the app's latest, or adds it. One that is missed costs only memory.
func (a *app) shared(wanted shape) *shape {
	const searched = 16
	for _, known := range slices.Backward(a.shapes[max(0, len(a.shapes)-searched):]) {
		if known.equals(&wanted) {
			return known
		}
	}
	a.shapes = append(a.shapes, new(wanted))
	return a.shapes[len(a.shapes)-1]
}

func (b *Board) count(a *app, s *shape, cells int) {
	if s.isOpen() {
		b.open += cells
	}
	s.cells += cells
	if s.cells == 0 {
		at := slices.Index(a.shapes, s)
		a.shapes = slices.Delete(a.shapes, at, at+1)
	}
}

// IsAheadOf reports whether the board has changes that a view lacks.
func (b *Board) IsAheadOf(view status.View) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.mark.Compare(view.Ledger.Mark()) > 0
}
