package plan

import (
	"cmp"
	"errors"
	"slices"

	"lodestar/internal/runtime/kube"
)

// layer says who can have an object in use. Each is pruned before the one below it.
type layer int

const (
	// operated are custom objects, whose operator may be any of the rest.
	operated layer = iota
	plain
	belowPods
	belowClaims
	layers
)

func layerOf(ref kube.Ref) layer {
	switch ref.Type() {
	case "Secret", "ConfigMap", "ServiceAccount", kube.Claim:
		return belowPods
	case "PersistentVolume":
		return belowClaims
	}
	if isCustom(ref) {
		return operated
	}
	return plain
}

// referenceKinds says what the fields of a pod's spec name, at whatever depth.
var referenceKinds = map[string]string{
	"secret": "Secret", "secretRef": "Secret", "secretKeyRef": "Secret", "nodePublishSecretRef": "Secret", "imagePullSecrets": "Secret",
	"configMap": "ConfigMap", "configMapRef": "ConfigMap", "configMapKeyRef": "ConfigMap", "persistentVolumeClaim": kube.Claim,
}

// names reports whether the value of a field in a pod's spec names an object.
func names(field string, value any, ref kube.Ref) bool {
	switch value := value.(type) {
	case string:
		return field == "secretName" && ref.Kind == "Secret" && value == ref.Name || field == "serviceAccountName" && ref.Kind == "ServiceAccount" && value == ref.Name
	case []any:
		return slices.ContainsFunc(value, func(item any) bool { return names(field, item, ref) })
	case map[string]any:
		if referenceKinds[field] == ref.Kind && (value["name"] == ref.Name || value["claimName"] == ref.Name) {
			return true
		}
		for key, inner := range value {
			if names(key, inner, ref) {
				return true
			}
		}
	}
	return false
}

var workloadKinds = []kube.Ref{
	{APIVersion: "apps/v1", Kind: "Deployment"}, {APIVersion: "apps/v1", Kind: "StatefulSet"}, {APIVersion: "apps/v1", Kind: "DaemonSet"},
	{APIVersion: "batch/v1", Kind: "CronJob"}, {APIVersion: "batch/v1", Kind: "Job"}, {APIVersion: "apps/v1", Kind: "ReplicaSet"}, {APIVersion: "v1", Kind: "Pod"},
}

// userOf finds one that needs an object, whoever's that is.
func (r *reader) userOf(live kube.Object) (user kube.Ref, found bool, err error) {
	if live.Ref().Type() == kube.Claim {
		for _, above := range ownersOf(live) {
			if found, err = r.stays(above.Ref, above.uid, mostOwners); found || err != nil {
				return above.Ref, found, err
			}
		}
	}
	switch claim := live.Map("spec", "claimRef"); {
	case layerOf(live.Ref()) == belowPods:
		return r.workloadOf(live.Ref())
	case layerOf(live.Ref()) == belowClaims && claim != nil:
		user = kube.Ref{APIVersion: "v1", Kind: kube.Claim, Namespace: claim.Text("namespace"), Name: claim.Text("name")}
		found, err = r.stays(user, claim.Text("uid"), mostOwners)
	}
	return user, found, err
}

// workloadOf finds a pod that needs an object, or a workload that may yet make one.
func (r *reader) workloadOf(ref kube.Ref) (user kube.Ref, found bool, failure error) {
	for _, kind := range workloadKinds {
		// An account that is kept from a kind has made none of it.
		workloads, err := r.list(kind, ref.Namespace, "")
		if !errors.Is(err, kube.ErrForbidden) {
			failure = cmp.Or(failure, err)
		}
		for _, workload := range workloads {
			needs, err := r.needs(workload, ref)
			if needs && err == nil {
				needs, err = r.stays(workload.Ref(), workload.UID(), mostOwners)
			}
			failure = cmp.Or(failure, err)
			if needs {
				return workload.Ref(), true, nil
			}
		}
	}
	return user, false, failure
}

func (r *reader) needs(workload kube.Object, ref kube.Ref) (bool, error) {
	if kube.IsOver(workload) {
		return false, nil
	}
	if names("spec", kube.PodOf(workload).Get("spec"), ref) || makesClaim(workload, ref) != nil {
		return true, nil
	}
	current := currentRevision(workload)
	if current.Name == "" || workload.Number("spec", "updateStrategy", "rollingUpdate", "partition") == 0 {
		return false, nil
	}
	// A pod below the partition comes back as it was, and may be away just now.
	revision, err := r.get(current)
	if errors.Is(err, kube.ErrForbidden) {
		return false, nil
	}
	return names("spec", revision.Get("data", "spec", "template", "spec"), ref), err
}

// mostOwners bounds a chain of owners, which nothing keeps from being a loop.
const mostOwners = 8

// stays reports whether an object is not on its way out, by itself or with its owners.
func (r *reader) stays(ref kube.Ref, uid string, depth int) (bool, error) {
	live, err := r.get(ref)
	switch {
	case errors.Is(err, kube.ErrForbidden):
		return true, nil
	case live == nil || live.Deleting() || live.UID() != uid:
		return false, err
	}
	owners := ownersOf(live)
	if len(owners) == 0 || depth == 0 || kube.Owns(live, live) {
		return true, nil
	}
	for _, above := range owners {
		if stays, err := r.stays(above.Ref, above.uid, depth-1); stays || err != nil {
			return stays, err
		}
	}
	return false, nil
}

// ownerRef names one of an object's owners.
type ownerRef struct {
	kube.Ref
	uid string
}

// ownersOf lists an object's owners, other than itself.
func ownersOf(object kube.Object) (owners []ownerRef) {
	for _, above := range object.List("metadata", "ownerReferences") {
		ref := kube.Ref{APIVersion: above.Text("apiVersion"), Kind: above.Text("kind"), Namespace: object.Ref().Namespace, Name: above.Text("name")}
		if above.Text("uid") != object.Text("metadata", "uid") {
			owners = append(owners, ownerRef{ref, above.Text("uid")})
		}
	}
	return owners
}

// olderImages lists those of the hooks that outlast their event, and of the pods below a partition, as Desired.Images has them.
func (p *planner) olderImages() []string {
	images := []string{}
	add := func(object kube.Object) {
		for _, mention := range kube.Mentions(object) {
			if registry, pinned := source(mention); registry == p.Registry {
				images = append(images, pinned)
			}
		}
	}
	for _, hook := range p.want.hooks {
		if !runsOnce(hook.Ref()) && hook.Ref().Type() != "Secret" {
			live, _ := p.own(hook.Ref()) // the next plan tries again
			add(live)
		}
	}
	for _, manifest := range those(p.want.objects, func(object kube.Object) bool { return object.Ref().Type() == kube.StatefulSet }) {
		set, _ := p.get(manifest.Ref()) // examine reports a failure
		if set.Number("spec", "updateStrategy", "rollingUpdate", "partition") == 0 {
			continue
		}
		// Either will do: a pod may be away just now, and the account may have no right to revisions.
		revision, _ := p.get(currentRevision(set))
		add(revision.Map("data"))
		pods, _ := p.ownPods(set.Ref().Namespace)
		for _, pod := range those(pods, func(pod kube.Object) bool { return kube.Owns(set, pod) }) {
			add(pod)
		}
	}
	return images
}

func currentRevision(set kube.Object) kube.Ref {
	return kube.Ref{APIVersion: "apps/v1", Kind: "ControllerRevision", Namespace: set.Ref().Namespace, Name: set.Text("status", "currentRevision")}
}
