package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Past mostGists all are forgotten. So is one that has seen mostSeen releases.
const mostGists, mostSeen = 64, 1 << 16

// gist is what each deploy asks of all its app's pairs. It follows their changes, so that a deploy to one shop need not look at every shop.
type gist struct {
	// troubled are the clusters on which a recent step may have failed.
	troubled map[string]bool
	// seen has every release that a pair holds, and perhaps some that none does any more.
	seen map[digest.Sum]bool
	// stale are the clusters whose records have changed since.
	stale map[string]bool
}

// gistOf is called with the memo locked.
func gistOf(l *Ledger, app *App) *gist {
	m := l.memo
	takeHeard(l)
	g := m.gists[app.Name]
	if g == nil || len(g.seen) > mostSeen {
		if len(m.gists) == mostGists {
			clear(m.gists)
		}
		g = &gist{troubled: map[string]bool{}, seen: map[digest.Sum]bool{}, stale: map[string]bool{}}
		maps.Copy(g.stale, app.clusters)
		m.gists[app.Name] = g
	}
	if len(g.stale) > 0 {
		g.refresh(l, app.Name)
	}
	return g
}

// takeHeard marks the pairs that a site's own record may have troubled, or ceased to. Only an app that it shows rolling out can be reverting.
func takeHeard(l *Ledger) {
	m := l.memo
	if len(m.heard) == 0 {
		return
	}
	for _, g := range m.gists {
		for cluster := range g.troubled {
			if m.heard[cluster] {
				g.stale[cluster] = true
			}
		}
	}
	for cluster := range m.heard {
		apps := cmp.Or(l.sites[cluster], &Site{}).Report.Apps
		for i := range apps {
			if apps[i].State == message.RollingOut && m.gists[apps[i].App] != nil {
				m.gists[apps[i].App].stale[cluster] = true
			}
		}
	}
	m.heard = map[string]bool{}
}

// refresh reads the stale pairs on several cores. After a release to all, that is every one, and the next deploy waits.
func (g *gist) refresh(l *Ledger, app string) {
	clusters := slices.Collect(maps.Keys(g.stale))
	troubled, unseen := make([]bool, len(clusters)), make([][]digest.Sum, len(clusters))
	each(l, len(clusters), func(i int) {
		pair := l.Pair(clusters[i], app)
		if pair == nil {
			return
		}
		troubled[i] = slices.ContainsFunc(lastOf(pair.Steps, failureMemory), func(step Step) bool {
			return step.Outcome.State == message.Failed || step.Doubt == ailing || pair.reverts(step)
		})
		for _, holding := range pair.Holdings {
			if !g.seen[holding.Release] {
				unseen[i] = append(unseen[i], holding.Release)
			}
		}
	})
	for i, cluster := range clusters {
		delete(g.troubled, cluster)
		if troubled[i] {
			g.troubled[cluster] = true
		}
		for _, release := range unseen[i] {
			g.seen[release] = true
		}
	}
	g.stale = map[string]bool{}
}

// troubledPairs lists those of an app on which a recent step may have failed, in order of cluster.
func troubledPairs(l *Ledger, app *App) (pairs []*Pair) {
	l.memo.Lock()
	defer l.memo.Unlock()
	for _, cluster := range slices.Sorted(maps.Keys(gistOf(l, app).troubled)) {
		pairs = append(pairs, l.Pair(cluster, app.Name))
	}
	return pairs
}

// mayBeHeld is false only if none of an app's pairs holds a release.
func mayBeHeld(l *Ledger, app *App, release digest.Sum) bool {
	l.memo.Lock()
	defer l.memo.Unlock()
	return gistOf(l, app).seen[release]
}
