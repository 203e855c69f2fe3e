package ledger

import (
	"maps"
	"slices"
	"strings"
)

// sitesAScan is how many sites' pairs one scan reads.
const sitesAScan = 64

// loadPairs reads them all, after the sites and the apps. A million would take ten seconds on one core, so each
// core takes some sites, and then some apps.
func loadPairs(l *Ledger) {
	var prefixes []string
	for name := range l.sites {
		prefixes = append(prefixes, pairPrefix+name+"/")
	}
	slices.Sort(prefixes)
	shares := slices.Collect(slices.Chunk(prefixes, sitesAScan))
	found := make([]loaded, len(shares))
	each(l, len(shares), func(i int) { found[i] = loadShare(l, shares[i]) })
	apps := slices.Collect(maps.Values(l.apps))
	each(l, len(apps), func(i int) {
		for _, share := range found {
			for _, cluster := range share.clusters[apps[i].Name] {
				apps[i].clusters[cluster] = true
			}
		}
	})
	for _, share := range found {
		l.largestSeen = max(l.largestSeen, share.largest)
	}
}

// loaded is what some sites' pairs add to the rest of the ledger.
type loaded struct {
	// clusters is by app.
	clusters map[string][]string
	largest  int64
}

// loadShare is given the sites' prefixes, in order.
func loadShare(l *Ledger, prefixes []string) loaded {
	share, last := loaded{clusters: map[string][]string{}}, prefixes[len(prefixes)-1]
	l.state.ScanFrom(pairPrefix, prefixes[0], func(key string, data []byte) bool {
		if key > last && !strings.HasPrefix(key, last) {
			return false
		}
		pair := readAny[Pair](data)
		site := l.sites[pair.Cluster]
		if site == nil {
			return true
		}
		l.loadPages(pair, &Pair{}, func(string) bool { return true })
		pair.site, pair.Cluster = site, site.Name
		pair.knownUsage, site.pairs[pair.App] = pair.usage(), pair
		share.clusters[pair.App] = append(share.clusters[pair.App], site.Name)
		share.largest = max(share.largest, pair.Steps[len(pair.Steps)-1].Size)
		return true
	})
	return share
}
