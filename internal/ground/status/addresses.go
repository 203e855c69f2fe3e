package status

import (
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// Unaddressed names the Kubernetes apps on a cluster whose address a spec refers to. They have none to give.
func (v View) Unaddressed(cluster string, app spec.App) []string {
	return slices.DeleteFunc(app.Addressed(), func(name string) bool {
		other := v.Ledger.Pair(cluster, name)
		return other == nil || !app.AwaitsAddress(name) || !v.sees(name, cluster) || v.wantedSpec(other).Runtime != spec.Kubernetes
	})
}

// NoAddress says what to do about that.
func NoAddress(user, name string) string {
	return fmt.Sprintf("%s refers to $(%s), but %s runs in Kubernetes, and has no such address; set that variable in %[1]s's env to the address of its Service",
		user, spec.ServiceVariable(name), name)
}

// addressWarnings are for the step that brings the two together, whichever's it is.
func (v View) addressWarnings(pair *ledger.Pair, app spec.App) (warnings []api.Warning) {
	for _, name := range v.Unaddressed(pair.Cluster, app) {
		warnings = append(warnings, warning(api.WarnNeeded, "%s", NoAddress(pair.App, name))...)
	}
	if app.Runtime != spec.Kubernetes {
		return warnings
	}
	for _, other := range pair.Site().Pairs() {
		if v.sees(other.App, pair.Cluster) && v.wantedSpec(other).AwaitsAddress(pair.App) {
			warnings = append(warnings, api.Warning{Kind: api.WarnNeeded, App: other.App, Message: NoAddress(other.App, pair.App)})
		}
	}
	return warnings
}
