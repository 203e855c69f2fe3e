package ledger

import (
	"maps"
	"slices"

	"lodestar/internal/protocol/message"
)

// mostTroubledApps bounds the apps whose troubles are followed, since each report costs a little for each.
const mostTroubledApps = 64

// troubles are the clusters on which a recent step of one app may have failed. Each deploy's answer
// asks about them, and one to a single shop must not look at every shop.
type troubles struct {
	clusters map[string]bool
	// stale are the clusters whose records have changed since.
	stale map[string]bool
}

func mayHaveFailed(pair *Pair) bool {
	return pair != nil && slices.ContainsFunc(lastOf(pair.Steps, failureMemory), func(step Step) bool {
		return step.Outcome.State == message.Failed || step.Doubt == ailing || pair.reverts(step)
	})
}

// troubledPairs lists those of an app for which mayHaveFailed holds, in order of cluster.
func troubledPairs(l *Ledger, app *App) (pairs []*Pair) {
	m := l.memo
	m.Lock()
	defer m.Unlock()
	t := m.troubles[app.Name]
	if t == nil {
		if len(m.troubles) == mostTroubledApps {
			clear(m.troubles)
		}
		t = &troubles{clusters: map[string]bool{}, stale: app.clusters}
		m.troubles[app.Name] = t
	}
	for cluster := range t.stale {
		delete(t.clusters, cluster)
		if mayHaveFailed(l.Pair(cluster, app.Name)) {
			t.clusters[cluster] = true
		}
	}
	t.stale = map[string]bool{}
	for _, cluster := range slices.Sorted(maps.Keys(t.clusters)) {
		pairs = append(pairs, l.Pair(cluster, app.Name))
	}
	return pairs
}
