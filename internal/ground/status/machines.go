package status

import (
	"maps"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// inService counts a cluster's machines that are neither drained nor retired.
func (v View) inService(site *ledger.Site) (machines int) {
	limits, _ := v.Ledger.Fleet().Cluster(site.Name)
	for index := range max(limits.Machines, site.Report.Machines) {
		if !site.Report.Drained.Has(index) && !site.Report.Retired.Has(index) {
			machines++
		}
	}
	return machines
}

// fitting counts the machines that may take an app. One of which nothing is known does.
func (v View) fitting(pair *ledger.Pair, app spec.App) int {
	labels := map[string]string{}
	maps.Copy(labels, app.Machines)
	if app.Runtime == spec.Container || app.Runtime == spec.Kubernetes {
		labels[app.Runtime.Label()] = "true"
	}
	return max(0, v.inService(pair.Site())-pair.Site().Report.Equipment.Lacking(labels))
}
