package board

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// Cursor is how far a watcher has got. The zero Cursor has nothing.
type Cursor struct {
	// mark holds on every replica, and tick only on one board.
	mark  ledger.Mark
	board string
	tick  uint64
	// asked is a checksum of the query and the caller's grants, since others would see other rows.
	asked uint32
}

func (c Cursor) String() string { return fmt.Sprintf("%s~%s~%d~%d", c.mark, c.board, c.tick, c.asked) }

// ParseCursor gives the zero Cursor for any text that String did not write.
func ParseCursor(text string) (c Cursor) {
	var mark string
	if _, err := fmt.Sscan(strings.ReplaceAll(text, "~", " "), &mark, &c.board, &c.tick, &c.asked); err != nil {
		return Cursor{}
	}
	c.mark = ledger.ParseMark(mark)
	return c
}

// Watch is what a watcher asks.
type Watch struct {
	api.Query
	Since Cursor
	// Brief is set if the watcher takes Update.Heard. Otherwise it is sent every row of a site that has reported.
	Brief bool
	// Most, unless it is zero, is the most rows and sites that the update may have.
	Most int
}

// ErrMany says that an update would have more than Watch.Most.
var ErrMany = errors.New("the update is large")

func (w Watch) isExceeded(update api.Update, entries []entry) bool {
	return w.Most > 0 && len(entries)+len(update.Heard) > w.Most
}

// Changes gives what has changed since a cursor, or every row where that cannot be told, and the next cursor.
func (b *Board) Changes(view status.View, watch Watch) (api.Update, Cursor, error) {
	r, err := b.begin(view, api.Search{Query: watch.Query})
	if err != nil {
		return api.Update{}, Cursor{}, err
	}
	if !watch.NoForecast {
		b.forecast(view, func(yield func(*cell) bool) { b.scope(r).cells((*shape).needsForecast)(yield) })
	}
	update, entries, next := b.changes(view, r, watch)
	if watch.isExceeded(update, entries) {
		return api.Update{}, Cursor{}, ErrMany
	}
	update.Rows, update.Now = rowsOf(view, entries), view.Now()
	return update, next, nil
}

func (b *Board) changes(view status.View, r request, watch Watch) (update api.Update, entries []entry, next Cursor) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	next = Cursor{mark: b.mark, board: b.id, tick: b.tick, asked: crc32.ChecksumIEEE(fmt.Append(nil, watch.Query, r.caller.Grants))}
	scope, since := b.scope(r), watch.Since
	var differs func(*cell) bool
	switch {
	case since.asked != next.asked:
	case since.board != b.id:
		since.tick, differs = 0, b.differsElsewhere(since.mark)
	case since.tick <= b.tick && !b.hasLost(scope, since.tick):
		differs = func(c *cell) bool {
			return c.changed > since.tick || !watch.NoForecast && c.forecast != nil && c.forecast.moved > since.tick
		}
	}
	update.Whole = differs == nil
	if !update.Whole && since.board == b.id && b.changed <= since.tick {
		scope.apps = slices.DeleteFunc(slices.Clone(scope.apps), func(a *app) bool { return a.changed <= since.tick })
	}
	heard := map[*site]bool{}
	for cell := range scope.cells(nil) {
		reported := !update.Whole && cell.site.heard > since.tick && cell.site.report != nil
		if reported && watch.Brief && !heard[cell.site] {
			heard[cell.site] = true
			update.Heard = append(update.Heard, api.Heard{Cluster: cell.site.name, Time: cell.site.report.Time, Overdue: cell.site.report.Overdue})
		}
		// A row with a time of its own must follow its site's, which the watcher gives to every row there.
		if update.Whole || differs(cell) || reported && watch.Brief == cell.shape.ownTime {
			entries = append(entries, cell.entry(!watch.NoForecast))
		}
		if watch.isExceeded(update, entries) {
			break
		}
	}
	// Such a caller's words come from its view, so it is sent the same rows again once that has caught up.
	if hidesClusters(r.caller) && view.Ledger.Mark() != b.mark && slices.ContainsFunc(entries, func(e entry) bool { return e.shape.row.Queued }) {
		next.mark, next.tick = view.Ledger.Mark(), since.tick
	}
	return update, entries, next
}

// hasLost reports whether a row may have left a scope, which only a whole update can say.
func (b *Board) hasLost(s *scope, since uint64) bool {
	relabelled := len(s.Targets.Labels) > 0 && b.relabelled > since
	return relabelled || b.dropped > since && slices.ContainsFunc(s.apps, func(a *app) bool { return a.dropped > since })
}

// differsElsewhere tells the cells that another board may have had otherwise at a mark. It is nil if any may, or if a row may have gone.
func (b *Board) differsElsewhere(mark ledger.Mark) func(*cell) bool {
	listed := map[ledger.Change]bool{}
	for _, change := range b.since(mark) {
		listed[change] = true
	}
	if listed[ledger.Change{}] || b.droppedAt.Compare(mark) > 0 {
		return nil
	}
	return func(c *cell) bool {
		return c.shape.isOpen() || listed[ledger.Change{Cluster: c.site.name}] || listed[ledger.Change{Cluster: c.site.name, App: appOfCell(c)}]
	}
}

// HasNews reports, with no view, whether a watcher should ask for its changes at once. Others can wait for its pulse.
func (b *Board) HasNews(query api.Query, since Cursor) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	switch {
	case since.board != b.id:
		return true
	case len(query.Targets.Clusters) > 0:
		return slices.ContainsFunc(query.Targets.Clusters, func(name string) bool {
			site := named(b.sites, name, siteName)
			return site == nil || site.changed > since.tick
		})
	case query.App != "":
		app := named(b.apps, query.App, appName)
		return app != nil && app.changed > since.tick
	}
	return b.changed > since.tick
}

// Changed is a number that rises whenever a row or a site changes.
func (b *Board) Changed() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.changed
}
