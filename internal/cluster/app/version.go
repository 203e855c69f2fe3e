package app

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// IDOf is a version's ID, or 0 for none.
func IDOf(version *order.Version) digest.Short {
	if version == nil {
		return 0
	}
	return version.ID
}

// Scheduled reports whether a version is a job with a schedule.
func Scheduled(version *order.Version) bool { return version != nil && version.Spec.Schedule != "" }

// IsStateful reports whether a version's replicas stay with their data.
func IsStateful(version *order.Version) bool { return version != nil && version.Spec.Stateful }

// RunsInKubernetes reports whether a version runs in Kubernetes.
func RunsInKubernetes(version *order.Version) bool {
	return version != nil && version.Spec.Runtime == spec.Kubernetes
}

// UndoesInKubernetes reports whether a start of the last good version would turn a generation's own back.
// They have the same objects, so one cannot stand in for a lost instance of the other.
func UndoesInKubernetes(good, own *order.Version) bool {
	return RunsInKubernetes(good) && RunsInKubernetes(own) && good.ID != own.ID
}
