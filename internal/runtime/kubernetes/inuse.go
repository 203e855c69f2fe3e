package kubernetes

import (
	"context"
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

// users finds who needs an object, whoever's they are. It lists each namespace once.
type users struct {
	client *kube.Client
	listed map[string][]kube.Object
}

// of finds one that needs an object.
func (u *users) of(ctx context.Context, live kube.Object) (user kube.Ref, found bool, err error) {
	if live.Ref().Type() == kube.Claim {
		for _, above := range ownersOf(live) {
			if found, err = u.stays(ctx, above.Ref, above.uid, mostOwners); found || err != nil {
				return above.Ref, found, err
			}
		}
	}
	switch claim := live.Map("spec", "claimRef"); {
	case layerOf(live.Ref()) == belowPods:
		return u.workloadOf(ctx, live.Ref())
	case layerOf(live.Ref()) == belowClaims && claim != nil:
		user = kube.Ref{APIVersion: "v1", Kind: kube.Claim, Namespace: claim.Text("namespace"), Name: claim.Text("name")}
		found, err = u.stays(ctx, user, claim.Text("uid"), mostOwners)
	}
	return user, found, err
}

// workloadOf finds a pod that needs an object, or a workload that may yet make one.
func (u *users) workloadOf(ctx context.Context, ref kube.Ref) (user kube.Ref, found bool, err error) {
	workloads, err := u.list(ctx, ref.Namespace)
	if err != nil {
		return user, false, err
	}
	for _, workload := range workloads {
		needs, err := u.needs(ctx, workload, ref)
		if needs && err == nil {
			needs, err = u.stays(ctx, workload.Ref(), workload.Text("metadata", "uid"), mostOwners)
		}
		if needs || err != nil {
			return workload.Ref(), needs, err
		}
	}
	return user, false, nil
}

func (u *users) list(ctx context.Context, namespace string) ([]kube.Object, error) {
	all, listed := u.listed[namespace]
	if listed {
		return all, nil
	}
	for _, kind := range workloadKinds {
		kind.Namespace = namespace
		// An account that is kept from a kind has made none of it.
		some, err := u.client.List(ctx, kind, "")
		if err != nil && !errors.Is(err, kube.ErrForbidden) {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(some, isOver)...)
	}
	u.listed[namespace] = all
	return all, nil
}

// isOver reports whether a workload will start no more containers.
func isOver(workload kube.Object) bool {
	switch workload.Ref().Type() {
	case "Pod":
		return slices.Contains([]string{"Succeeded", "Failed"}, workload.Text("status", "phase"))
	case kube.Job:
		return workload.Is("Complete") || workload.Is("Failed")
	case "apps/ReplicaSet":
		return workload.Number("spec", "replicas") == 0
	}
	return false
}

func (u *users) needs(ctx context.Context, workload kube.Object, ref kube.Ref) (bool, error) {
	if names("spec", podOf(workload).Get("spec"), ref) || makesClaim(workload, ref) != nil {
		return true, nil
	}
	current := workload.Text("status", "currentRevision")
	if current == "" || workload.Number("spec", "updateStrategy", "rollingUpdate", "partition") == 0 {
		return false, nil
	}
	// A pod below the partition comes back as it was, and may be away just now.
	revision, err := u.client.Get(ctx, kube.Ref{APIVersion: "apps/v1", Kind: "ControllerRevision", Namespace: ref.Namespace, Name: current})
	if errors.Is(err, kube.ErrNotFound) || errors.Is(err, kube.ErrForbidden) {
		return false, nil
	}
	return names("spec", revision.Get("data", "spec", "template", "spec"), ref), err
}

// mostOwners bounds a chain of owners, which nothing keeps from being a loop.
const mostOwners = 8

// stays reports whether an object is not on its way out, by itself or with its owners.
func (u *users) stays(ctx context.Context, ref kube.Ref, uid string, depth int) (bool, error) {
	live, err := u.client.Get(ctx, ref)
	switch {
	case errors.Is(err, kube.ErrForbidden):
		return true, nil
	case isGone(err):
		return false, nil
	case err != nil || live.Deleting() || live.Text("metadata", "uid") != uid:
		return false, err
	}
	owners := ownersOf(live)
	if len(owners) == 0 || depth == 0 || kube.Owns(live, live) {
		return true, nil
	}
	for _, above := range owners {
		if stays, err := u.stays(ctx, above.Ref, above.uid, depth-1); stays || err != nil {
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
