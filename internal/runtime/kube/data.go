package kube

import (
	"slices"
	"strings"
)

// HoldsData reports whether deleting an object would delete what no release can bring back.
func HoldsData(ref Ref) bool {
	return strings.HasPrefix(ref.Type(), "snapshot.storage.k8s.io/") && ref.Kind != "VolumeSnapshotClass" ||
		slices.Contains([]string{Claim, "PersistentVolume", Definition}, ref.Type())
}

// IsData reports whether only a purge may delete an object. Charts make passwords
// in hooks, since Helm never deletes those.
func IsData(object Object) bool {
	kind := object.Ref().Type()
	return HoldsData(object.Ref()) || len(object.HookEvents()) > 0 && (kind == "Secret" || kind == "ConfigMap")
}

// DeletesClaims reports whether a StatefulSet's policy is to take its claims along.
func DeletesClaims(set Object) bool {
	return set.Text("spec", "persistentVolumeClaimRetentionPolicy", "whenDeleted") == "Delete"
}
