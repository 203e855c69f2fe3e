package ledger

import (
	"maps"
	"slices"
	"strings"

	"lodestar/api"
)

// reachOf gives the patterns of the clusters to which a caller may deploy an app.
func reachOf(caller api.Caller, app string) (patterns []string) {
	for _, grant := range caller.Grants {
		if !(api.Caller{Grants: []api.Grant{grant}}).May(api.Deployer, app, "") {
			continue
		}
		if len(grant.Clusters) == 0 {
			return []string{"*"}
		}
		patterns = append(patterns, grant.Clusters...)
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// PairsBehind lists, in order of cluster, an app's pairs whose newest generation is below one. It also counts them all.
func (l *Ledger) PairsBehind(app string, generation uint64) (behind []*Pair, all int) {
	clusters := slices.Collect(maps.Keys(l.apps[app].clusters))
	behind = make([]*Pair, len(clusters))
	each(l, len(clusters), func(i int) {
		if pair := l.sites[clusters[i]].pairs[app]; pair.Steps[len(pair.Steps)-1].Generation < generation {
			behind[i] = pair
		}
	})
	behind = slices.DeleteFunc(behind, func(pair *Pair) bool { return pair == nil })
	slices.SortFunc(behind, func(a, b *Pair) int { return strings.Compare(a.Cluster, b.Cluster) })
	return behind, len(clusters)
}
