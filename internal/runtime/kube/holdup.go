package kube

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Update is a StatefulSet with its pods. Its controller may wait for ever on an unready
// pod that it has yet to replace, and so that has to be deleted for it. But a pod may
// also be unready only because another is being replaced, as in an election.
type Update struct {
	set  Object
	pods []Object
	// Stuck are the unready pods that would come back in another revision. Those that
	// cannot run come first, and then the order is the one in which the set makes them.
	Stuck []Object
}

// UpdateOf picks a set's pods from some that were read after it. Only those that pass a test can be stuck.
func UpdateOf(set Object, pods []Object, mayDelete func(pod Object) bool) Update {
	u := Update{set: set, pods: slices.DeleteFunc(slices.Clone(pods), func(pod Object) bool { return !Owns(set, pod) })}
	slices.SortFunc(u.pods, func(x, y Object) int { return cmp.Compare(u.place(x), u.place(y)) })
	if set.Text("spec", "updateStrategy", "type") == "OnDelete" || !Seen(set) {
		return u
	}
	var running []Object
	for _, pod := range u.pods {
		outdated := pod.Text("metadata", "labels", "controller-revision-hash") != set.Text("status", "updateRevision")
		switch {
		case !outdated || pod.Is("Ready") || pod.Deleting() || !mayDelete(pod):
		case u.place(pod) < set.Number("spec", "updateStrategy", "rollingUpdate", "partition"):
		case CannotRun(pod):
			u.Stuck = append(u.Stuck, pod)
		default:
			running = append(running, pod)
		}
	}
	u.Stuck = append(u.Stuck, running...)
	return u
}

// Seen reports whether a workload's status is about its present spec.
func Seen(workload Object) bool {
	return workload.Number("status", "observedGeneration") >= workload.Number("metadata", "generation")
}

// place counts a set's pods from zero.
func (u Update) place(pod Object) int64 {
	ordinal, _ := strconv.ParseInt(strings.TrimPrefix(pod.Ref().Name, u.set.Ref().Name+"-"), 10, 64)
	return ordinal - u.set.Number("spec", "ordinals", "start")
}

// hasFirst reports whether a number of the set's first pods all exist.
func (u Update) hasFirst(count int64) bool {
	var found int64
	for _, pod := range u.pods {
		if place := u.place(pod); place >= 0 && place < count {
			found++
		}
	}
	return found == count
}

// Next is the one pod that may be deleted, or nil. Unless it is plain that it holds the
// set up, that is so only once the set has stood still for a while.
//
// While a pod of the new revision is unready or absent, that revision may be what ails the
// rest, so it is given no more of them. A revert goes on, since its pods may need a quorum.
func (u Update) Next(reverts bool) (pod Object, plain bool) {
	if len(u.Stuck) == 0 || slices.ContainsFunc(u.pods, Object.Deleting) {
		return nil, false
	}
	pod = u.Stuck[0]
	replicas, status := u.set.Number("spec", "replicas"), u.set.Map("status")
	due := replicas
	if u.set.Text("spec", "podManagementPolicy") != "Parallel" { // it makes none after an unready one
		for _, stuck := range u.Stuck {
			due = min(due, u.place(stuck))
		}
	}
	unready := slices.DeleteFunc(slices.Clone(u.pods), func(pod Object) bool { return pod.Is("Ready") })
	available := u.set.Number("spec", "minReadySeconds") == 0 || status.Number("availableReplicas") >= int64(len(u.pods)-len(unready))
	switch {
	case len(unready) == len(u.Stuck) && available && u.hasFirst(due):
		return pod, u.hasFirst(replicas) && (CannotRun(pod) || len(unready) == 1 && (reverts || len(u.pods) == 1))
	case reverts:
		return pod, false
	}
	return nil, false
}

// Returns reports whether a set wants the last revision that it rolled out in full. That does not advance
// under OnDelete, so it says nothing of the pods of other revisions. A new set has it from the start.
func Returns(set Object) bool {
	return set.Text("status", "currentRevision") == set.Text("status", "updateRevision")
}

// MayRepeat reports whether the controller may make a deleted pod again as it was. It does so with no rollingUpdate.
func (u Update) MayRepeat() bool {
	return u.set.Map("spec", "updateStrategy", "rollingUpdate") == nil && !Returns(u.set)
}

// State differs once a pod has come or gone, or its readiness has changed.
func (u Update) State() string {
	parts := []any{u.set.Text("status", "updateRevision")}
	for _, pod := range u.pods {
		parts = append(parts, pod.Text("metadata", "uid"), pod.Is("Ready"), pod.condition("Ready").Text("lastTransitionTime"))
	}
	return fmt.Sprintln(parts...)
}

// CannotRun reports whether a pod has no node, or a container that has crashed or cannot start.
func CannotRun(pod Object) bool {
	statuses := slices.Concat(pod.List("status", "initContainerStatuses"), pod.List("status", "containerStatuses"))
	return pod.condition("PodScheduled").Text("status") == "False" || slices.ContainsFunc(statuses, func(container Object) bool {
		return container.Text("state", "waiting", "message") != "" || container.Number("state", "terminated", "exitCode") != 0
	})
}
