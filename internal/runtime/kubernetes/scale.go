package kubernetes

import (
	"context"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A workload whose manifest has no replicas is scaled by someone else. Made again from that alone,
// or applied after a manifest that had them, it would have one, and a StatefulSet may delete the claims of the others.

// scaleManager has such replicas. Under the app's own name, the next apply would drop them.
const scaleManager = kube.FieldManager + "-scale"

func isScalable(ref kube.Ref) bool {
	return slices.Contains([]string{"apps/Deployment", "apps/ReplicaSet", kube.StatefulSet}, ref.Type())
}

func scaledByManifest(live kube.Object) bool {
	return slices.Contains(kube.Managers(live, "spec", "replicas"), kube.FieldManager)
}

// keepScale comes before a workload is deleted. The one that is made next may be
// another version's, so it does not go by this one's manifest.
func (v *inventory) keepScale(ctx context.Context, live kube.Object) error {
	if !isScalable(live.Ref()) {
		return nil
	}
	if v.Scales == nil {
		v.Scales = map[string]int64{}
	}
	v.Scales[live.Ref().String()] = v.scaleOf(live)
	return v.save(ctx)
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

// noteTaken comes before a manifest names the replicas of a workload that had some without it.
// The first note stands, even if someone scales the workload between two such manifests.
func (v *inventory) noteTaken(ctx context.Context, ref kube.Ref, replicas int64) error {
	if _, taken := v.Taken[ref.String()]; taken {
		return nil
	}
	if v.Taken == nil {
		v.Taken = map[string]int64{}
	}
	v.Taken[ref.String()] = replicas
	return v.save(ctx)
}

// forgetTaken comes once a workload's replicas are someone else's again.
func (v *inventory) forgetTaken(ctx context.Context, ref kube.Ref) error {
	if _, taken := v.Taken[ref.String()]; !taken {
		return nil
	}
	delete(v.Taken, ref.String())
	return v.save(ctx)
}

// passScale comes before an apply that takes a workload's replicas over, or gives them up.
func (in *instance) passScale(ctx context.Context, object, live kube.Object) error {
	ref, names := object.Ref(), object.Get("spec", "replicas") != nil
	if !isScalable(ref) || names && scaledByManifest(live) {
		return nil
	}
	v, err := in.held(ctx)
	switch {
	case err != nil:
		return err
	case names:
		return v.noteTaken(ctx, ref, live.Number("spec", "replicas"))
	case !scaledByManifest(live):
		return v.forgetTaken(ctx, ref)
	}
	// They change together with the rest, so that the pods and the policy of another version have no part in it.
	scaled := object.Clone()
	scaled.Set(v.scaleOf(live), "spec", "replicas")
	if _, err := in.client.Apply(ctx, scaled); err != nil {
		return err
	}
	if _, err := in.client.ApplyAs(ctx, scaleManager, scaled); err != nil {
		return err
	}
	return v.forgetTaken(ctx, ref)
}

// forgetScales follows a version's becoming ready, and reports whether a revert may still need some.
func (in *instance) forgetScales(v *inventory) bool {
	for _, ref := range in.owned {
		delete(v.Scales, ref.String())
	}
	if !in.onTrial {
		v.Scales = nil
		maps.DeleteFunc(v.Taken, func(name string, _ int64) bool {
			return !slices.ContainsFunc(v.Objects, func(ref kube.Ref) bool { return ref.String() == name })
		})
	}
	return len(v.Scales) > 0
}

// create makes an object, with the replicas of one that it replaces.
func (in *instance) create(ctx context.Context, object kube.Object) (kube.Object, error) {
	if !isScalable(object.Ref()) {
		return in.client.Apply(ctx, object)
	}
	v, err := in.held(ctx)
	if err != nil {
		return nil, err
	}
	replicas, kept := v.Scales[object.Ref().String()]
	if kept && object.Get("spec", "replicas") == nil {
		scaled := object.Clone()
		scaled.Set(replicas, "spec", "replicas")
		if _, err = in.client.ApplyAs(ctx, scaleManager, scaled); err == nil {
			err = v.forgetTaken(ctx, object.Ref())
		}
	} else if kept {
		err = v.noteTaken(ctx, object.Ref(), replicas)
	} else if object.Get("spec", "replicas") == nil {
		err = v.forgetTaken(ctx, object.Ref())
	}
	if err != nil {
		return nil, err
	}
	return in.client.Apply(ctx, object)
}
