package ledger

import (
	"maps"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
)

// A snapshot is a Ledger that never changes, so that any goroutine may read it. The rules change
// their records in place, and a snapshot shares only its loans of them: it decodes its own from the key space.
// The loop therefore pays only for noting which keys were written. Successive snapshots share
// each site at which nothing has changed.

// News is what has happened in a ledger since it was last asked.
type News struct {
	// written are keys. It is nil if any may have changed.
	written map[string]bool
	changes map[Change]bool
	// entries name those that wrote.
	entries []digest.Short
	// The ledger replaces these, and never changes one, so they are shared.
	fleet   *Fleet
	guesses []largestGuess
	loans   map[string]loan
	each    func(count int, work func(int))
}

// IsNone reports whether a snapshot would take no work.
func (n News) IsNone() bool {
	return n.written != nil && len(n.written)+len(n.changes)+len(n.entries) == 0
}

// HasNews reports whether the last snapshot is out of date.
func (l *Ledger) HasNews() bool { return !l.news.IsNone() }

// TakeNews is called between commands. Each result must go to Next, in order.
func (l *Ledger) TakeNews() News {
	news := l.news
	news.fleet, news.guesses, news.each = l.fleet, slices.Clip(l.guesses), l.Each
	news.loans = lend(l, news.written)
	l.news = News{written: map[string]bool{}, changes: map[Change]bool{}}
	return news
}

// Next makes the snapshot that follows last, which is nil for the first. state is the key space as it
// was when the news was taken, and must last for as long as the result is read. It may run on any goroutine.
// mark.Entry is random, and stands in if no entry has written since the ledger was loaded.
func Next(last *Ledger, news News, state disk.Reader, mark Mark) *Ledger {
	next := &Ledger{Each: news.each}
	switch {
	case news.written == nil:
		next.load(state, isFleet)
	case news.IsNone():
		*next = *last
		next.state = state
	default:
		*next = *last
		next.state, next.memo, next.fleet = state, last.memo.inherited(), nil
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(news.written)), isFleet)
		next.unshare(keys)
		next.reload(keys)
	}
	borrow(next, news.loans)
	next.fleet, next.guesses, next.timeline = news.fleet, news.guesses, next.timeline.advanced(news, mark)
	return next
}

// isFleet reports whether a key is one of those that a Fleet is decoded from.
func isFleet(key string) bool { return strings.HasPrefix(key, fleetKey) }

// unshare copies whatever reloading some keys will change in place.
func (l *Ledger) unshare(keys []string) {
	names := map[string]map[string]bool{sitePrefix: {}, appPrefix: {}}
	moved := map[string]bool{}
	for _, key := range keys {
		kind, name, _ := strings.Cut(key, "/")
		kind += "/"
		if names[kind] == nil {
			names[kind] = map[string]bool{}
		}
		if kind == calendarPrefix {
			names[sitePrefix][name] = true
		}
		names[kind][name] = true
		if kind == pairPrefix {
			cluster, app, _ := strings.Cut(name, "/")
			names[sitePrefix][cluster] = true
			if _, stored := l.state.Get(key); stored != (l.Pair(cluster, app) != nil) {
				names[appPrefix][app], moved[app] = true, true
			}
		}
	}
	l.sites = unshared(l, l.sites, names[sitePrefix], func(site *Site) {
		pairs := make(map[string]*Pair, len(site.pairs))
		for app, pair := range site.pairs {
			pairs[app] = new(*pair)
			pairs[app].site = site
		}
		site.pairs = pairs
	})
	l.apps = unshared(l, l.apps, names[appPrefix], func(app *App) {
		if moved[app.Name] {
			app.clusters = maps.Clone(app.clusters)
		}
	})
	l.tokens = unshared(l, l.tokens, names[tokenPrefix], func(*Token) {})
	if names[claimPrefix] != nil {
		l.claims = maps.Clone(l.claims)
	}
	if names[sessionPrefix] != nil {
		l.sessions = maps.Clone(l.sessions)
	}
	if names[alertPrefix] != nil {
		l.alerts = maps.Clone(l.alerts)
	}
}

// unshared has copies of the named records. deepen is called with each, on several cores.
func unshared[T any](l *Ledger, records map[string]*T, names map[string]bool, deepen func(*T)) map[string]*T {
	if len(names) > 0 {
		records = maps.Clone(records)
	}
	var copies []*T
	for name := range names {
		if record := records[name]; record != nil {
			records[name] = new(*record)
			copies = append(copies, records[name])
		}
	}
	each(l, len(copies), func(i int) { deepen(copies[i]) })
	return records
}
