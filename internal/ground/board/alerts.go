package board

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

// Alerts counts the alerts, and gives the first of each kind. A search's words for apps leave out those of other
// apps. With targets it has only those of these clusters, none merged, and with own not those of their apps.
func (b *Board) Alerts(view status.View, search api.Search, own bool) (api.AlertSummary, error) {
	r, err := b.begin(view, search)
	if err != nil {
		return api.AlertSummary{}, err
	}
	list := view.Alerts
	if r.targets != nil {
		list = view.EachAlert
	}
	alerts, err := list()
	if err != nil {
		return api.AlertSummary{}, err
	}
	wanted := api.WordsOf(search.Apps)
	b.mu.RLock()
	defer b.mu.RUnlock()
	return api.SumUp(slices.DeleteFunc(alerts, func(alert api.Alert) bool {
		if _, picked := slices.BinarySearch(r.targets, alert.Cluster); r.targets != nil && !picked {
			return true
		}
		return alert.App != "" && (own || cmp.Or(search.App, alert.App) != alert.App || !b.hasWords(alert.App, wanted))
	}), limitOf(search)), nil
}

func (b *Board) hasWords(name string, wanted api.Words) bool {
	app := named(b.apps, name, appName)
	return wanted.MatchApp(name, "") || app != nil && slices.ContainsFunc(app.shapes, func(s *shape) bool { return wanted.MatchApp(name, s.row.Team) })
}
