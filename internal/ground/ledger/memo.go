package ledger

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
)

// A memo that passes one of these bounds is emptied.
const mostMemoGenerations, mostMemoBytes, mostTallies = 8192, 32 << 20, 128

// leastMemoGenerations are kept however large they are. A command may ask for each of them at each of its targets.
const leastMemoGenerations = 16

// memo remembers what costs as much to work out as an app has clusters. No answer depends on
// what it holds. The readers of a snapshot share one, hence the lock.
type memo struct {
	sync.Mutex
	// generations are decoded, by key. Their records came to generationBytes.
	generations     map[string]*Generation
	generationBytes int
	extents         map[string]extent
	// outlines are by the number from which each is the newest.
	outlines map[Rollout]*outline
	// tallies are by the key of their generation.
	tallies map[string]*tally
	// gists are by app.
	gists map[string]*gist
	// heard are the clusters whose own records have changed since any gist was read.
	heard map[string]bool
	// controls are decoded, by key. Every change to a site asks for its own, and most have none.
	controls map[string]heardControls
	// boxed says whether a cluster has any Box, for the same reason.
	boxed map[string]bool
}

func newMemo() *memo {
	return &memo{
		generations: map[string]*Generation{}, extents: map[string]extent{}, tallies: map[string]*tally{}, outlines: map[Rollout]*outline{},
		gists: map[string]*gist{}, heard: map[string]bool{}, controls: map[string]heardControls{}, boxed: map[string]bool{},
	}
}

// inherited is for the next snapshot. It leaves out what changes in place, or has an entry for each site.
func (m *memo) inherited() *memo {
	m.Lock()
	defer m.Unlock()
	next := newMemo()
	next.generations, next.generationBytes, next.extents = maps.Clone(m.generations), m.generationBytes, maps.Clone(m.extents)
	return next
}

// forget must be told of each record that changes, before anything is next asked of the ledger.
func (m *memo) forget(key string) {
	kind, name, _ := strings.Cut(key, "/")
	first, rest, _ := strings.Cut(name, "/")
	switch kind + "/" {
	case generationPrefix:
		delete(m.generations, key)
		delete(m.tallies, key)
		clear(m.outlines)
	case controlsPrefix:
		delete(m.controls, key)
	case boxPrefix:
		delete(m.boxed, first)
	case appPrefix:
		delete(m.extents, name)
	case pairPrefix:
		delete(m.extents, rest)
		m.recount(first, rest)
	case stepPrefix:
		cluster, _, _ := strings.Cut(rest, "/")
		m.recount(cluster, first)
	case sitePrefix:
		m.recount(name, "")
	}
}

// recount marks a cluster in the tallies and gists of one app, or of all.
func (m *memo) recount(cluster, app string) {
	if g := m.gists[app]; g != nil {
		g.stale[cluster] = true
	} else if app == "" && len(m.gists) > 0 {
		m.heard[cluster] = true
	}
	for _, t := range m.tallies {
		if at, targeted := t.places[cluster]; targeted && (app == "" || app == t.app) {
			t.stale[at] = true
		}
	}
}

// Generation reads one of an app's generations.
func (l *Ledger) Generation(app string, number uint64) (Generation, bool) {
	key, m := generationKey(app, number), l.memo
	m.Lock()
	defer m.Unlock()
	if known := m.generations[key]; known != nil {
		return *known, true
	}
	data, ok := l.state.Get(key)
	if !ok {
		return Generation{}, false
	}
	m.generationBytes += len(data)
	if len(m.generations) == mostMemoGenerations || m.generationBytes > mostMemoBytes && len(m.generations) >= leastMemoGenerations {
		m.generations, m.generationBytes = map[string]*Generation{}, len(data)
	}
	m.generations[key] = new(read[Generation](data))
	return *m.generations[key], true
}

func (m *memo) controlsAt(state disk.Reader, key string) heardControls {
	m.Lock()
	defer m.Unlock()
	heard, known := m.controls[key]
	if !known {
		heard, _ = get[heardControls](state, key)
		m.controls[key] = heard
	}
	return heard
}

func (m *memo) hasBoxes(state disk.Reader, cluster string) bool {
	m.Lock()
	defer m.Unlock()
	some, known := m.boxed[cluster]
	if !known {
		state.Scan(boxPrefix+cluster+"/", func(string, []byte) bool {
			some = true
			return false
		})
		m.boxed[cluster] = some
	}
	return some
}

// extent is what an app takes of the ground.
type extent struct {
	releases []digest.Sum
	// held are those of them that some pair has among its holdings.
	held map[digest.Sum]bool
	// largest is the size of the largest release that a cluster is to run.
	largest int64
	// counted is how many of its pairs count against MaxPairs.
	counted int
}

func (l *Ledger) extentOf(app *App) extent {
	l.memo.Lock()
	defer l.memo.Unlock()
	e, known := l.memo.extents[app.Name]
	if !known {
		e = measureExtent(l, app)
		l.memo.extents[app.Name] = e
	}
	return e
}

func measureExtent(l *Ledger, app *App) (e extent) {
	e.held = map[digest.Sum]bool{}
	for pair := range l.pairsOf(app) {
		e.largest = max(e.largest, pair.Steps[len(pair.Steps)-1].Size)
		if pair.counts() {
			e.counted++
		}
		for _, holding := range pair.Holdings {
			if !holding.Gone {
				e.held[holding.Release] = true
			}
		}
	}
	e.releases = slices.AppendSeq(slices.Clone(app.Offered), maps.Keys(e.held))
	for _, parted := range app.Parted {
		e.releases = append(e.releases, parted.Release)
	}
	slices.SortFunc(e.releases, digest.Sum.Compare)
	e.releases = slices.Compact(e.releases)
	return e
}

// Survey readies Releases for the first of some apps, as many as one turn of the loop can take, and gives the rest.
func (l *Ledger) Survey(apps []*App) []*App {
	const mostPairs = 20_000
	for read := 0; read < mostPairs && len(apps) > 0; apps = apps[1:] {
		if _, known := l.memo.extents[apps[0].Name]; !known && l.apps[apps[0].Name] == apps[0] {
			l.extentOf(apps[0])
			read += 1 + len(apps[0].clusters)
		}
	}
	return apps
}

// SurveyAll readies Releases for every app at once, on several cores.
func SurveyAll(l *Ledger) {
	l.memo.Lock()
	defer l.memo.Unlock()
	apps := slices.DeleteFunc(l.Apps(), func(app *App) bool {
		_, known := l.memo.extents[app.Name]
		return known
	})
	extents := make([]extent, len(apps))
	each(l, len(apps), func(i int) { extents[i] = measureExtent(l, apps[i]) })
	for i, app := range apps {
		l.memo.extents[app.Name] = extents[i]
	}
}

// Releases lists those that the ground must keep for an app, in order.
func (l *Ledger) Releases(app *App) []digest.Sum { return l.extentOf(app).releases }

// Keeps reports whether a release is among an app's Releases.
func (l *Ledger) Keeps(app *App, release digest.Sum) bool {
	switch {
	case slices.Contains(app.Offered, release), slices.ContainsFunc(app.Parted, func(p Parted) bool { return p.Release == release }):
		return true
	case !mayBeHeld(l, app, release):
		return false
	}
	_, found := slices.BinarySearchFunc(l.Releases(app), release, digest.Sum.Compare)
	return found
}

// LargestSeen is at least Largest, and costs no look at the pairs.
func (l *Ledger) LargestSeen() int64 { return l.largestSeen }

// Largest is the size of the largest release that any cluster is to run.
func (l *Ledger) Largest() (size int64) {
	for _, app := range l.apps {
		size = max(size, l.extentOf(app).largest)
	}
	return size
}
