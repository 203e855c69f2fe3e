package ledger

import (
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
)

// cache is one kind of record that is held in memory too.
type cache struct {
	prefix string
	// take replaces the copy of the record whose key ends with name. data is nil if there is none.
	take func(name string, data []byte)
}

// caches lists each kind after those that it refers to. stale says which pages must be read again.
func (l *Ledger) caches(stale func(key string) bool) []cache {
	return []cache{
		{metaKey, func(string, []byte) { l.meta, _ = get[meta](l.state, metaKey) }},
		{fleetKey, l.takeFleet},
		{signOnKey, func(string, []byte) { l.loadSignOn() }},
		{appPrefix, func(name string, data []byte) {
			replace(l.apps, name, data, func(next, last *App) { next.clusters = orEmpty(last.clusters) })
		}},
		{sitePrefix, func(name string, data []byte) {
			replace(l.sites, name, data, func(next, last *Site) { next.pairs, next.frozen = orEmpty(last.pairs), last.frozen })
		}},
		{calendarPrefix, l.takeCalendar},
		{pairPrefix, func(name string, data []byte) { l.takePair(name, data, stale) }},
		{tokenPrefix, func(name string, data []byte) { replace(l.tokens, name, data, func(_, _ *Token) {}) }},
		{claimPrefix, l.takeClaims},
		{sessionPrefix, l.takeSession},
		{alertPrefix, l.takeAlert},
	}
}

// Load implements replica.Machine.
func (l *Ledger) Load(state disk.Reader) {
	if err := CheckFormat(state); err != nil {
		panic(err)
	}
	l.load(state, func(string) bool { return false })
	l.note(Change{})
}

// load leaves out the kinds of record whose prefixes skipped picks.
func (l *Ledger) load(state disk.Reader, skipped func(prefix string) bool) {
	*l = Ledger{
		state: state, changed: l.changed, Refer: l.Refer, deciding: l.deciding, lossy: l.lossy, memo: newMemo(),
		apps: map[string]*App{}, sites: map[string]*Site{}, tokens: map[string]*Token{}, claims: map[string][]claim{},
		sessions: map[digest.Sum]*Session{}, alerts: map[string]*api.Alert{},
	}
	for _, c := range l.caches(func(string) bool { return true }) {
		if !skipped(c.prefix) {
			state.Scan(c.prefix, func(key string, data []byte) bool {
				c.take(key[len(c.prefix):], data)
				return true
			})
		}
	}
}

// reload makes the memory match the key space again, where only some keys may differ. They are in order.
func (l *Ledger) reload(keys []string) {
	for _, key := range keys {
		l.memo.forget(key)
	}
	for _, c := range l.caches(func(key string) bool { return among(keys, key) }) {
		first, _ := slices.BinarySearch(keys, c.prefix)
		for _, key := range keys[first:] {
			name, ok := strings.CutPrefix(key, c.prefix)
			if !ok {
				break
			}
			data, _ := l.state.Get(key)
			c.take(name, data)
		}
	}
}

// replace keeps a record's address, since others point to it. carry copies what is not stored.
func replace[T any](records map[string]*T, name string, data []byte, carry func(next, last *T)) {
	if data == nil {
		delete(records, name)
		return
	}
	if records[name] == nil {
		records[name] = new(T)
	}
	next := read[T](data)
	carry(&next, records[name])
	*records[name] = next
}

func orEmpty[T any](index map[string]T) map[string]T {
	if index == nil {
		return map[string]T{}
	}
	return index
}

func (l *Ledger) takePair(name string, data []byte, stale func(key string) bool) {
	cluster, app, _ := strings.Cut(name, "/")
	if site := l.sites[cluster]; site != nil {
		replace(site.pairs, app, data, func(next, last *Pair) {
			l.loadPages(next, last, stale)
			next.rewrites = last.rewrites
			if last.purges.below <= next.Steps[0].Generation {
				next.purges = last.purges
			}
		})
	}
	if pair := l.Pair(cluster, app); pair != nil {
		l.index(pair)
	} else if l.apps[app] != nil && l.apps[app].clusters[cluster] {
		delete(l.apps[app].clusters, cluster)
	}
}

func (l *Ledger) takeClaims(app string, data []byte) {
	delete(l.claims, app)
	if data != nil {
		l.claims[app] = read[[]claim](data)
	}
}

func (l *Ledger) takeSession(name string, data []byte) {
	if data == nil {
		maps.DeleteFunc(l.sessions, func(hash digest.Sum, _ *Session) bool { return hash.String() == name })
		return
	}
	session := read[Session](data)
	l.sessions[session.Hash] = &session
}

func (l *Ledger) takeAlert(key string, data []byte) {
	delete(l.alerts, key)
	if data != nil {
		l.alerts[key] = new(read[api.Alert](data))
	}
}
