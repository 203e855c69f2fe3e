package cli

import (
	"slices"

	"lodestar/api"
)

// dropMended takes out the warnings that the same apply makes untrue. The ground judges each app
// by itself, and so has not seen the removal of an app's user, or in a dry run the deploy of what it needs.
func (a *applier) dropMended(results []applied, changes []*change) {
	does := func(action, app, cluster string) bool {
		return slices.ContainsFunc(results, func(r applied) bool {
			return r.App == app && r.Action == action && slices.ContainsFunc(r.Clusters, func(t api.Target) bool { return t.Name == cluster })
		})
	}
	mended := func(app string, warning api.Warning, cluster string) bool {
		if warning.Kind == api.WarnBlocked {
			return a.dryRun && does(actionSaved, warning.App, cluster)
		}
		stillUses := slices.ContainsFunc(changes, func(c *change) bool {
			return c.App == warning.App && slices.Contains(append(c.deploy.Spec.Addressed(), c.deploy.Spec.Uses...), app)
		})
		return warning.Kind == api.WarnNeeded && (does(actionRemoved, warning.App, cluster) || does(actionSaved, warning.App, cluster) && !stillUses)
	}
	for i, result := range results {
		results[i].Warnings = nil
		for _, warning := range result.Warnings {
			ofSpec := len(warning.Clusters) == 0
			warning.Clusters = slices.DeleteFunc(warning.Clusters, func(cluster string) bool { return mended(result.App, warning, cluster) })
			if ofSpec || len(warning.Clusters) > 0 {
				results[i].Warnings = append(results[i].Warnings, warning)
			}
		}
	}
}
