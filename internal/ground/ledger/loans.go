package ledger

import (
	"strings"

	"lodestar/internal/protocol/message"
)

// loan is what a snapshot shares with the ledger at one site. The rules replace a report's
// statuses and a pair's Sighting, and never change one. They are half of a pair's memory.
type loan struct {
	apps  []message.AppStatus
	shown map[string]*Sighting
}

// lend gives the loans that go with some written keys, or with all if that is nil.
func lend(l *Ledger, written map[string]bool) map[string]loan {
	loans := map[string]loan{}
	lendOf := func(site *Site, pair *Pair) {
		if loans[site.Name].shown == nil {
			loans[site.Name] = loan{site.Report.Apps, map[string]*Sighting{}}
		}
		if pair != nil && pair.Shown != nil {
			loans[site.Name].shown[pair.App] = pair.Shown
		}
	}
	if written == nil {
		sites := l.Sites()
		all := make([]loan, len(sites))
		each(l, len(sites), func(i int) {
			all[i] = loan{sites[i].Report.Apps, make(map[string]*Sighting, len(sites[i].pairs))}
			for app, pair := range sites[i].pairs {
				all[i].shown[app] = pair.Shown
			}
		})
		for i, site := range sites {
			loans[site.Name] = all[i]
		}
	}
	for key := range written {
		kind, name, _ := strings.Cut(key, "/")
		cluster, app, _ := strings.Cut(name, "/")
		if site := l.sites[cluster]; site != nil && (kind+"/" == sitePrefix || kind+"/" == pairPrefix) {
			lendOf(site, site.pairs[app])
		}
	}
	return loans
}

// borrow drops a snapshot's own copies. It has just read those sites and pairs.
func borrow(snapshot *Ledger, loans map[string]loan) {
	for name, lent := range loans {
		site := snapshot.sites[name]
		site.Report.Apps = lent.apps
		for app, shown := range lent.shown {
			site.pairs[app].Shown = shown
		}
	}
}
