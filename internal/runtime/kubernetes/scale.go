package kubernetes

import (
	"context"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A workload whose manifest has no replicas is scaled by someone else. Made again from
// that alone it would have one, and a StatefulSet may delete the claims of the others.

func isScalable(ref kube.Ref) bool {
	return slices.Contains([]string{"apps/Deployment", "apps/ReplicaSet", kube.StatefulSet}, ref.Type())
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
	v.Scales[live.Ref().String()] = live.Number("spec", "replicas")
	return v.save(ctx)
}

// forgetScales follows a version's becoming ready, and reports whether a revert may still need some.
func (in *instance) forgetScales(v *inventory) bool {
	for _, ref := range in.owned {
		delete(v.Scales, ref.String())
	}
	if !in.onTrial {
		v.Scales = nil
	}
	return len(v.Scales) > 0
}

// create makes an object, with the replicas of one that it replaces.
func (in *instance) create(ctx context.Context, object kube.Object) (kube.Object, error) {
	if isScalable(object.Ref()) && object.Get("spec", "replicas") == nil {
		v, err := in.held(ctx)
		if err != nil {
			return nil, err
		}
		if replicas, kept := v.Scales[object.Ref().String()]; kept {
			// Under the app's own name, the next apply would drop them.
			scaled := object.Clone()
			scaled.Set(replicas, "spec", "replicas")
			if _, err := in.client.ApplyAs(ctx, kube.FieldManager+"-scale", scaled); err != nil {
				return nil, err
			}
		}
	}
	return in.client.Apply(ctx, object)
}
