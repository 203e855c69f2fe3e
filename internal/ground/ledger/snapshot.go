package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"lodestar/internal/platform/disk"
)

// A snapshot is a Ledger that never changes, so that any goroutine may read it. The rules change
// their records in place, and a snapshot shares none of them: it decodes its own from the key space.
// The loop therefore pays only for noting which keys were written. Successive snapshots share
// each site at which nothing has changed.

// mostRemembered is how many changes a snapshot can tell. A reader that has missed more starts again.
const mostRemembered = 1 << 17

// Mark is a place in the ground's log. It means the same on every replica.
type Mark struct{ Epoch, Index uint64 }

func (m Mark) String() string { return fmt.Sprintf("%d.%d", m.Epoch, m.Index) }

// ParseMark gives the zero Mark, since which everything has changed, for any text that String did not write.
func ParseMark(text string) (m Mark) {
	if _, err := fmt.Sscanf(text, "%d.%d", &m.Epoch, &m.Index); err != nil {
		return Mark{}
	}
	return m
}

// Compare puts the earlier first.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Index, other.Index))
}

// News is what has happened in a ledger since it was last asked.
type News struct {
	// written are keys. It is nil if any may have changed.
	written map[string]bool
	changes map[Change]bool
	// The ledger replaces these, and never changes one, so they are shared.
	fleet   *Fleet
	guesses []dearestGuess
}

// IsNone reports whether a snapshot would take no work.
func (n News) IsNone() bool { return n.written != nil && len(n.written)+len(n.changes) == 0 }

// HasNews reports whether the last snapshot is out of date.
func (l *Ledger) HasNews() bool { return !l.news.IsNone() }

// TakeNews is called between commands. Each result must go to Next, in order.
func (l *Ledger) TakeNews() News {
	news := l.news
	news.fleet, news.guesses = l.fleet, slices.Clip(l.guesses)
	l.news = News{written: map[string]bool{}, changes: map[Change]bool{}}
	return news
}

// timeline is the changes that have led to a snapshot.
type timeline struct {
	mark Mark
	// changes are all those after the index from, the oldest first. Later snapshots append to the same array.
	changes []stampedChange
	from    uint64
}

type stampedChange struct {
	Change
	// index is that of the first snapshot to have had it.
	index uint64
}

// Next makes the snapshot that follows last, which is nil for the first. state is the key space as it
// was when the news was taken, and must last for as long as the result is read. It may run on any goroutine.
func Next(last *Ledger, news News, state disk.Reader, mark Mark) *Ledger {
	next := &Ledger{}
	switch {
	case news.written == nil:
		next.load(state, isFleet)
		next.timeline.from = mark.Index
	case news.IsNone():
		*next = *last
		next.state = state
	default:
		*next = *last
		next.state, next.memo, next.fleet = state, last.memo.inherited(), nil
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(news.written)), isFleet)
		next.unshare(keys)
		next.reload(keys)
		next.timeline.add(news.changes, mark.Index)
	}
	if next.timeline.mark.Epoch != mark.Epoch {
		next.timeline = timeline{from: mark.Index}
	}
	next.fleet, next.guesses, next.timeline.mark = news.fleet, news.guesses, mark
	return next
}

// isFleet reports whether a key is one of those that a Fleet is decoded from.
func isFleet(key string) bool { return strings.HasPrefix(key, fleetKey) }

func (t *timeline) add(changes map[Change]bool, index uint64) {
	if changes[Change{}] || changes[Change{Heard: true}] {
		t.changes, t.from = nil, index
		return
	}
	for _, change := range slices.SortedFunc(maps.Keys(changes), Change.Compare) {
		t.changes = append(t.changes, stampedChange{change, index})
	}
	if excess := len(t.changes) - mostRemembered; excess > 0 {
		t.changes, t.from = t.changes[excess:], t.changes[excess-1].index
	}
}

// unshare copies whatever reloading some keys will change in place.
func (l *Ledger) unshare(keys []string) {
	names := map[string]map[string]bool{sitePrefix: {}, appPrefix: {}}
	moved := map[string]bool{}
	for _, key := range keys {
		kind, name, _ := strings.Cut(key, "/")
		if kind += "/"; names[kind] == nil {
			names[kind] = map[string]bool{}
		}
		if names[kind][name] = true; kind == pairPrefix {
			cluster, app, _ := strings.Cut(name, "/")
			names[sitePrefix][cluster] = true
			if _, stored := l.state.Get(key); stored != (l.Pair(cluster, app) != nil) {
				names[appPrefix][app], moved[app] = true, true
			}
		}
	}
	l.sites = unshared(l.sites, names[sitePrefix], func(site *Site) {
		pairs := make(map[string]*Pair, len(site.pairs))
		for app, pair := range site.pairs {
			pairs[app] = new(*pair)
			pairs[app].site = site
		}
		site.pairs = pairs
	})
	l.apps = unshared(l.apps, names[appPrefix], func(app *App) {
		if moved[app.Name] {
			app.clusters = maps.Clone(app.clusters)
		}
	})
	l.tokens = unshared(l.tokens, names[tokenPrefix], func(*Token) {})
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

// unshared has copies of the named records. deepen is called with each.
func unshared[T any](records map[string]*T, names map[string]bool, deepen func(*T)) map[string]*T {
	if len(names) > 0 {
		records = maps.Clone(records)
	}
	for name := range names {
		if record := records[name]; record != nil {
			records[name] = new(*record)
			deepen(records[name])
		}
	}
	return records
}

// Mark is where in the log a snapshot was taken. It is zero for a ledger that still changes.
func (l *Ledger) Mark() Mark { return l.timeline.mark }

// Changes lists, in order, what may differ from the snapshot that any replica took at a mark. That is the one
// empty Change if it cannot tell.
func (l *Ledger) Changes(mark Mark) []Change {
	t := l.timeline
	if mark == (Mark{}) || mark.Epoch != t.mark.Epoch || mark.Index < t.from || mark.Index > t.mark.Index {
		return []Change{{}}
	}
	changes := map[Change]bool{}
	for _, stamped := range t.changes[sort.Search(len(t.changes), func(i int) bool { return t.changes[i].index > mark.Index }):] {
		changes[stamped.Change] = true
	}
	return Widest(changes)
}

// Since is Changes by rows: it gives the pairs that wait for a wave in place of a change to their app.
func (l *Ledger) Since(mark Mark) []Change {
	changes := map[Change]bool{}
	for _, change := range l.Changes(mark) {
		if !change.IsOfApp() {
			changes[change] = true
			continue
		}
		for _, pair := range l.Touched(change) {
			if slices.ContainsFunc(pair.Steps, func(step Step) bool { return step.Queued }) {
				changes[Change{Cluster: pair.Cluster, App: pair.App}] = true
			}
		}
	}
	return Widest(changes)
}
