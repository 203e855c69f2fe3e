package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Change names what a command touched:
//
//	Cluster and App    one pair
//	Cluster            the site and all its pairs
//	Cluster and Heard  the site, in a way that bears on no pair but for when it was last heard
//	App                its claims, or what its later waves wait for; nothing that a site is sent
//	Heard              the fleet's charter, in a way that bears on no site's records
//	nothing            everything
type Change struct {
	Cluster string `cbor:"1,keyasint,omitempty"`
	App     string `cbor:"2,keyasint,omitempty"`
	Heard   bool   `cbor:"3,keyasint,omitempty"`
}

// IsOfApp reports whether the change names an app and no cluster.
func (c Change) IsOfApp() bool { return c.Cluster == "" && c.App != "" }

// Compare orders changes by cluster, and then by app.
func (c Change) Compare(other Change) int {
	order := cmp.Or(cmp.Compare(c.Cluster, other.Cluster), cmp.Compare(c.App, other.App))
	switch {
	case order != 0, c.Heard == other.Heard:
		return order
	case c.Heard:
		return 1
	}
	return -1
}

// Widest lists some changes in order, without those that a wider one covers.
func Widest(changes map[Change]bool) []Change {
	if changes[Change{}] {
		return []Change{{}}
	}
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(changes), Change.Compare), func(c Change) bool {
		return c != Change{Cluster: c.Cluster} && changes[Change{Cluster: c.Cluster}]
	})
}

// Touched lists the pairs that a change covers, in order.
func (l *Ledger) Touched(change Change) (pairs []*Pair) {
	switch site := l.sites[change.Cluster]; {
	case change.IsOfApp():
		if app := l.apps[change.App]; app != nil {
			pairs = l.sortedPairsOf(app)
		}
	case change.Heard:
	case change.Cluster == "":
		for _, site := range l.Sites() {
			pairs = append(pairs, site.Pairs()...)
		}
	case site == nil:
	case change.App == "":
		pairs = site.Pairs()
	case site.pairs[change.App] != nil:
		pairs = append(pairs, site.pairs[change.App])
	}
	return pairs
}

// note tells the ledger's watcher of a change, once that has been committed.
func (l *Ledger) note(change Change) {
	if l.deciding != nil {
		l.deciding.note(change)
		return
	}
	if l.news.changes != nil {
		l.news.changes[change] = true
	}
	l.changed(change)
}

// wrote is told of each key that is written, even on trial.
func (l *Ledger) wrote(key string) {
	l.memo.forget(key)
	l.written = true
	if l.news.written != nil && (isInPlay(key) || strings.HasPrefix(key, generationPrefix)) {
		l.news.written[key] = true
	}
	if l.unhashed != nil && isInPlay(key) {
		l.unhashed[key] = true
	}
}
