package ledger

import "lodestar/internal/protocol/spec"

// An app that was first deployed since the backup runs on after a restore, and only
// its cluster's reports tell of it. It must still be seen, and be removable.

// Unrecorded makes up a pair for each such app on a cluster. They are only for showing:
// their one step is of generation 0, and was never saved.
func (l *Ledger) Unrecorded(cluster string) (pairs []*Pair) {
	site := l.sites[cluster]
	if site == nil || site.Moment == nil {
		return nil
	}
	for _, status := range site.Report.Apps {
		if site.pairs[status.App] == nil && spec.CheckAppName(status.App) == nil {
			pair := &Pair{Cluster: cluster, App: status.App, Steps: []Step{{}}, site: site}
			pair.show(nil)
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// forgot reports whether a cluster has reported an app that the ledger never sent it.
func (l *Ledger) forgot(cluster, app string) bool {
	site := l.sites[cluster]
	return site != nil && site.pairs[app] == nil && newestIn(new(statusOf(site.Report, app))) > 0
}
