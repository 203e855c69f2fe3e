package ledger

import (
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/wire"
)

// Memory encodes all that the ledger holds of its records, by each way that leads to one.
func (l *Ledger) Memory() string {
	all := []any{l.meta, l.fleet, l.apps, l.sites, l.tokens, l.claims, l.signOn, l.sessions, l.alerts}
	for _, app := range sorted.Values(l.apps) {
		all = append(all, l.Releases(app))
		for _, pair := range l.sortedPairsOf(app) {
			all = append(all, pair, pair.Share(), pair == l.Pair(pair.Cluster, pair.App), pair.site == l.sites[pair.Cluster])
		}
	}
	return string(wire.Encode(append(all, l.Touched(Change{}))))
}

// AsSent is for tests of what a cluster is told.
var AsSent = asSent
