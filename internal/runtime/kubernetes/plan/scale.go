package plan

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A workload whose manifest has no replicas is scaled by someone else. Made again from that alone,
// or applied after a manifest that had them, it would have one, and a StatefulSet may delete the claims of the others.

func isScalable(ref kube.Ref) bool {
	return slices.Contains([]string{"apps/Deployment", "apps/ReplicaSet", kube.StatefulSet}, ref.Type())
}

func scaledByManifest(live kube.Object) bool {
	return slices.Contains(kube.Managers(live, "spec", "replicas"), kube.FieldManager)
}

// isRescaled goes by the count, since the server records no manager for a workload that is scaled to zero.
func isRescaled(manifest, live kube.Object) bool {
	return live != nil && manifest.Get("spec", "replicas") != nil && manifest.Number("spec", "replicas") != live.Number("spec", "replicas")
}

// keepScale comes before a workload is deleted. The one that is made next may be
// another version's, so it does not go by this one's manifest.
func (v *inventory) keepScale(live kube.Object) {
	if isScalable(live.Ref()) {
		v.Scales[live.Ref().String()] = v.scaleOf(live)
	}
}

// scaleOf is the replicas that a workload is to have if its manifest gives none.
// A manifest's zero is not passed on: no autoscaler would raise it, and no pod would prove the version.
func (v *inventory) scaleOf(live kube.Object) int64 {
	now := live.Number("spec", "replicas")
	if !scaledByManifest(live) {
		return now
	}
	if before, taken := v.Taken[live.Ref().String()]; taken && v.Change.goesBack() {
		return before
	} else if now == 0 {
		now = before
	}
	return max(now, 1)
}

// passScale comes before an apply that takes a workload's replicas over, gives them up, or makes the workload again.
func (p *planner) passScale(manifest, live kube.Object) []kube.Write {
	ref := manifest.Ref()
	if !isScalable(ref) {
		return nil
	}
	replicas, areOthers := p.inv.Scales[ref.String()]
	if live != nil {
		replicas, areOthers = p.inv.scaleOf(live), !scaledByManifest(live)
	}
	if manifest.Get("spec", "replicas") != nil {
		// The first note stands, even if someone scales the workload between two manifests that name them.
		if _, noted := p.inv.Taken[ref.String()]; areOthers && !noted {
			p.inv.Taken[ref.String()] = replicas
		}
		return nil
	}
	// They change together with the rest, so that the pods and the policy of another version have no part in it.
	// With no stamp, the next plan does not take that for the whole change.
	whole, alone := manifest.Clone(), ref.Object()
	delete(whole.Map("metadata", "annotations"), stampAnnotation)
	whole.Set(replicas, "spec", "replicas")
	alone.Set(replicas, "spec", "replicas")
	switch {
	case live == nil && areOthers:
		return []kube.Write{kube.ApplyAs(kube.ScaleManager, whole)}
	case live != nil && !areOthers:
		return []kube.Write{kube.Apply(whole), kube.ApplyAs(kube.ScaleManager, alone)}
	}
	return nil
}

// noteScales comes before an upgrade's Jobs, one of which may stop a workload for a migration, and leave it to a later one to start it.
func (p *planner) noteScales() error {
	var errs []error
	for _, ref := range p.inv.Objects {
		if _, noted := p.inv.Before[ref.String()]; noted || !isScalable(ref) {
			continue
		}
		if live, err := p.own(ref); live != nil && !scaledByManifest(live) {
			p.inv.Before[ref.String()] = live.Number("spec", "replicas")
		} else if !isLasting(err) {
			errs = append(errs, about(ref, err))
		}
	}
	return sum(errs...)
}

// restoreScale follows a workload's apply by a version that will not finish what such Jobs began. It never takes a replica away.
func (p *planner) restoreScale(manifest, live kube.Object) error {
	ref := manifest.Ref()
	before, noted := p.inv.Before[ref.String()]
	if !noted || p.inv.Change.isNew() && p.want.hasWork && !p.Reverts {
		return nil
	}
	if manifest.Get("spec", "replicas") != nil || live.Number("spec", "replicas") >= before {
		delete(p.inv.Before, ref.String())
		return nil
	}
	alone := ref.Object()
	alone.Set(before, "spec", "replicas")
	p.do(fmt.Sprintf("gave %v back the %d replicas that it had before the upgrade", ref, before), kube.ApplyAs(kube.ScaleManager, alone))
	return errApplying
}

// forgetScales follows a version's becoming ready. Until it is the last good one, a revert may need those of what it pruned.
func (p *planner) forgetScales() {
	for _, ref := range p.want.refs {
		delete(p.inv.Scales, ref.String())
	}
	if p.LastGood {
		clear(p.inv.Scales)
		maps.DeleteFunc(p.inv.Taken, func(name string, _ int64) bool {
			return !slices.ContainsFunc(p.inv.Objects, func(ref kube.Ref) bool { return ref.String() == name })
		})
	}
}
