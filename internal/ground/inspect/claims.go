package inspect

import (
	"slices"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// HasClaims reports whether a sound Kubernetes release keeps data: it has a claim or can write to one, or a StatefulSet of it has a disk.
func HasClaims(app spec.App, manifest *release.Manifest, chunks release.Source) bool {
	if app.Runtime != spec.Kubernetes {
		return false
	}
	opened, err := kube.Open(filetree.Release(manifest, chunks))
	if err != nil {
		return false
	}
	objects, _ := opened.Objects() // Release has reported a fault
	return slices.ContainsFunc(slices.DeleteFunc(objects, kube.Object.IsTest), keepsData)
}

func keepsData(object kube.Object) bool {
	isSet := object.Ref().Type() == kube.StatefulSet
	if object.Ref().Type() == kube.Claim || isSet && len(object.List("spec", "volumeClaimTemplates")) > 0 {
		return true
	}
	return slices.ContainsFunc(kube.PodOf(object).List("spec", "volumes"), func(volume kube.Object) bool {
		if claim := volume.Map("persistentVolumeClaim"); claim != nil {
			return claim["readOnly"] != true
		}
		return isSet && (volume["hostPath"] != nil || volume["nfs"] != nil || volume["iscsi"] != nil)
	})
}
