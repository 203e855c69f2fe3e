package status

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// This file keeps the apps and clusters that a caller may not see out of what is said of those that it may.

// Unrestricted is the view from which to work out what all callers share.
func (v View) Unrestricted() View {
	v.caller = api.Caller{Grants: []api.Grant{{Role: api.Admin}}}
	return v
}

func (v View) seesAll() bool {
	return slices.ContainsFunc(v.caller.Grants, func(grant api.Grant) bool {
		return len(grant.Clusters) == 0 && api.Caller{Grants: []api.Grant{grant}}.MayAll(api.Viewer, "")
	})
}

// mayHideCanaries reports whether the shared words for a pair's wait could name a cluster that the caller may not see.
func (v View) mayHideCanaries(pair *ledger.Pair) bool {
	return slices.ContainsFunc(v.caller.Grants, func(grant api.Grant) bool { return len(grant.Clusters) > 0 }) &&
		slices.ContainsFunc(pair.Steps, func(step ledger.Step) bool { return step.Queued })
}

// canaries names the first few clusters that the caller may see, and counts the rest.
func (v View) canaries(app string, clusters []string) (names []string, others int) {
	const mostNamed = 5
	for i := 0; i < len(clusters) && len(names) < mostNamed; i++ {
		if v.sees(app, clusters[i]) {
			names = append(names, clusters[i])
		}
	}
	return names, len(clusters) - len(names)
}

// seenAlert is a shared alert in the caller's words.
func (v View) seenAlert(alert api.Alert) api.Alert {
	if pair := v.Ledger.Pair(alert.Cluster, alert.App); alert.Kind == api.RolloutHalted && pair != nil && v.mayHideCanaries(pair) {
		for _, own := range v.appAlerts(pair, nil) {
			if own.Kind == api.RolloutHalted {
				alert.Message, alert.Cause = own.Message, own.Cause
			}
		}
	}
	alert.Message = v.veiled(alert.Message, alert.App, alert.Cluster)
	return alert
}

// seenNote cuts the list of apps that ends a cluster's note on a request for a whole machine.
func (v View) seenNote(note, cluster string) string {
	if v.caller.MayAll(api.Viewer, cluster) {
		return note
	}
	effect, list, _ := strings.Cut(note, ": ")
	apps := slices.DeleteFunc(strings.Split(list, ", "), func(app string) bool { return app == "" || !v.sees(app, cluster) })
	if len(apps) == 0 {
		return ""
	}
	return effect + ": " + strings.Join(apps, ", ")
}

// seenCargo keeps the cargo that serves any cluster that the caller may see, and names only those.
func (v View) seenCargo(list []api.Cargo) []api.Cargo {
	seen := list[:0]
	for _, cargo := range list {
		served := slices.DeleteFunc(append([]string{cargo.Cluster}, cargo.Also...), func(cluster string) bool { return !v.sees(cargo.App, cluster) })
		if len(served) > 0 {
			cargo.Cluster, cargo.Also = served[0], slices.Concat(served[1:])
			seen = append(seen, cargo)
		}
	}
	return seen
}
