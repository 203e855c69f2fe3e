package status

import (
	"cmp"
	"fmt"
	"maps"

	"lodestar/api"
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

// labelsFor are those that a machine needs to run an app.
func labelsFor(app spec.App) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, app.Machines)
	if app.Runtime == spec.Container || app.Runtime == spec.Kubernetes {
		labels[app.Runtime.Label()] = "true"
	}
	return labels
}

// fitting counts the machines that may take an app. One of which nothing is known does.
func (v View) fitting(pair *ledger.Pair, app spec.App) int {
	if v.tooLarge(pair.Site(), app) != "" {
		return 0
	}
	return max(0, v.inService(pair.Site())-pair.Site().Report.Equipment.Lacking(labelsFor(app)))
}

// knowsFit is false if fitting may be too high for want of the machines' labels.
func (v View) knowsFit(pair *ledger.Pair, app spec.App) bool {
	equipment := pair.Site().Report.Equipment
	return len(app.Machines) == 0 || len(equipment.Groups) > 0 && !equipment.RuntimesOnly
}

// placeable counts the replicas of an app that may get a machine.
func (v View) placeable(pair *ledger.Pair, app spec.App) int {
	if app.Replicas == spec.All {
		return v.fitting(pair, app)
	}
	return min(int(app.Replicas), v.fitting(pair, app))
}

// misfit says why no machine can take a step, if that is known. app is what it runs.
func (v View) misfit(pair *ledger.Pair, step ledger.Step, app spec.App) string {
	switch {
	case step.Origin == 0 || pair.App == spec.SelfApp || v.fitting(pair, app) > 0:
		return ""
	case v.inService(pair.Site()) == 0:
		return "every machine is drained or retired"
	case v.fitting(pair, spec.App{Runtime: app.Runtime}) == 0:
		return fmt.Sprintf("no machine in service has the %s runtime", app.Runtime)
	}
	return cmp.Or(v.tooLarge(pair.Site(), app), "no machine in service has the labels "+api.LabelText(labelsFor(app)))
}
