package ledger

import (
	"bytes"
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
	// read decodes the record whose key ends with name, and may run beside other reads. take then replaces
	// the copy in memory. data is nil if there is no record.
	read func(name string, data []byte) (take func())
}

// few is the read of a kind that has few records, which leaves all to its take.
func few(take func(name string, data []byte)) func(string, []byte) func() {
	return func(name string, data []byte) func() { return func() { take(name, data) } }
}

// many is the read of a kind that one command may write thousands of.
func many[T any](take func(name string, next *T)) func(string, []byte) func() {
	return func(name string, data []byte) func() {
		next := readAny[T](data)
		return func() { take(name, next) }
	}
}

func readAny[T any](data []byte) *T {
	if data == nil {
		return nil
	}
	return new(read[T](data))
}

// caches lists each kind after those that it refers to. stale says which pages must be read again.
func (l *Ledger) caches(stale func(key string) bool) []cache {
	return []cache{
		{strayKey, few(func(_ string, data []byte) { l.strayed = data != nil })},
		{metaKey, few(func(string, []byte) { l.meta, _ = get[meta](l.state, metaKey) })},
		{fleetKey, few(l.takeFleet)},
		{signOnKey, few(func(string, []byte) { l.loadSignOn() })},
		{appPrefix, many(func(name string, app *App) {
			replace(l.apps, name, app, func(next, last *App) { next.clusters = orEmpty(last.clusters) })
		})},
		{sitePrefix, many(func(name string, site *Site) {
			replace(l.sites, name, site, func(next, last *Site) {
				next.pairs, next.frozen, next.thawed = orEmpty(last.pairs), last.frozen, last.thawed
			})
		})},
		{calendarPrefix, few(l.takeCalendar)},
		{pairPrefix, many(func(name string, pair *Pair) { l.takePair(name, pair, stale) })},
		{tokenPrefix, many(func(name string, token *Token) { replace(l.tokens, name, token, func(_, _ *Token) {}) })},
		{claimPrefix, few(l.takeClaims)},
		{sessionPrefix, few(l.takeSession)},
		{alertPrefix, few(l.takeAlert)},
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
		state: state, changed: l.changed, Refer: l.Refer, Each: l.Each, deciding: l.deciding, lossy: l.lossy, memo: newMemo(),
		apps: map[string]*App{}, sites: map[string]*Site{}, tokens: map[string]*Token{}, claims: map[string][]claim{},
		sessions: map[digest.Sum]*Session{}, alerts: map[string]*api.Alert{},
	}
	for _, c := range l.caches(func(string) bool { return true }) {
		if skipped(c.prefix) {
			continue
		} else if c.prefix == pairPrefix {
			loadPairs(l)
			continue
		}
		var keys []string
		var data [][]byte
		stored := func(i int) []byte { return data[i] }
		state.Scan(c.prefix, func(key string, value []byte) bool {
			keys, data = append(keys, key), append(data, bytes.Clone(value))
			if len(keys) == readTogether {
				c.takeAll(l, keys, stored)
				keys, data = nil, nil
			}
			return true
		})
		c.takeAll(l, keys, stored)
	}
}

// reload makes the memory match the key space again, where only some keys may differ. They are in order.
func (l *Ledger) reload(keys []string) {
	reloadFrom(l, keys, func(i int) []byte {
		data, _ := l.state.Get(keys[i])
		return data
	})
}

// reloadFrom is given each key's record, or nil, by its place. stored may be called on several cores.
func reloadFrom(l *Ledger, keys []string, stored func(int) []byte) {
	for _, key := range keys {
		l.memo.forget(key)
	}
	for _, c := range l.caches(func(key string) bool { return among(keys, key) }) {
		first, _ := slices.BinarySearch(keys, c.prefix)
		end := first
		for end < len(keys) && strings.HasPrefix(keys[end], c.prefix) {
			end++
		}
		for ; first < end; first += readTogether {
			c.takeAll(l, keys[first:min(first+readTogether, end)], func(i int) []byte { return stored(first + i) })
		}
	}
}

// readTogether bounds the records that are in memory twice.
const readTogether = 1024

func (c cache) takeAll(l *Ledger, keys []string, stored func(int) []byte) {
	takes := make([]func(), len(keys))
	each(l, len(keys), func(i int) { takes[i] = c.read(keys[i][len(c.prefix):], stored(i)) })
	for _, take := range takes {
		take()
	}
}

// replace keeps a record's address, since others point to it. carry copies what is not stored.
func replace[T any](records map[string]*T, name string, next *T, carry func(next, last *T)) {
	if next == nil {
		delete(records, name)
		return
	}
	if records[name] == nil {
		records[name] = new(T)
	}
	carry(next, records[name])
	*records[name] = *next
}

func orEmpty[T any](index map[string]T) map[string]T {
	if index == nil {
		return map[string]T{}
	}
	return index
}

func (l *Ledger) takePair(name string, stored *Pair, stale func(key string) bool) {
	cluster, app, _ := strings.Cut(name, "/")
	if site := l.sites[cluster]; site != nil {
		replace(site.pairs, app, stored, func(next, last *Pair) {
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
