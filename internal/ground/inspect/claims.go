package inspect

import (
	"slices"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// HasClaims reports whether a sound Kubernetes release has a claim, or a StatefulSet that makes or mounts one.
func HasClaims(app spec.App, manifest *release.Manifest, chunks release.Source) bool {
	if app.Runtime != spec.Kubernetes {
		return false
	}
	opened, err := kube.Open(filetree.Release(manifest, chunks))
	if err != nil {
		return false
	}
	objects, _ := opened.Objects() // Release has reported a fault
	return slices.ContainsFunc(slices.DeleteFunc(objects, kube.Object.IsTest), func(object kube.Object) bool {
		mounts := slices.ContainsFunc(kube.PodOf(object).List("spec", "volumes"), func(volume kube.Object) bool { return volume["persistentVolumeClaim"] != nil })
		kind := object.Ref().Type()
		return kind == kube.Claim || kind == kube.StatefulSet && (mounts || len(object.List("spec", "volumeClaimTemplates")) > 0)
	})
}
