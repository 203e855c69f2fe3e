package kubernetes

import (
	"context"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A workload whose manifest has no replicas is scaled by someone else. Made again from
// that alone it would have one, and a StatefulSet may delete the claims of the others.

func isScaledByOthers(object kube.Object) bool {
	return slices.Contains([]string{"apps/Deployment", "apps/ReplicaSet", kube.StatefulSet}, object.Ref().Type()) && object.Get("spec", "replicas") == nil
}

// keepScale comes before a workload is deleted for its replacement. The one that is
// made next may be another version's, so it does not go by this one's manifest.
func (in *instance) keepScale(ctx context.Context, live kube.Object) error {
	if live.Get("spec", "replicas") == nil {
		return nil
	}
	return in.record(ctx, func(v *inventory) {
		if v.Scales == nil {
			v.Scales = map[string]int64{}
		}
		v.Scales[live.Ref().String()] = live.Number("spec", "replicas")
	})
}

// create makes an object, with the replicas of one that it replaces.
func (in *instance) create(ctx context.Context, object kube.Object) (kube.Object, error) {
	if isScaledByOthers(object) {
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
