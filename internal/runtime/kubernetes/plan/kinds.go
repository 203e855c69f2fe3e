package plan

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/runtime/kube"
)

const ranks, workloadRank = 5, 2

// rank orders objects so that each comes after what it may need.
func rank(object kube.Object) int {
	switch ref := object.Ref(); {
	case isAdmission(ref): // a webhook could refuse its own server
		return 4
	case kube.PodOf(object) != nil:
		return workloadRank
	case isCustom(ref):
		return 3
	case strings.HasSuffix(ref.Kind, "RoleBinding"):
		return 1
	}
	return 0
}

func groupOf(ref kube.Ref) string {
	return strings.TrimSuffix(strings.TrimSuffix(ref.Type(), ref.Kind), "/")
}

func isAdmission(ref kube.Ref) bool {
	return groupOf(ref) == "admissionregistration.k8s.io"
}

// builtIn are the groups under k8s.io that the API server itself serves. Others, as the Gateway API's, come from definitions.
var builtIn = []string{
	"admissionregistration", "apiextensions", "apiregistration", "authentication", "authorization", "certificates", "coordination", "discovery", "events",
	"flowcontrol.apiserver", "internal.apiserver", "networking", "node", "rbac.authorization", "resource", "scheduling", "storage", "storagemigration",
}

func isCustom(ref kube.Ref) bool {
	group, _, _ := strings.Cut(ref.APIVersion, "/")
	name, official := strings.CutSuffix(group, ".k8s.io")
	return strings.Contains(group, ".") && (!official || !slices.Contains(builtIn, name))
}

// replaceable reports whether an object's manifest is all that there is to it.
// A custom object is not: it may stand for a database.
func replaceable(ref kube.Ref) bool {
	group, _, _ := strings.Cut(ref.Type(), "/")
	return slices.Contains([]string{
		"ConfigMap", "Secret", "Service", "Pod", "ResourceQuota", "apps", "batch", "policy",
		"rbac.authorization.k8s.io", "networking.k8s.io", "discovery.k8s.io", "scheduling.k8s.io", "node.k8s.io",
	}, group) || slices.Contains([]string{"storage.k8s.io/StorageClass", "storage.k8s.io/CSIDriver"}, ref.Type())
}

// comesBackWhole reports whether a revert that made an object again would have it as it was.
// Work would be done twice, a Service would get other addresses, and an account's tokens would be void.
func comesBackWhole(live kube.Object) bool {
	ref := live.Ref()
	return replaceable(ref) && !runsOnce(ref) && !kube.OthersWrote(live) && ref.Type() != "Service"
}

// governs reports whether an object can refuse or alter others. One that has
// left the release must not keep the release from becoming ready.
func governs(ref kube.Ref) bool {
	return isAdmission(ref) || slices.Contains([]string{"ResourceQuota", "LimitRange", "autoscaling/HorizontalPodAutoscaler"}, ref.Type())
}

// exclusives names what an object has that a second one may not be able to have
// beside it, as when a release renames it.
func exclusives(object kube.Object) (names []string) {
	add := func(what string, value any) {
		if value != nil && value != "" && value != "None" && fmt.Sprint(value) != "0" {
			names = append(names, fmt.Sprint(what, " ", value))
		}
	}
	switch object.Ref().Type() {
	case "Service":
		add("cluster IP", object.Get("spec", "clusterIP"))
		add("load balancer IP", object.Get("spec", "loadBalancerIP"))
		for _, port := range object.List("spec", "ports") {
			add("node port", port["nodePort"])
		}
	case "networking.k8s.io/Ingress":
		for _, rule := range object.List("spec", "rules") {
			for _, path := range rule.List("http", "paths") {
				add("route", rule.Text("host")+path.Text("path"))
			}
		}
	}
	pod := kube.PodOf(object)
	if !strings.HasPrefix(object.Ref().Type(), "apps/") && (object.Ref().Type() != "Pod" || kube.IsOver(object)) {
		return names // a Job shares a claim only for a while, and a Pod that has ended has nothing
	}
	for _, volume := range pod.List("spec", "volumes") {
		add("claim in "+object.Ref().Namespace, volume.Get("persistentVolumeClaim", "claimName"))
	}
	for _, container := range pod.List("spec", "containers") {
		for _, port := range container.List("ports") {
			add("host port", port["hostPort"])
			if pod.Get("spec", "hostNetwork") == true {
				add("host port", port["containerPort"])
			}
		}
	}
	return names
}

func runsOnce(ref kube.Ref) bool { return ref.Type() == kube.Job || ref.Type() == "Pod" }
