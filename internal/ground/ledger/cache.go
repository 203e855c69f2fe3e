package ledger

import (
	"maps"
	"strings"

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
		{fleetKey, func(_ string, data []byte) { l.fleet = read[Fleet](data).indexed() }},
		{signOnKey, func(string, []byte) { l.loadSignOn() }},
		{appPrefix, func(name string, data []byte) {
			replace(l.apps, name, data, func(next, last *App) { next.pairs = orEmpty(last.pairs) })
		}},
		{sitePrefix, func(name string, data []byte) {
			replace(l.sites, name, data, func(next, last *Site) { next.pairs = orEmpty(last.pairs) })
		}},
		{pairPrefix, func(name string, data []byte) { l.takePair(name, data, stale) }},
		{tokenPrefix, func(name string, data []byte) { replace(l.tokens, name, data, func(_, _ *Token) {}) }},
		{claimPrefix, l.takeClaims},
		{sessionPrefix, l.takeSession},
	}
}

// Load implements replica.Machine.
func (l *Ledger) Load(state disk.Reader) {
	if err := CheckFormat(state); err != nil {
		panic(err)
	}
	*l = Ledger{
		state: state, changed: l.changed, Refer: l.Refer, deciding: l.deciding,
		apps: map[string]*App{}, sites: map[string]*Site{}, tokens: map[string]*Token{}, claims: map[string][]claim{}, sessions: map[digest.Sum]*Session{},
	}
	for _, c := range l.caches(func(string) bool { return true }) {
		state.Scan(c.prefix, func(key string, data []byte) bool {
			c.take(key[len(c.prefix):], data)
			return true
		})
	}
	l.note(Change{})
}

// reload makes the memory match the key space again, where only the keys of some writes may differ.
func (l *Ledger) reload(writes []write) {
	written := make(map[string]bool, len(writes))
	for _, w := range writes {
		written[w.Key] = true
		l.digest.touch(w.Key)
	}
	for _, c := range l.caches(func(key string) bool { return written[key] }) {
		for _, w := range writes {
			if name, ok := strings.CutPrefix(w.Key, c.prefix); ok {
				data, _ := l.state.Get(w.Key)
				c.take(name, data)
			}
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

func orEmpty(pairs map[string]*Pair) map[string]*Pair {
	if pairs == nil {
		return map[string]*Pair{}
	}
	return pairs
}

func (l *Ledger) takePair(name string, data []byte, stale func(key string) bool) {
	cluster, app, _ := strings.Cut(name, "/")
	if site := l.sites[cluster]; site != nil {
		replace(site.pairs, app, data, func(next, last *Pair) {
			l.loadPages(next, last, stale)
			if next.rewrites = last.rewrites; last.purges.below <= next.Steps[0].Generation {
				next.purges = last.purges
			}
		})
	}
	if pair := l.Pair(cluster, app); pair != nil {
		l.index(pair)
	} else if l.apps[app] != nil {
		delete(l.apps[app].pairs, cluster)
	}
}

func (l *Ledger) takeClaims(app string, data []byte) {
	if delete(l.claims, app); data != nil {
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
