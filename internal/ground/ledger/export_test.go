package ledger

import (
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/wire"
)

// Memory encodes all that the ledger holds of its records, by each way that leads to one.
func (l *Ledger) Memory() string {
	all := []any{l.meta, l.fleet, l.apps, l.sites, l.tokens, l.claims, l.signOn, l.sessions}
	for _, app := range sorted.Values(l.apps) {
		for _, pair := range sorted.Values(app.pairs) {
			all = append(all, pair, pair.Share(), pair == l.Pair(pair.Cluster, pair.App), pair.site == l.sites[pair.Cluster])
		}
	}
	return string(wire.Encode(append(all, l.Touched(Change{}))))
}
