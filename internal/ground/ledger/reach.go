package ledger

import (
	"slices"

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

// PairsOf lists the pairs of an app that has been deployed, in order of cluster.
func (l *Ledger) PairsOf(app string) []*Pair { return l.sortedPairsOf(l.apps[app]) }
