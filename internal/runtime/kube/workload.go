package kube

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// PodOf returns a built-in workload's pod template, or nil.
func PodOf(object Object) Object {
	switch object.Ref().Type() {
	case "Pod":
		return object
	case "apps/Deployment", "apps/ReplicaSet", "ReplicationController", "apps/DaemonSet", StatefulSet, Job:
		return object.Map("spec", "template")
	case CronJob:
		return object.Map("spec", "jobTemplate", "spec", "template")
	}
	return nil
}

// Containers lists a pod's, with its init containers first.
func Containers(pod Object) []Object {
	return slices.Concat(pod.List("spec", "initContainers"), pod.List("spec", "containers"))
}

// IsOver reports whether a workload will start no more containers.
func IsOver(workload Object) bool {
	switch workload.Ref().Type() {
	case "Pod":
		return slices.Contains([]string{"Succeeded", "Failed"}, workload.Text("status", "phase"))
	case Job:
		return workload.Is("Complete") || workload.Is("Failed")
	case "apps/ReplicaSet":
		return workload.Number("spec", "replicas") == 0
	}
	return false
}

// IsUnderWay reports whether a pod has done its work, or is at it.
func IsUnderWay(pod Object) bool {
	phase := pod.Text("status", "phase")
	initializes := slices.ContainsFunc(pod.List("status", "initContainerStatuses"), func(status Object) bool { return status.Map("state", "running") != nil })
	return phase == "Running" || phase == "Succeeded" || phase == "Pending" && initializes
}

// Adopts reports whether a workload's controller would take an object that has no owner for one of its own.
func Adopts(workload, object Object) bool {
	ref, selector, fits := object.Ref(), workload.Map("spec", "selector"), false
	switch workload.Ref().Type() {
	case "apps/Deployment":
		fits = ref.Type() == "apps/ReplicaSet"
	case "apps/ReplicaSet", "apps/DaemonSet":
		fits = ref.Type() == "Pod"
	case StatefulSet:
		ordinal, named := strings.CutPrefix(ref.Name, workload.Ref().Name+"-")
		_, err := strconv.ParseUint(ordinal, 10, 32)
		fits = ref.Type() == "Pod" && named && err == nil
	case "ReplicationController":
		if len(selector) == 0 {
			selector = PodOf(workload).Map("metadata", "labels")
		}
		fits, selector = ref.Type() == "Pod", Object{"matchLabels": map[string]any(selector)}
	}
	return fits && ref.Namespace == workload.Ref().Namespace && selects(selector, object.Map("metadata", "labels"))
}

// LabelSelector is the query for the labels that a workload's selector fixes. Others' pods may have them too.
func LabelSelector(workload Object) string {
	var terms []string
	labels := workload.Map("spec", "selector", "matchLabels")
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		terms = append(terms, key+"="+labels.Text(key))
	}
	return strings.Join(terms, ",")
}

func selects(selector, labels Object) bool {
	for key := range selector.Map("matchLabels") {
		if labels[key] != selector.Text("matchLabels", key) {
			return false
		}
	}
	for _, term := range selector.List("matchExpressions") {
		value, has := labels[term.Text("key")].(string)
		values, _ := term["values"].([]any)
		among := has && slices.Contains(values, any(value))
		if !map[string]bool{"In": among, "NotIn": !among, "Exists": has, "DoesNotExist": !has}[term.Text("operator")] {
			return false
		}
	}
	return len(selector) > 0
}
