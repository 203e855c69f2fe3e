package status

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
)

// Ahead lists what the matching pairs are sent before any deploy asks for it, in order of app and then cluster.
func (v View) Ahead(query api.Query) ([]api.Ahead, error) {
	clusters, err := v.Select(query)
	if err != nil {
		return nil, err
	}
	fleet, nodes, list := v.Ledger.Fleet(), make([]contact.Node, len(clusters)), []api.Ahead{}
	for i, cluster := range clusters {
		nodes[i] = fleet.Node(cluster)
	}
	for _, one := range v.SentAhead(nodes, query.App) {
		if cluster := fleet.Name(one.Cluster); v.sees(one.App, cluster) {
			ahead := api.Ahead{
				App: one.App, Cluster: cluster, Release: one.Release.String(), Version: one.Version, Bytes: one.Bytes, Arrived: one.Arrived, Stopped: one.Stopped,
				Hindrance: one.Hindrance, Why: one.Hindrance.Words(),
			}
			if one.Follows != 0 {
				ahead.Follows = one.Follows.String()
			}
			list = append(list, ahead)
		}
	}
	slices.SortStableFunc(list, func(a, b api.Ahead) int { return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Cluster, b.Cluster)) })
	return list, nil
}
